package backup

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const (
	collectionInterval = 10 * time.Minute
	// minTailAge is the age at which segment objects should cover a tail object, so that it is read only once.
	minTailAge = segmentAge + collectionInterval
)

// collector deletes the tail objects that segment objects cover. It runs on the catalog's leader. Two at a time are harmless,
// because each acts only on what the store has shown it.
type collector struct {
	*Service
	mutex sync.Mutex
	// coverages has the last known segment object with a checkpoint for each log of a recent tail object.
	coverages map[ids.LogID]*coverage
	// blockers has a range that was not covered, for each tail object that was kept.
	blockers map[string]bucket.Range
	pass     int
}

type coverage struct {
	segment bucket.Range
	// listingPass and usePass are the last passes that have listed and used it.
	listingPass, usePass int
}

func (s *Service) newCollector() *collector {
	return &collector{Service: s, coverages: map[ids.LogID]*coverage{}, blockers: map[string]bucket.Range{}}
}

func (c *collector) collect(ctx context.Context, target *bucket.Bucket) error {
	if !c.isCatalogLeader() {
		clear(c.coverages)
		clear(c.blockers)
		return nil
	}
	tails, err := target.ListTails(ctx)
	if err != nil {
		return err
	}
	c.pass++
	formerBlockers := c.blockers
	c.blockers = map[string]bucket.Range{}
	var group errgroup.Group
	group.SetLimit(bucket.Concurrency)
	for _, tail := range tails {
		if time.Since(tail.Time) >= minTailAge {
			group.Go(func() error { return c.collectTail(ctx, target, tail, formerBlockers[tail.Name]) })
		}
	}
	err = group.Wait()
	maps.DeleteFunc(c.coverages, func(_ ids.LogID, known *coverage) bool { return known.usePass < c.pass })
	return err
}

// collectTail reads tail only if its former blocker, which may be the zero value, is covered.
func (c *collector) collectTail(ctx context.Context, target *bucket.Bucket, tail bucket.Object, blocker bucket.Range) error {
	if blocker.Log != 0 {
		if isKept, err := c.keepUnlessCovered(ctx, target, tail, blocker); isKept {
			return err
		}
	}
	ranges, err := target.ReadDirectory(ctx, tail.Name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	for _, r := range ranges {
		if isKept, err := c.keepUnlessCovered(ctx, target, tail, r); isKept {
			return err
		}
	}
	return target.Delete(ctx, tail.Name)
}

func (c *collector) keepUnlessCovered(ctx context.Context, target *bucket.Bucket, tail bucket.Object, r bucket.Range) (isKept bool, err error) {
	isCovered, err := c.checkCoverage(ctx, target, r)
	if !isCovered {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.blockers[tail.Name] = r
	}
	return !isCovered, err
}

// checkCoverage lists the segment objects of a log at most about once in a pass, and only if the known one does not suffice.
func (c *collector) checkCoverage(ctx context.Context, target *bucket.Bucket, r bucket.Range) (isCovered bool, err error) {
	c.mutex.Lock()
	if c.coverages[r.Log] == nil {
		c.coverages[r.Log] = &coverage{}
	}
	c.coverages[r.Log].usePass = c.pass
	known := *c.coverages[r.Log]
	c.mutex.Unlock()
	if isCovered = coversRange(known.segment, r); isCovered || known.listingPass == c.pass {
		return isCovered, nil
	}
	err = target.VisitSegments(ctx, r.Log, func(segment bucket.Range) bool {
		known.segment = segment
		return segment.CheckpointIndex == 0
	})
	if err != nil {
		return false, err
	}
	known.listingPass = c.pass
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.coverages[r.Log] = &known
	return coversRange(known.segment, r), nil
}

// coversRange relies on the segment objects of a history having no gap before each of them.
func coversRange(segment, r bucket.Range) bool {
	return segment.CheckpointIndex != 0 && segment.History == r.History &&
		segment.End.Byte >= r.End.Byte && segment.CheckpointIndex >= r.CheckpointIndex
}
