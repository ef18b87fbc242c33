package store

// This file lets a key lookup pass many retired segments at a time.

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/manifest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// A lookup examines filterBatchFactor times as many retired segments or groups at a time as it has passed, up to maxFilterBatch. So
	// the cost of a key stays proportional to its age.
	filterBatchFactor, maxFilterBatch = 4, SegmentsPerGroup
	// maxFilterReaders bounds the files that one lookup reads concurrently.
	maxFilterReaders = 16
)

var errNoSealedIndex = errors.New("the segment has no durable sealed index")

// listRetiredBefore returns up to count retired segments that precede position end and hold offsets from firstOffset on, newest first.
// The first ends at that position, or the result is empty. They are of one group.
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
		entries = make([]manifest.Entry, 0, min(count, high))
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
	groupIndex := s.directory.getFilterNumber(Position(entries[len(entries)-1].Start))
	entries = slices.DeleteFunc(entries, func(entry manifest.Entry) bool {
		return s.directory.getFilterNumber(Position(entry.Start)) < groupIndex
	})
	slices.Reverse(entries)
	return entries
}

// retiredSealedFile is a sealedFile that bypasses the cache of handles.
type retiredSealedFile struct{ vfs.File }

func (f retiredSealedFile) readAt(buffer []byte, offset uint64) ([]byte, error) {
	count, err := f.ReadAt(buffer, int64(offset))
	return buffer[:count], err
}

func (retiredSealedFile) newSectionError(int) error { return ErrCorrupt }

// useRetiredIndex calls operation with the sealed index of entry. It opens that file once, and creates no segment. The checksums bind
// the file to entry, so a concurrent removal or rewrite can only cause an error.
func (s *Store) useRetiredIndex(entry manifest.Entry, operation func(sealedIndex) error) error {
	name := getEntryName(entry)
	s.mutex.RLock()
	isPinned := s.retired.pinned[name.start.Byte] != nil
	s.mutex.RUnlock()
	if isPinned || name.salt == missingSalt {
		return errNoSealedIndex
	}
	handle, err := s.directory.options.FS.Open(s.directory.getSegmentPath(s.name, name)+sealedSuffix, vfs.ReadOnly)
	if err != nil {
		return err
	}
	defer func() { _ = handle.Close() }() // Nothing was written.
	buffer := acquireScratchBuffer()
	defer buffer.release()
	x := sealedIndex{segmentName: name, end: Position(entry.End), file: retiredSealedFile{handle}}
	// A read beyond the end of the file would take a second system call.
	x.prefix, err = x.file.readAt(buffer.resize(minSealedIndexSize), 0)
	if err != nil {
		return err
	}
	return operation(x)
}

// isKeyAbsent reports whether the sealed index of entry proves that its segment lacks keyHash.
func (s *Store) isKeyAbsent(entry manifest.Entry, keyHash uint32) bool {
	var keys []keyEntry
	err := s.useRetiredIndex(entry, func(x sealedIndex) (err error) {
		keys, err = x.findKeys(keyHash)
		return err
	})
	return err == nil && len(keys) == 0
}

// readConcurrently returns the result of read for each index below count.
func readConcurrently[T any](count int, read func(index int) T) []T {
	results := make([]T, count)
	var nextIndex atomic.Int64
	var readers sync.WaitGroup
	for range min(count, maxFilterReaders) {
		readers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				results[index] = read(index)
			}
		})
	}
	readers.Wait()
	return results
}

// groupSearch reads the filters of a store's groups for one key hash, newest first.
type groupSearch struct {
	store   *Store
	keyHash uint32
	// answers has those of the filters from number downward. readCount counts all that were read.
	number    uint64
	answers   []groupAnswer
	readCount int
}

// findAnswer returns that of the last group that ends at or before position end. It is zero if the store has no such group.
func (g *groupSearch) findAnswer(end Position) groupAnswer {
	s := g.store
	number, firstNumber := s.directory.getFilterNumber(end), s.directory.getFilterNumber(s.Extent().Start)+1
	if number < firstNumber {
		return groupAnswer{}
	}
	g.answers, g.number = g.answers[min(g.number-number, uint64(len(g.answers))):], number
	if len(g.answers) == 0 {
		count := int(min(uint64(min(filterBatchFactor*g.readCount+1, maxFilterBatch)), number-firstNumber+1))
		g.answers = readConcurrently(count, func(index int) groupAnswer { return s.queryGroupFilter(number-uint64(index), g.keyHash) })
		g.readCount += count
	}
	return g.answers[0]
}

// searchSegments searches up to about maxSegments below limit, newest first, and returns the offset down to which it has searched. A
// group that its filter excludes counts as one segment.
func (k *keySearch) searchSegments(limit Position, maxSegments int) (searchedOffset uint64, err error) {
	s, end, keyHash := k.store, limit, hashKey(k.key)
	groups := groupSearch{store: s, keyHash: keyHash}
	// entries has the examined segments that the search has not passed, newest first.
	var entries []manifest.Entry
	var isKeyless []bool
	for count := 0; end.Offset > k.From && !k.isFull && (count < maxSegments || end.Offset == limit.Offset); count++ {
		var group groupAnswer
		if count > residentSegmentCount {
			group = groups.findAnswer(end)
		}
		if group.isKeyAbsent && group.End == end && group.Start != end {
			end = group.Start
			continue
		}
		for len(entries) > 0 && entries[0].End.Byte > end.Byte {
			entries, isKeyless = entries[1:], isKeyless[1:]
		}
		if len(entries) == 0 && count > residentSegmentCount {
			entries = s.listRetiredBefore(end, k.From, min(filterBatchFactor*count, maxFilterBatch, max(maxSegments-count, 1)))
			isKeyless = readConcurrently(len(entries), func(index int) bool { return s.isKeyAbsent(entries[index], keyHash) })
		}
		var start Position
		if len(entries) > 0 && isKeyless[0] && Position(entries[0].End) == end {
			start = Position(entries[0].Start)
		} else if v, err := s.findPreviousView(limit, end); err != nil {
			return 0, err
		} else if needsMore, err := k.searchSegment(v); !needsMore || err != nil {
			return k.From, s.explainError(err, v)
		} else {
			start = v.start
		}
		if count > residentSegmentCount && group.End != end && s.directory.getFilterNumber(start) < s.directory.getFilterNumber(end) {
			s.reportInvalidFilter(start, end)
		}
		end = start
	}
	return max(end.Offset, k.From), nil
}
