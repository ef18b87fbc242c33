package store

// This file derives the filter of each group of retired segments from their sealed indexes.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/manifest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// maxBufferedFilterPages bounds the memory of a build, which writes a larger filter in several passes over the indexes.
const maxBufferedFilterPages = 1024

// groupProgress says which filters BuildGroupFilter has yet to check. Store.mutex guards it.
type groupProgress struct {
	// nextByte lies in the next group of the current pass.
	nextByte uint64
	// restartByte, unless it is nil, lies in the first group of the next pass. A request does not interrupt the current one, because a
	// group that always fails would keep the later ones from their filters.
	restartByte *uint64
	// invalidNumber is that of the last filter that a lookup could not use, or 0. Its first page may be valid.
	invalidNumber uint64
}

// reportInvalidFilter requests the filter of the group whose last segment has the given bounds.
func (s *Store) reportInvalidFilter(start, end Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The current pass has yet to check any later group.
	if start.Byte < s.groups.nextByte {
		s.groups.invalidNumber = s.directory.getFilterNumber(end)
		s.requestGroupCheck(start.Byte)
	}
}

// requestGroupCheck makes BuildGroupFilter return to the group that has streamByte. It requires mutex.
func (s *Store) requestGroupCheck(streamByte uint64) {
	if s.groups.restartByte == nil || streamByte < *s.groups.restartByte {
		s.groups.restartByte = &streamByte
	}
}

// hasRetiredGroup reports whether the group that has streamByte, or else the first, is completely retired. It requires mutex.
func (s *Store) hasRetiredGroup(streamByte uint64) bool {
	return max(streamByte, s.getStart().Byte)/s.directory.options.GroupBytes < s.directory.getFilterNumber(s.segments[0].start)
}

// MayNeedGroupFilter is false if BuildGroupFilter would do nothing. It does not block.
func (s *Store) MayNeedGroupFilter() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return !s.isClosed && (s.hasRetiredGroup(s.groups.nextByte) || (s.groups.restartByte != nil && s.hasRetiredGroup(*s.groups.restartByte)))
}

// BuildGroupFilter writes the filter of the next group, unless that has a valid one, with requests of class. After a failure the next call
// takes the next group, and a lookup that lacks the filter requests it again. Calls for one Directory must not overlap.
func (s *Store) BuildGroupFilter(ctx context.Context, class iosched.Class) error {
	s.mutex.Lock()
	if restartByte := s.groups.restartByte; restartByte != nil && !s.hasRetiredGroup(s.groups.nextByte) {
		s.groups.nextByte, s.groups.restartByte = min(*restartByte, s.groups.nextByte), nil
	}
	streamByte, hasGroup := s.groups.nextByte, s.hasRetiredGroup(s.groups.nextByte) && !s.isClosed
	s.mutex.Unlock()
	if !hasGroup {
		return nil
	}
	b := groupFilterBuilder{store: s, run: func(sizeBytes uint64, operation func() error) error {
		return s.directory.options.Scheduler.Run(ctx, class, int64(sizeBytes), operation)
	}}
	var existing groupAnswer
	err := b.run(SegmentsPerGroup*manifest.EntrySize, func() (err error) {
		b.entries, b.extent, err = s.listGroup(streamByte)
		existing = s.queryGroupFilter(s.directory.getFilterNumber(b.extent.End), 0)
		return err
	})
	if err != nil || b.extent.End.Byte == 0 {
		return err
	}
	s.mutex.Lock()
	s.groups.nextByte = b.extent.End.Byte
	if s.groups.invalidNumber == s.directory.getFilterNumber(b.extent.End) {
		s.groups.invalidNumber, existing = 0, groupAnswer{}
	}
	s.mutex.Unlock()
	if existing.End == b.extent.End && existing.Start.Byte <= b.extent.Start.Byte {
		return nil
	}
	return b.writeFile()
}

// listGroup returns the segments after the last missing range of the group that has streamByte, and their extent. That is zero unless
// the group is completely retired.
func (s *Store) listGroup(streamByte uint64) (entries []manifest.Entry, extent Extent, err error) {
	groupBytes := s.directory.options.GroupBytes
	err = s.useManifest(func(m *manifest.Manifest) error {
		entries, extent = nil, Extent{}
		if m.Len() == 0 {
			return nil
		}
		_, member, err := findEntry(m, func(p Position) bool { return p.Byte > streamByte })
		if err != nil {
			return err
		}
		groupIndex := member.Start.Byte / groupBytes
		low, err := m.Search(func(entry manifest.Entry) bool { return entry.Start.Byte/groupBytes >= groupIndex })
		if err != nil {
			return err
		}
		return m.Scan(low, m.Len(), func(entry manifest.Entry) bool {
			entries = append(entries, entry)
			if salt(entry.Salt) == missingSalt {
				entries = nil
			}
			if entry.End.Byte/groupBytes > groupIndex {
				extent = Extent{Start: Position(entry.End), End: Position(entry.End)}
			}
			return extent.End.Byte == 0
		})
	})
	if len(entries) > 0 && extent.End.Byte > 0 {
		extent.Start = Position(entries[0].Start)
	}
	return entries, extent, err
}

