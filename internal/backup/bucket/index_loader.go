package bucket

// This file reads the directories of all tail objects. Every node of a restore does so at once, so each takes one request, and none is
// repeated after the failure of another.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

const (
	// storedSuffixBytes has an object's envelope, and nearly always the blocks with a directory of 250 ranges.
	storedSuffixBytes = blockBytes + 16<<10
	// maxIndexEnvelopes bounds the envelopes that an Index keeps, each of which takes a few KiB and saves a request for each of its ranges.
	maxIndexEnvelopes = 16 << 10
)

// IndexLoader is the progress of an Index. It is not safe for concurrent use.
type IndexLoader struct {
	index      *Index
	isSelected func(ids.LogID) bool
	isSummary  bool
	// unread has the listed objects whose directories the index lacks. The listing continues at token, unless isListed.
	unread        []Object
	token         objectstore.PageToken
	isListed      bool
	envelopeCount int
}

// NewIndexLoader keeps the ranges of the logs for which isSelected is true. isSummary bounds the memory for each log, but then only its
// checkpoints can be read, and no frames.
func (b *Bucket) NewIndexLoader(isSelected func(ids.LogID) bool, isSummary bool) *IndexLoader {
	return &IndexLoader{index: b.CreateEmptyIndex(), isSelected: isSelected, isSummary: isSummary}
}

// Load repeats a failed request as long as others succeed. After an error, the next call continues.
func (l *IndexLoader) Load(ctx context.Context) (*Index, error) {
	for {
		token, unreadCount := l.token, len(l.unread)
		err := l.listTails(ctx)
		if err == nil {
			err = l.readDirectories(ctx)
		}
		if err == nil {
			break
		} else if !errors.Is(err, objectstore.ErrUnknown) || (token == l.token && unreadCount == len(l.unread)) {
			return nil, err
		}
	}
	for _, ranges := range l.index.tails {
		slices.SortFunc(ranges, compareRangeEnds)
	}
	return l.index, nil
}

func (l *IndexLoader) listTails(ctx context.Context) error {
	b := l.index.bucket
	for !l.isListed {
		page, err := b.store.List(ctx, b.formatDirectory("tails"), l.token, objectstore.MaxPageSize)
		if err != nil {
			return err
		}
		for _, info := range page.Objects {
			l.unread = appendObject(l.unread, info, parseTailTime)
		}
		l.token, l.isListed = page.NextToken, page.IsLast
	}
	slices.SortStableFunc(l.unread, func(a, b Object) int { return a.StoreTime.Compare(b.StoreTime) })
	return nil
}

// readDirectories starts no request after a failure, but completes the others.
func (l *IndexLoader) readDirectories(ctx context.Context) error {
	var mutex sync.Mutex
	var hasFailed atomic.Bool
	var group errgroup.Group
	group.SetLimit(RestoreConcurrency)
	for position := 0; position < len(l.unread) && !hasFailed.Load(); position++ {
		tail := &l.unread[position]
		group.Go(func() error {
			object, ranges, err := l.index.bucket.readTailDirectory(ctx, tail.Name)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case errors.Is(err, objectstore.ErrNotFound):
				// Segment objects have replaced it, and OpenStreams runs later.
			case IsDamage(err):
				l.index.DamagedObjects = append(l.index.DamagedObjects, fmt.Sprintf("%s: %v", tail.Name, err))
			case err != nil:
				hasFailed.Store(true)
				return err
			}
			l.addRanges(object, ranges)
			*tail = Object{}
			return nil
		})
	}
	err := group.Wait()
	l.unread = slices.DeleteFunc(l.unread, func(tail Object) bool { return tail.Name == "" })
	return err
}

func (l *IndexLoader) addRanges(object *envelope.Object, ranges []Range) {
	ranges = slices.DeleteFunc(ranges, func(r Range) bool { return !l.isSelected(r.Log) })
	if len(ranges) == 0 || l.envelopeCount == maxIndexEnvelopes {
		object = nil
	} else {
		l.envelopeCount++
	}
	for _, r := range ranges {
		known := l.index.tails[r.Log]
		if l.isSummary && len(known) == cap(known) && len(known) >= 4*exactRangeCount {
			known = joinRanges(known)
		}
		r.envelope = object
		l.index.tails[r.Log] = append(known, r)
	}
}

// readTailDirectory is ReadDirectory with one request, and without the caches.
func (b *Bucket) readTailDirectory(ctx context.Context, name string) (object *envelope.Object, ranges []Range, err error) {
	err = repeatAfterDamage(func() error {
		suffix, info, err := b.store.Get(ctx, name, objectstore.Suffix, storedSuffixBytes)
		if err != nil && !errors.Is(err, objectstore.ErrInvalidRange) {
			return err
		}
		prefetched := &prefetchedStore{Store: b.store, suffix: suffix, info: info}
		defer func() { prefetched.suffix = nil }()
		object, err = envelope.Open(ctx, prefetched, name, b.options)
		if err != nil {
			return err
		}
		ranges, err = decodeDirectory(name, trailerBytes, func(sizeBytes int64) ([]byte, error) {
			if sizeBytes > object.Size() {
				return nil, fmt.Errorf("%w: it has %d bytes, expected at least %d", envelope.ErrFormat, object.Size(), sizeBytes)
			}
			return readUncached(ctx, object, object.Size()-sizeBytes, sizeBytes)
		})
		return err
	})
	return object, ranges, err
}

// prefetchedStore answers from the suffix of one object where it can.
type prefetchedStore struct {
	objectstore.Store
	suffix []byte
	info   objectstore.Info
}

func (s *prefetchedStore) Get(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, objectstore.Info, error) {
	start := offset
	if offset == objectstore.Suffix {
		start = max(s.info.SizeBytes-lengthBytes, 0)
	}
	start -= s.info.SizeBytes - int64(len(s.suffix))
	if start < 0 || start >= int64(len(s.suffix)) {
		return s.Store.Get(ctx, name, offset, lengthBytes)
	}
	// The caller may decrypt in place.
	return slices.Clone(s.suffix[start:min(start+lengthBytes, int64(len(s.suffix)))]), s.info, nil
}
