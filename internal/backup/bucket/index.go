package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// Index has the tail ranges of some logs.
type Index struct {
	// DamagedObjects describes the tail objects whose directories are unreadable.
	DamagedObjects []string

	bucket *Bucket
	tails  map[ids.LogID][]Range
}

// LoadIndex reads the directories of all tail objects, and keeps the ranges of the logs for which isSelected is true.
func (b *Bucket) LoadIndex(ctx context.Context, isSelected func(ids.LogID) bool) (*Index, error) {
	tails, err := b.ListTails(ctx)
	if err != nil {
		return nil, err
	}
	index := &Index{bucket: b, tails: map[ids.LogID][]Range{}}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Concurrency)
	for _, tail := range tails {
		group.Go(func() error {
			ranges, err := b.ReadDirectory(ctx, tail.Name)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case errors.Is(err, objectstore.ErrNotFound):
				// Segment objects have replaced it, and ListRanges runs later.
			case IsDamage(err):
				index.DamagedObjects = append(index.DamagedObjects, fmt.Sprintf("%s: %v", tail.Name, err))
			case err != nil:
				return err
			}
			for _, r := range ranges {
				if isSelected(r.Log) {
					index.tails[r.Log] = append(index.tails[r.Log], r)
				}
			}
			return nil
		})
	}
	return index, group.Wait()
}

// ListRanges returns the ranges of a selected log in segment objects, followed by those in tail objects.
func (i *Index) ListRanges(ctx context.Context, log ids.LogID) (ranges []Range, err error) {
	err = i.bucket.VisitSegments(ctx, log, func(r Range) bool {
		ranges = append(ranges, r)
		return true
	})
	return append(ranges, i.tails[log]...), err
}

// ListTailRanges returns those of a selected log.
func (i *Index) ListTailRanges(log ids.LogID) []Range { return slices.Clone(i.tails[log]) }

var errVisitEnded = errors.New("the visitor has returned false")

// VisitSegments lists the segment objects of log, newest first within each history, until visit returns false.
func (b *Bucket) VisitSegments(ctx context.Context, log ids.LogID, visit func(Range) bool) error {
	return b.visitSegmentsIn(ctx, log, b.formatLogDirectory(log), objectstore.MaxPageSize, visit)
}

func (b *Bucket) visitSegmentsIn(ctx context.Context, log ids.LogID, directory string, pageSize int, visit func(Range) bool) error {
	err := objectstore.ListAll(ctx, b.store, directory, pageSize, func(info objectstore.Info) error {
		r, err := b.parseSegmentName(log, info.Name)
		r.StoreTime = info.ModifyTime
		if err == nil && !visit(r) {
			return errVisitEnded
		}
		return nil
	})
	if errors.Is(err, errVisitEnded) {
		return nil
	}
	return err
}
