package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

const comparisonRequestBytes = 4 << 20

// errExists is a backend's answer to the creation of a name that exists, whatever its content.
var errExists = fmt.Errorf("%w: not compared yet", ErrConflict)

// backend makes single requests with valid arguments. It returns a definite error only if the store has given that answer.
// A request may outlive its ctx, and reports its progress to getProgress(ctx).
type backend interface {
	// computeCommitTime returns how long the store may work on an object of sizeBytes without showing progress.
	computeCommitTime(sizeBytes int64) time.Duration
	// recoverFromStall follows a request that has made no progress. It reports whether another attempt can fare better.
	recoverFromStall() bool
	createObject(ctx context.Context, name string, content *io.SectionReader) error
	readRange(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, Info, error)
	// listPage may return no object and a token, with which the caller repeats the request.
	listPage(ctx context.Context, prefix, startAfter, token string, pageSize int) (page Page, nextToken string, err error)
	deleteObject(ctx context.Context, name string) error
	close()
}

// client implements Store with what both backends share: validation, retries, counts and the resolution of conflicts.
type client struct {
	location Location
	options  Options
	backend  backend
	limit    *requestLimit

	mutex  sync.Mutex
	counts Counts
	// answerTime is that of the last definite answer.
	answerTime time.Time
}

func (c *client) Put(ctx context.Context, name string, content *io.SectionReader) error {
	return c.describeError("put", name, c.putObject(ctx, name, content))
}

func (c *client) putObject(ctx context.Context, name string, content *io.SectionReader) error {
	if err := c.checkChange(name); err != nil {
		return err
	}
	sizeBytes := content.Size()
	if sizeBytes < 1 || sizeBytes > MaxObjectBytes {
		return fmt.Errorf("%w: sizeBytes=%d must be from 1 to %d", ErrInvalidArgument, sizeBytes, int64(MaxObjectBytes))
	}
	borrowed := &revocableReader{source: content}
	defer borrowed.revoke()
	_, err := runRequest(ctx, c, &c.counts.PutRequests, sizeBytes, func(ctx context.Context) (any, error) {
		return nil, c.backend.createObject(ctx, name, io.NewSectionReader(borrowed, 0, sizeBytes))
	})
	if errors.Is(err, errExists) {
		// An earlier attempt whose response was lost may have created it.
		return c.compareObject(ctx, name, content)
	}
	if err == nil {
		c.addCount(&c.counts.WrittenBytes, sizeBytes)
	}
	return err
}

// compareObject returns nil if the object has the bytes of content, and ErrConflict if it has others.
func (c *client) compareObject(ctx context.Context, name string, content *io.SectionReader) error {
	buffer := make([]byte, min(content.Size(), comparisonRequestBytes))
	for offset := int64(0); offset < content.Size(); offset += int64(len(buffer)) {
		stored, info, err := c.getRange(ctx, name, offset, int64(len(buffer)))
		switch {
		case errors.Is(err, ErrNotFound):
			return errors.New("the store rejected the name as existing, and then reported it as absent")
		case err != nil && !errors.Is(err, ErrInvalidRange):
			return err
		case info.SizeBytes != content.Size():
			return fmt.Errorf("%w: storedBytes=%d contentBytes=%d", ErrConflict, info.SizeBytes, content.Size())
		}
		expected := buffer[:len(stored)]
		if count, err := content.ReadAt(expected, offset); count < len(expected) {
			return newContentError(err)
		}
		if !bytes.Equal(stored, expected) {
			return fmt.Errorf("%w: the %d bytes at offset=%d differ", ErrConflict, len(stored), offset)
		}
	}
	return nil
}

// newContentError hides the chain of err, which may be a definite answer of another store.
func newContentError(err error) error { return fmt.Errorf("read the content: %s", err.Error()) }

func (c *client) Get(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, Info, error) {
	data, info, err := c.getRange(ctx, name, offset, lengthBytes)
	return data, info, c.describeError("get", name, err)
}

func (c *client) getRange(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, Info, error) {
	if err := checkName(name); err != nil {
		return nil, Info{}, err
	}
	if offset < Suffix || offset > MaxObjectBytes || lengthBytes < 1 || lengthBytes > MaxObjectBytes {
		return nil, Info{}, fmt.Errorf("%w: offset=%d must be from 0 and lengthBytes=%d from 1 to %d",
			ErrInvalidArgument, offset, lengthBytes, int64(MaxObjectBytes))
	}
	type response struct {
		data []byte
		info Info
	}
	result, err := runRequest(ctx, c, &c.counts.GetRequests, 0, func(ctx context.Context) (response, error) {
		data, info, err := c.backend.readRange(ctx, name, offset, lengthBytes)
		return response{data, info}, err
	})
	if err != nil {
		return nil, Info{}, err
	}
	c.addCount(&c.counts.ReadBytes, int64(len(result.data)))
	return result.data, result.info, nil
}

