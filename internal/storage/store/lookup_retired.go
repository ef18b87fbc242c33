package store

// This file lets a key lookup pass many retired segments at a time.

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/manifest"
)

const (
	// A lookup examines as many retired segments at a time as it has passed, up to maxFilterBatch. So a recent key costs no more.
	maxFilterBatch = 256
	// maxFilterReaders bounds the indexes that one lookup reads concurrently.
	maxFilterReaders = 16
)

// listRetiredBefore returns up to count retired segments that precede position end and hold offsets from firstOffset on, newest first.
// The first ends at that position, or the result is empty.
func (s *Store) listRetiredBefore(end Position, firstOffset uint64, count int) (entries []manifest.Entry) {
	// After a failure, the caller finds each segment by itself.
	_ = s.useManifest(func(m *manifest.Manifest) error {
		entries = nil
		if end.Byte > s.manifestEnd.Byte {
			return nil
		}
		high, err := m.Search(func(entry manifest.Entry) bool { return entry.End.Byte > end.Byte })
		if err != nil {
			return err
		}
		return m.Scan(max(high-count, 0), high, func(entry manifest.Entry) bool {
			if entry.End.Offset > firstOffset {
				entries = append(entries, entry)
			}
			return true
		})
	})
	if len(entries) == 0 || Position(entries[len(entries)-1].End) != end {
		return nil
	}
	slices.Reverse(entries)
	return entries
}

// findKeylessSegments returns the starts of those of entries whose intact index does not have keyHash, by their end bytes.
func (s *Store) findKeylessSegments(entries []manifest.Entry, keyHash uint32) map[uint64]Position {
	isKeyless := make([]bool, len(entries))
	var nextIndex atomic.Int64
	var readers sync.WaitGroup
	for range min(len(entries), maxFilterReaders) {
		readers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < len(entries); index = int(nextIndex.Add(1)) - 1 {
				s.mutex.RLock()
				retired := s.loadRetired(entries[index])
				isIndexed := retired.isSealed && retired.salt != missingSalt
				s.mutex.RUnlock()
				if isIndexed {
					keys, err := retired.findKeys(Position(entries[index].End), keyHash)
					isKeyless[index] = err == nil && len(keys) == 0
				}
			}
		})
	}
	readers.Wait()
	starts := make(map[uint64]Position, len(entries))
	for index, entry := range entries {
		if isKeyless[index] {
			starts[entry.End.Byte] = Position(entry.Start)
		}
	}
	return starts
}

// searchSegments searches up to about maxSegments below limit, newest first, and returns the offset down to which it has searched.
func (k *keySearch) searchSegments(limit Position, maxSegments int) (searchedOffset uint64, err error) {
	s, end := k.store, limit
	// The segments from batchStartByte on have been examined, and keylessStarts has those to pass.
	var keylessStarts map[uint64]Position
	batchStartByte := limit.Byte
	for count := 0; end.Offset > k.From && !k.isFull && (count < maxSegments || end.Offset == limit.Offset); count++ {
		if end.Byte <= batchStartByte && count > residentSegmentCount {
			if entries := s.listRetiredBefore(end, k.From, min(count, maxFilterBatch)); len(entries) > 0 {
				keylessStarts, batchStartByte = s.findKeylessSegments(entries, hashKey(k.key)), entries[len(entries)-1].Start.Byte
			}
		}
		if start, isKeyless := keylessStarts[end.Byte]; isKeyless {
			end = start
			continue
		}
		v, err := s.findPreviousView(limit, end)
		if err != nil {
			return 0, err
		} else if needsMore, err := k.searchSegment(v); !needsMore || err != nil {
			return k.From, s.explainError(err, v)
		}
		end = v.start
	}
	return max(end.Offset, k.From), nil
}
