package objectsource

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// listedCount objects are kept of a listing on each side of its target. They cover 4 GiB of a busy log.
	listedCount = 256
	// maxListings is the number of readers of one history that need no listing of their own.
	maxListings = 4
)

// Location names objects that have a part of a log's stream.
type Location struct {
	Bucket *bucket.Bucket
	// Log and History are those under which Bucket has the stream, whose segment objects are listed.
	Log     ids.LogID
	History bucket.History
	// Tails has further ranges of the stream from tail objects, in the order of their ends.
	Tails []bucket.Range
	// The objects may continue another stream after EndByte, whose position has EndOffset.
	EndByte, EndOffset uint64
	// FirstOffset is the first that the log retains. The objects before it may be gone.
	FirstOffset uint64
}

// target selects a record by its offset, or a frame by one of its stream bytes.
type target struct {
	value  uint64
	isByte bool
}

func atOffset(offset uint64) target   { return target{value: offset} }
func atByte(streamByte uint64) target { return target{value: streamByte, isByte: true} }

// isBefore reports whether the target precedes position.
func (t target) isBefore(position store.Position) bool {
	if t.isByte {
		return t.value < position.Byte
	}
	return t.value < position.Offset
}

func (t target) String() string {
	if t.isByte {
		return fmt.Sprintf("stream byte %d", t.value)
	}
	return fmt.Sprintf("offset %d", t.value)
}

// listing has consecutive objects of a history in the order of their ends. It never changes.
type listing []bucket.Range

// listCopies returns the ranges that have t.
func (l listing) listCopies(t target) (copies []bucket.Range) {
	first := sort.Search(len(l), func(index int) bool { return t.isBefore(l[index].End) })
	for _, r := range l[first:min(first+listedCount, len(l))] {
		if !t.isBefore(r.Start) {
			copies = append(copies, r)
		}
	}
	return copies
}

// IsLoss reports whether err shows that an object is lost or damaged, as opposed to a failure of the store or the keyring.
func IsLoss(err error) bool {
	return bucket.IsDamage(err) || errors.Is(err, bucket.ErrGap) || errors.Is(err, objectstore.ErrNotFound) ||
		errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrDiverged)
}

// stream reads the objects of one Location.
type stream struct {
	*Source
	Location
	// lookupKey is nil except in a lookup.
	lookupKey []byte
}

func (s stream) getListingsKey() cacheKey {
	return cacheKey{name: fmt.Sprint(s.Bucket.ClusterID(), s.Log, s.History)}
}

func (s stream) getCachedListings() []listing {
	if entry := s.cache.findEntry(s.getListingsKey()); entry != nil {
		return entry.value.([]listing)
	}
	return nil
}

// listAround returns the segment objects around the first for which isPast is true, and caches them.
func (s stream) listAround(ctx context.Context, isPast func(bucket.Range) bool) (listing, error) {
	ranges, err := s.Bucket.ListSegmentsAround(ctx, s.Log, s.History, s.EndByte, listedCount, isPast)
	if err != nil || len(ranges) == 0 {
		return nil, err
	}
	listings, rangeCount := []listing{ranges}, len(ranges)
	for _, other := range s.getCachedListings() {
		isReplaced := other[0].End.Byte >= ranges[0].End.Byte && other[len(other)-1].End.Byte <= ranges[len(ranges)-1].End.Byte
		if len(listings) < maxListings && !isReplaced {
			listings, rangeCount = append(listings, other), rangeCount+len(other)
		}
	}
	s.cache.putValue(s.getListingsKey(), listings, rangeCount*bucket.RangeBytes)
	return ranges, nil
}

// useCopy calls use for one range after another that has t, with its listing, until that succeeds or fails for another reason
// than the loss of an object. It lists the objects again before it gives up, because one may have been uploaded again.
func (s stream) useCopy(ctx context.Context, t target, use func(bucket.Range, listing) error) error {
	if !t.isBefore(store.Position{Byte: s.EndByte, Offset: s.EndOffset}) {
		return fmt.Errorf("%w: the objects of log_id=%d end at offset %d, before %v", store.ErrNotLocal, s.Log, s.EndOffset, t)
	}
	err := fmt.Errorf("%w: no object of log_id=%d has %v", bucket.ErrGap, s.Log, t)
	var triedNames []string
	isFinishedWith := func(ranges listing) bool {
		for _, r := range ranges.listCopies(t) {
			if slices.Contains(triedNames, r.Object) || r.Start.Byte >= s.EndByte {
				continue
			}
			triedNames, err = append(triedNames, r.Object), s.checkOverlaps(ctx, r, ranges)
			if err == nil {
				err = use(r, ranges)
			}
			if !IsLoss(err) {
				return true
			}
		}
		return false
	}
	if slices.ContainsFunc(s.getCachedListings(), isFinishedWith) || isFinishedWith(s.Tails) {
		return err
	}
	ranges, listErr := s.listAround(ctx, func(r bucket.Range) bool { return t.isBefore(r.End) })
	if listErr != nil {
		return listErr
	}
	isFinishedWith(ranges)
	return err
}
