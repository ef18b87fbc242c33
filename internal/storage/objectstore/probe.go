package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// ProbeDirectory holds the objects of Probe. An interrupted probe can leave some, which anybody may delete
// once they are old.
const ProbeDirectory = "probe/"

const racingWriterCount = 3

// Probe checks that store does what Store promises, with about 20 requests on two small objects of its own. It returns
// ErrUnsupported with the check that failed, or ErrUnknown if a request got no answer. Probes may run concurrently.
//
// It cannot check durability, and a store whose creations are not atomic fails only if it loses this one race.
func Probe(ctx context.Context, store Store) error {
	// Probes share 32 directories, because a directory store keeps empty ones.
	runID := strings.ToLower(rand.Text())
	directory := ProbeDirectory + runID[:1] + "/"
	run := probeRun{store: store, directory: directory, name: directory + runID + "0", racedName: directory + runID + "1", content: rand.Text()}
	for _, check := range []func(context.Context) error{
		run.checkAbsence, run.checkCreation, run.checkRanges, run.checkRace, run.checkListing, run.checkDeletion,
	} {
		if err := check(ctx); err != nil {
			_ = run.deleteObjects(ctx) // The first error is the informative one.
			return fmt.Errorf("probe of the object store: %w", err)
		}
	}
	return nil
}

type probeRun struct {
	store                               Store
	directory, name, racedName, content string
}

// compareResult returns nil if actual matches expected, and ErrUnsupported if it is another definite answer.
func compareResult(operation string, actual, expected error) error {
	switch {
	case errors.Is(actual, expected):
		return nil
	case errors.Is(actual, ErrUnknown):
		return fmt.Errorf("%s: %w", operation, actual)
	}
	return fmt.Errorf("%w: %s gave %s, expected %s", ErrUnsupported, operation, describeResult(actual), describeResult(expected))
}

func describeResult(err error) string {
	if err == nil {
		return "success"
	}
	return fmt.Sprintf("%q", err)
}

func (p probeRun) checkAbsence(ctx context.Context) error {
	_, err := p.store.Stat(ctx, p.name)
	// S3 answers 403 if the credentials lack s3:ListBucket.
	return compareResult("a read of an absent object (needs the permissions to get and to list)", err, ErrNotFound)
}

func (p probeRun) checkCreation(ctx context.Context) error {
	if err := compareResult("a creation", putText(ctx, p.store, p.name, p.content), nil); err != nil {
		return err
	}
	if err := compareResult("a repeated creation", putText(ctx, p.store, p.name, p.content), nil); err != nil {
		return err
	}
	return compareResult("a conditional put over other content", putText(ctx, p.store, p.name, rand.Text()), ErrConflict)
}

func (p probeRun) checkRanges(ctx context.Context) error {
	if err := p.checkContent(ctx, p.name, 0, 1000, p.content); err != nil {
		return err
	}
	if err := p.checkContent(ctx, p.name, 3, 7, p.content[3:10]); err != nil {
		return err
	}
	return p.checkContent(ctx, p.name, Suffix, 5, p.content[len(p.content)-5:])
}

func (p probeRun) checkContent(ctx context.Context, name string, offset, lengthBytes int64, expected string) error {
	operation := fmt.Sprintf("a read with offset=%d and lengthBytes=%d", offset, lengthBytes)
	data, _, err := p.store.Get(ctx, name, offset, lengthBytes)
	if err == nil && string(data) != expected {
		return fmt.Errorf("%w: %s gave %q, expected %q", ErrUnsupported, operation, data, expected)
	}
	return compareResult(operation, err, nil)
}

func (p probeRun) checkRace(ctx context.Context) error {
	var contents [racingWriterCount]string
	var results [racingWriterCount]error
	var writers sync.WaitGroup
	for index := range contents {
		contents[index] = rand.Text()
		writers.Go(func() { results[index] = putText(ctx, p.store, p.racedName, contents[index]) })
	}
	writers.Wait()
	var createdContents []string
	for index, result := range results {
		if result == nil {
			createdContents = append(createdContents, contents[index])
		} else if err := compareResult("a concurrent creation", result, ErrConflict); err != nil {
			return err
		}
	}
	if len(createdContents) != 1 {
		return fmt.Errorf("%w: %d of %d concurrent creations of one name succeeded, expected 1", ErrUnsupported, len(createdContents), racingWriterCount)
	}
	return p.checkContent(ctx, p.racedName, 0, 1000, createdContents[0])
}

func (p probeRun) checkListing(ctx context.Context) error {
	return p.checkNames(ctx, p.name, p.racedName)
}

func (p probeRun) checkNames(ctx context.Context, expected ...string) error {
	var names []string
	err := ListAll(ctx, p.store, p.directory, 1, func(info Info) error {
		if info.Name == p.name || info.Name == p.racedName {
			names = append(names, info.Name)
		}
		return nil
	})
	if err == nil && !slices.Equal(names, expected) {
		return fmt.Errorf("%w: a listing gave %q, expected %q", ErrUnsupported, names, expected)
	}
	return compareResult("a listing", err, nil)
}

func (p probeRun) checkDeletion(ctx context.Context) error {
	if err := compareResult("a deletion", p.deleteObjects(ctx), nil); err != nil {
		return err
	}
	_, err := p.store.Stat(ctx, p.name)
	if err := compareResult("a read of a deleted object", err, ErrNotFound); err != nil {
		return err
	}
	return p.checkNames(ctx)
}

func (p probeRun) deleteObjects(ctx context.Context) error {
	if err := p.store.Delete(ctx, p.name); err != nil {
		return err
	}
	return p.store.Delete(ctx, p.racedName)
}