// Stat reads the first byte. The response to a HEAD has no body, so its 404 does not tell a missing object from a
// missing bucket or a wrong server.
func (c *client) Stat(ctx context.Context, name string) (Info, error) {
	_, info, err := c.getRange(ctx, name, 0, 1)
	if errors.Is(err, ErrInvalidRange) {
		return Info{Name: name}, nil // Something else has emptied the object.
	}
	return info, c.describeError("stat", name, err)
}

func (c *client) List(ctx context.Context, directory string, token PageToken, pageSize int) (Page, error) {
	page, err := c.listObjects(ctx, directory, token.lastName, pageSize)
	page.NextToken = token
	if len(page.Objects) > 0 {
		page.NextToken = PageToken{page.Objects[len(page.Objects)-1].Name}
	}
	return page, c.describeError("list", directory, err)
}

func (c *client) listObjects(ctx context.Context, prefix, startAfter string, pageSize int) (Page, error) {
	switch {
	case len(prefix) > MaxNameBytes || !directoryPattern.MatchString(prefix):
		return Page{}, fmt.Errorf("%w: directory=%q must be empty, or a name and a slash", ErrInvalidArgument, prefix)
	case startAfter != "" && !strings.HasPrefix(startAfter, prefix):
		return Page{}, fmt.Errorf("%w: the token for %q is not of directory=%q", ErrInvalidArgument, startAfter, prefix)
	case pageSize < 1 || pageSize > MaxPageSize:
		return Page{}, fmt.Errorf("%w: pageSize=%d must be from 1 to %d", ErrInvalidArgument, pageSize, MaxPageSize)
	}
	type response struct {
		page      Page
		nextToken string
	}
	for nextToken := ""; ; {
		token := nextToken // An abandoned request may still read it.
		result, err := runRequest(ctx, c, &c.counts.ListRequests, 0, func(ctx context.Context) (response, error) {
			page, nextToken, err := c.backend.listPage(ctx, prefix, startAfter, token, pageSize)
			if err == nil {
				err = checkPageOrder(page, prefix, startAfter)
			}
			return response{page, nextToken}, err
		})
		if err != nil {
			return Page{}, err
		}
		if result.page.IsLast || len(result.page.Objects) > 0 {
			return result.page, nil
		}
		if result.nextToken == "" || result.nextToken == token {
			return Page{}, fmt.Errorf("%w: an incomplete listing does not advance", ErrUnsupported)
		}
		nextToken = result.nextToken
	}
}

// checkPageOrder rejects a page from which the next one could skip objects.
func checkPageOrder(page Page, prefix, startAfter string) error {
	previousName := startAfter
	for _, info := range page.Objects {
		if info.Name <= previousName || !strings.HasPrefix(info.Name, prefix) {
			return fmt.Errorf("%w: the listing of prefix=%q has %q after %q", ErrUnsupported, prefix, info.Name, previousName)
		}
		previousName = info.Name
	}
	return nil
}

func (c *client) Delete(ctx context.Context, name string) error {
	err := c.checkChange(name)
	if err == nil {
		_, err = runRequest(ctx, c, &c.counts.DeleteRequests, 0, func(ctx context.Context) (any, error) {
			return nil, c.backend.deleteObject(ctx, name)
		})
	}
	return c.describeError("delete", name, err)
}

func (c *client) Counts() Counts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts
}

func (c *client) Close() { c.backend.close() }

func (c *client) checkChange(name string) error {
	if c.options.Access == ReadOnly {
		return fmt.Errorf("%w: the store is open with Access=ReadOnly", ErrDenied)
	}
	return checkName(name)
}

// addCount adds to a field of c.counts.
func (c *client) addCount(counter *int64, increment int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*counter += increment
}

// describeError names the operation, and turns everything but a definite answer into ErrUnknown.
func (c *client) describeError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if !isDefinite(err) {
		err = unknownError{err}
	}
	return fmt.Errorf("%s %s: %w", operation, strings.TrimSpace(c.location.String()+" "+name), err)
}
