package store

// A group is the segments that start within one multiple of Options.GroupBytes and the next. Its filter is a file of pages, each
// with the extent that the filter covers and a Bloom filter for one interval of key hashes. A lookup reads one page, and trusts it
// only if that extent ends at the position that the lookup has reached, whose hash identifies the history. So the file is never synced.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// SegmentsPerGroup is the ratio of Options.GroupBytes to the size at which segments are sealed.
	SegmentsPerGroup = 256

	groupFilterVersion = 1
	groupFilterSuffix  = ".filter"
	filterPageSize     = vfs.BlockBytes
	filterPageBitCount = 8 * (filterPageSize - 2*PositionSize - checksumSize)
	// With filterHashCount, this accepts about one absent key in 1,700.
	groupFilterBitsPerKey = 16
)

// groupFilter identifies the filter of one group, and has its size.
type groupFilter struct {
	store     Name
	pageCount uint64
}

// findPage orders the hashes by their bucket, so that consecutive pages need consecutive buckets of each sealed index.
func (f groupFilter) findPage(keyHash uint32) uint64 {
	return uint64(bits.RotateLeft32(keyHash, -bits.TrailingZeros(bucketCount))) * f.pageCount >> 32
}

// findBuckets returns the buckets [low, high) that have the hashes of the pages [lowPage, highPage).
func (f groupFilter) findBuckets(lowPage, highPage uint64) (low, high int) {
	return int(lowPage * bucketCount / f.pageCount), int((highPage*bucketCount + f.pageCount - 1) / f.pageCount)
}

func (f groupFilter) computeChecksum(page filterPage, pageIndex uint64) uint64 {
	var input []byte
	for _, field := range [...]uint64{uint64(f.store.Log), f.pageCount, pageIndex} {
		input = binary.LittleEndian.AppendUint64(input, field)
	}
	return xxh3.HashSeed(page[:filterPageSize-checksumSize], xxh3.HashSeed(input, groupFilterVersion))
}

// finishPage sets the extent and the checksum of page.
func (f groupFilter) finishPage(page filterPage, pageIndex uint64, extent Extent) {
	AppendPosition(AppendPosition(page[:0], extent.Start), extent.End)
	binary.LittleEndian.PutUint64(page[filterPageSize-checksumSize:], f.computeChecksum(page, pageIndex))
}

// filterPage has filterPageSize bytes.
type filterPage []byte

// iterateFilterBits yields the byte index and the mask of each bit of keyHash in its page.
func iterateFilterBits(keyHash uint32) func(func(int, byte) bool) {
	return func(yield func(int, byte) bool) {
		wideHash := widenKeyHash(keyHash)
		for index := range uint32(filterHashCount) {
			bit := uint64(uint32(wideHash)+index*uint32(wideHash>>32)) * filterPageBitCount >> 32
			if !yield(2*PositionSize+int(bit/8), 1<<(bit%8)) {
				return
			}
		}
	}
}

func (p filterPage) addKey(keyHash uint32) {
	for index, mask := range iterateFilterBits(keyHash) {
		p[index] |= mask
	}
}

func (p filterPage) mayContainKey(keyHash uint32) bool {
	for index, mask := range iterateFilterBits(keyHash) {
		if p[index]&mask == 0 {
			return false
		}
	}
	return true
}

// groupAnswer is what the filter of a group says about one key hash.
type groupAnswer struct {
	// Extent is zero if the filter is absent, damaged or unreadable.
	Extent
	isKeyAbsent bool
}

// queryGroupFilter reads the page for keyHash of the filter with the given number.
func (s *Store) queryGroupFilter(number uint64, keyHash uint32) groupAnswer {
	handle, err := s.directory.options.FS.Open(s.directory.getGroupFilterPath(s.name, number), vfs.ReadOnly|vfs.NoReadahead)
	if err != nil {
		return groupAnswer{}
	}
	defer func() { _ = handle.Close() }() // Nothing was written.
	sizeBytes, err := handle.Size()
	if err != nil {
		return groupAnswer{}
	}
	buffer := acquireScratchBuffer()
	defer buffer.release()
	filter, page := groupFilter{s.name, uint64(sizeBytes / filterPageSize)}, filterPage(buffer.resize(filterPageSize))
	pageIndex := filter.findPage(keyHash)
	count, _ := handle.ReadAt(page, int64(pageIndex*filterPageSize)) // count shows a failure.
	if count < filterPageSize || binary.LittleEndian.Uint64(page[filterPageSize-checksumSize:]) != filter.computeChecksum(page, pageIndex) {
		return groupAnswer{}
	}
	return groupAnswer{Extent{Start: getPosition(page), End: getPosition(page[PositionSize:])}, !page.mayContainKey(keyHash)}
}

// getFilterNumber returns the number of the filter of a group that ends at position.
func (d *Directory) getFilterNumber(position Position) uint64 {
	return position.Byte / d.options.GroupBytes
}

func (d *Directory) getGroupFilterPath(name Name, number uint64) string {
	return fmt.Sprintf("%s%x-%x-%x%s", d.pathPrefix, uint64(name.Log), name.Generation, number, groupFilterSuffix)
}

// removeGroupFilters deletes the filters of the groups that end after the segment boundary start and not after end.
func (d *Directory) removeGroupFilters(name Name, start, end Position) (err error) {
	for number := d.getFilterNumber(start) + 1; number <= d.getFilterNumber(end); number++ {
		err = errors.Join(err, ignoreMissing(d.options.FS.Remove(d.getGroupFilterPath(name, number))))
	}
	return err
}

// removeOrphanedFilter deletes fileName if it is a filter whose group does not end between two segment files. It requires that the
// names in unopened are sorted.
func (d *Directory) removeOrphanedFilter(fileName string) error {
	var name Name
	var number uint64
	if !strings.HasSuffix(fileName, groupFilterSuffix) {
		return nil
	} else if _, err := fmt.Sscanf(fileName, "%x-%x-%x"+groupFilterSuffix, &name.Log, &name.Generation, &number); err != nil {
		return nil //nolint:nilerr // The directory did not name this file.
	}
	names := d.unopened[name.Log][name.Generation]
	if len(names) > 0 && d.getFilterNumber(names[0].start) < number && number <= d.getFilterNumber(names[len(names)-1].start) {
		return nil
	}
	return ignoreMissing(d.options.FS.Remove(d.pathPrefix + fileName))
}