// groupFilterBuilder writes the filter of entries, which fill extent.
type groupFilterBuilder struct {
	store   *Store
	entries []manifest.Entry
	extent  Extent
	// run calls operation once the disk scheduler allows a request of sizeBytes.
	run func(sizeBytes uint64, operation func() error) error
}

func (b *groupFilterBuilder) writeFile() error {
	s, directory := b.store, b.store.directory
	keyCount, err := b.countKeys()
	if err != nil {
		return err
	}
	path := directory.getGroupFilterPath(s.name, directory.getFilterNumber(b.extent.End))
	handle, err := directory.options.FS.Open(path, vfs.Create|vfs.Truncate)
	if err != nil {
		return err
	}
	err = errors.Join(b.writePages(handle, keyCount), handle.Close())
	// A trim, a truncation or a removal of the store may have passed the path before the file was created.
	s.mutex.RLock()
	isObsolete := s.isClosed || b.extent.End.Byte <= s.getStart().Byte || b.extent.End.Byte > s.getActive().start.Byte
	s.mutex.RUnlock()
	if err != nil || isObsolete {
		err = errors.Join(err, ignoreMissing(directory.options.FS.Remove(path)))
	}
	return err
}

// countKeys returns the number of key entries in the unverified tables of the indexes, which determines only the filter's size.
func (b *groupFilterBuilder) countKeys() (keyCount uint64, err error) {
	for _, entry := range b.entries {
		err := b.run(vfs.BlockBytes, func() error {
			return b.store.useRetiredIndex(entry, func(x sealedIndex) error {
				low, _ := x.findSection(x.prefix, 0)
				_, high := x.findSection(x.prefix, bucketCount-1)
				if high < low+bucketCount*checksumSize || high-low > x.getMaxSectionBytes()+bucketCount*checksumSize {
					return ErrCorrupt
				}
				keyCount += (high - low - bucketCount*checksumSize) / 8
				return nil
			})
		})
		if err != nil {
			return 0, b.explainError(err, entry)
		}
	}
	return keyCount, nil
}

func (b *groupFilterBuilder) writePages(handle vfs.File, keyCount uint64) error {
	filter := groupFilter{b.store.name, keyCount*groupFilterBitsPerKey/filterPageBitCount + 1}
	buffer := make([]byte, min(filter.pageCount, maxBufferedFilterPages)*filterPageSize)
	for lowPage := uint64(0); lowPage < filter.pageCount; lowPage += maxBufferedFilterPages {
		pages := buffer[:min(filter.pageCount-lowPage, maxBufferedFilterPages)*filterPageSize]
		clear(pages)
		// A key has 8 bytes in an index.
		readBytes := vfs.BlockBytes + uint64(len(pages))*8*8/groupFilterBitsPerKey/uint64(max(len(b.entries), 1))
		for _, entry := range b.entries {
			err := b.run(readBytes, func() error {
				return b.store.useRetiredIndex(entry, func(x sealedIndex) error { return filter.addKeys(pages, lowPage, x) })
			})
			if err != nil {
				return b.explainError(err, entry)
			}
		}
		pageIndex := lowPage
		for page := range slices.Chunk(pages, filterPageSize) {
			filter.finishPage(page, pageIndex, b.extent)
			pageIndex++
		}
		err := b.run(uint64(len(pages)), func() error {
			_, err := handle.WriteAt(pages, int64(lowPage*filterPageSize))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *groupFilterBuilder) explainError(err error, entry manifest.Entry) error {
	if entry.Start.Byte < b.store.Extent().Start.Byte {
		err = ErrTrimmed
	}
	return fmt.Errorf("read the index of log=%d at stream byte %d: %w", b.store.name.Log, entry.Start.Byte, err)
}

// addKeys adds the keys of x that belong to pages, which begin at lowPage.
func (f groupFilter) addKeys(pages []byte, lowPage uint64, x sealedIndex) error {
	highPage := lowPage + uint64(len(pages))/filterPageSize
	lowBucket, highBucket := f.findBuckets(lowPage, highPage)
	buffer := acquireScratchBuffer()
	defer buffer.release()
	for bucket := lowBucket; bucket < highBucket; bucket++ {
		body, err := x.readSectionBody(bucket, buffer)
		if err != nil {
			return err
		}
		for ; len(body) >= 8; body = body[8:] {
			keyHash := keyEntry(binary.LittleEndian.Uint64(body)).keyHash()
			if pageIndex := f.findPage(keyHash); lowPage <= pageIndex && pageIndex < highPage {
				filterPage(pages[(pageIndex-lowPage)*filterPageSize:]).addKey(keyHash)
			}
		}
	}
	return nil
}
