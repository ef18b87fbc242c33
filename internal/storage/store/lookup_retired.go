package store

// This file lets a key lookup pass many retired segments at a time.

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/manifest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// A lookup examines filterBatchFactor times as many retired segments at a time as it has passed, up to maxFilterBatch. So the cost
	// of a key stays proportional to its age.
	filterBatchFactor, maxFilterBatch = 4, 2048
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

// isKeyAbsent reports whether the sealed index of entry proves that its segment lacks keyHash. It opens that file once, and creates no
// segment. The checksums bind the file to entry, so a concurrent removal or rewrite can only make the result false.
func (s *Store) isKeyAbsent(entry manifest.Entry, keyHash uint32) bool {
	name := getEntryName(entry)
	s.mutex.RLock()
	isPinned := s.retired.pinned[name.start.Byte] != nil
	s.mutex.RUnlock()
	if isPinned || name.salt == missingSalt {
		return false
	}
	handle, err := s.directory.options.FS.Open(s.directory.getSegmentPath(s.name, name)+sealedSuffix, vfs.ReadOnly)
	if err != nil {
		return false
	}
	defer func() { _ = handle.Close() }() // Nothing was written.
	buffer := acquireScratchBuffer()
	defer buffer.release()
	x := sealedIndex{segmentName: name, end: Position(entry.End), file: retiredSealedFile{handle}}
	// A read beyond the end of the file would take a second system call.
	x.prefix, err = x.file.readAt(buffer.resize(minSealedIndexSize), 0)
	if err != nil {
		return false
	}
	keys, err := x.findKeys(keyHash)
	return err == nil && len(keys) == 0
}

// findKeylessSegments returns the result of isKeyAbsent for each of entries.
func (s *Store) findKeylessSegments(entries []manifest.Entry, keyHash uint32) []bool {
	isKeyless := make([]bool, len(entries))
	var nextIndex atomic.Int64
	var readers sync.WaitGroup
	for range min(len(entries), maxFilterReaders) {
		readers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < len(entries); index = int(nextIndex.Add(1)) - 1 {
				isKeyless[index] = s.isKeyAbsent(entries[index], keyHash)
			}
		})
	}
	readers.Wait()
	return isKeyless
}

// searchSegments searches up to about maxSegments below limit, newest first, and returns the offset down to which it has searched.
func (k *keySearch) searchSegments(limit Position, maxSegments int) (searchedOffset uint64, err error) {
	s, end := k.store, limit
	// entries has the examined segments that the search has not passed, newest first.
	var entries []manifest.Entry
	var isKeyless []bool
	for count := 0; end.Offset > k.From && !k.isFull && (count < maxSegments || end.Offset == limit.Offset); count++ {
		for len(entries) > 0 && entries[0].End.Byte > end.Byte {
			entries, isKeyless = entries[1:], isKeyless[1:]
		}
		if len(entries) == 0 && count > residentSegmentCount {
			entries = s.listRetiredBefore(end, k.From, min(filterBatchFactor*count, maxFilterBatch, max(maxSegments-count, 1)))
			isKeyless = s.findKeylessSegments(entries, hashKey(k.key))
		}
		if len(entries) > 0 && isKeyless[0] && Position(entries[0].End) == end {
			end = Position(entries[0].Start)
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
