package collector

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// minTailAge is the age at which segment objects should cover a tail object, so that it is read only once.
const minTailAge = bucket.SegmentAge + Interval

type streamID struct {
	log     ids.LogID
	history bucket.History
}

func getStreamID(r bucket.Range) streamID { return streamID{r.Log, r.History} }

// tailPass deletes covered tail objects, and fills the next state of its Collector.
type tailPass struct {
	*pass
	previous Collector
	mutex    sync.Mutex
	next     *Collector
	// listings lists the segment objects of each history at most once.
	listings map[streamID]*listing
}

func (c *Collector) collectTails(ctx context.Context, p *pass) error {
	tails, err := p.bucket.ListTails(ctx)
	if err != nil {
		return err
	}
	t := &tailPass{pass: p, previous: *c, next: c, listings: map[streamID]*listing{}}
	c.segments, c.blockers = map[streamID]bucket.Range{}, map[string]bucket.Range{}
	var group errgroup.Group
	group.SetLimit(bucket.Concurrency)
	for _, tail := range tails {
		if p.now.Sub(tail.StoreTime) >= minTailAge {
			group.Go(func() error { return t.collectTail(ctx, tail.Name) })
		}
	}
	return group.Wait()
}

// collectTail reads the object called name only if the range that has kept it last time is covered.
func (t *tailPass) collectTail(ctx context.Context, name string) error {
	if blocker, found := t.previous.blockers[name]; found {
		if isKept, err := t.keepUnlessCovered(ctx, blocker); isKept {
			return err
		}
	}
	ranges, err := t.bucket.ReadDirectory(ctx, name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	for _, r := range ranges {
		if isKept, err := t.keepUnlessCovered(ctx, r); isKept {
			return err
		}
	}
	return t.bucket.Delete(ctx, name)
}

func (t *tailPass) keepUnlessCovered(ctx context.Context, r bucket.Range) (isKept bool, err error) {
	if t.isDeleted(r.Log) {
		return false, nil
	}
	segment, wasListed := t.previous.segments[getStreamID(r)]
	// A deleted log gets no further segment object, so one listing suffices.
	if !t.coversRange(ctx, segment, r) && (!wasListed || !t.current.IsLogDeleted(r.Log)) {
		segment, err = t.findSegment(ctx, r)
	}
	isKept = err != nil || !t.coversRange(ctx, segment, r)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil && segment.CheckpointIndex >= t.next.segments[getStreamID(r)].CheckpointIndex {
		t.next.segments[getStreamID(r)] = segment
	}
	if isKept {
		t.next.blockers[r.Object] = r
	}
	return isKept, err
}

// listing is the result of findSegment. Its fields are set when done is closed.
type listing struct {
	done    chan struct{}
	segment bucket.Range
	err     error
}

// findSegment returns the segment object that covers most of the history of r, or the zero value.
func (t *tailPass) findSegment(ctx context.Context, r bucket.Range) (bucket.Range, error) {
	t.mutex.Lock()
	result := t.listings[getStreamID(r)]
	isFirst := result == nil
	if isFirst {
		result = &listing{done: make(chan struct{})}
		t.listings[getStreamID(r)] = result
	}
	t.mutex.Unlock()
	if isFirst {
		result.err = t.bucket.VisitSegments(ctx, r.Log, func(segment bucket.Range) bool {
			isFound := segment.CheckpointIndex != 0 && (segment.History == r.History || t.supersedes(ctx, segment, r))
			if isFound {
				result.segment = segment
			}
			return !isFound
		})
		close(result.done)
	}
	<-result.done
	return result.segment, result.err
}

// coversRange relies on the segment objects of a history having no gap before each of them.
func (p *pass) coversRange(ctx context.Context, segment, r bucket.Range) bool {
	isAhead := segment.History == r.History && segment.End.Byte >= r.End.Byte && segment.CheckpointIndex >= r.CheckpointIndex
	return segment.CheckpointIndex != 0 && (isAhead || p.supersedes(ctx, segment, r))
}
