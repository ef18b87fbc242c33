package store

import (
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// pageBytes is the unit of buffer memory. Every log with unwritten frames wastes about half of one page.
const pageBytes = 8 << 10

type page [pageBytes]byte

var pagePool = sync.Pool{New: func() any { return new(page) }}

// writeBuffer holds the bytes of a segment that its file lacks, which are those in [start, end). All offsets are
// file offsets.
type writeBuffer struct {
	pages []*page
	// base is the offset of the first page. It is not above start.
	base, start, end uint64
}

func (b *writeBuffer) isEmpty() bool { return b.start == b.end }

// getRange returns the part of [low, high) that lies in the page of low.
func (b *writeBuffer) getRange(low, high uint64) []byte {
	index := (low - b.base) % pageBytes
	return b.pages[(low-b.base)/pageBytes][index:min(index+high-low, pageBytes)]
}

// add appends data and returns the number of pages that it allocated.
func (b *writeBuffer) add(data []byte) (pageCount int) {
	if len(b.pages) == 0 {
		b.base = b.end
	}
	for len(data) > 0 {
		if b.end >= b.base+uint64(len(b.pages))*pageBytes {
			b.pages = append(b.pages, pagePool.Get().(*page))
			pageCount++
		}
		count := copy(b.getRange(b.end, b.end+uint64(len(data))), data)
		b.end = b.end + uint64(count)
		data = data[count:]
	}
	return pageCount
}

// maskLastFrames masks the copy that add has just made of frames, which begin at streamByte.
func (b *writeBuffer) maskLastFrames(frames []byte, fileSalt salt, streamByte uint64) {
	for index := uint64(0); fileSalt != noSalt && index < uint64(len(frames)); index += getFrameSize(frames[index:]) {
		var masked [hashSize]byte
		copy(masked[:], frames[index:])
		fileSalt.toggleMask(masked[:], streamByte+index)
		offset := b.end - uint64(len(frames)) + index
		if count := uint64(copy(b.getRange(offset, offset+hashSize), masked[:])); count < hashSize {
			copy(b.getRange(offset+count, offset+hashSize), masked[count:])
		}
	}
}

// copyTo fills destination from offset, which is at least start.
func (b *writeBuffer) copyTo(destination []byte, offset uint64) {
	for end := offset + uint64(len(destination)); offset < end; {
		count := copy(destination, b.getRange(offset, end))
		offset = offset + uint64(count)
		destination = destination[count:]
	}
}

// fillBlocks copies the first bytes to staging, which begins at the block that holds start, pads them with zeros
// and returns their end.
func (b *writeBuffer) fillBlocks(staging [][]byte) uint64 {
	offset := b.start
	for _, blocks := range staging {
		blocks = blocks[offset-vfs.AlignDown(offset):]
		count := min(uint64(len(blocks)), b.end-offset)
		b.copyTo(blocks[:count], offset)
		clear(blocks[count:])
		offset += count
	}
	return offset
}

// releaseBefore drops the bytes before offset and returns the number of pages that it freed.
func (b *writeBuffer) releaseBefore(offset uint64) (pageCount int) {
	b.start = offset
	pageCount = len(b.pages)
	if !b.isEmpty() {
		pageCount = int((offset - b.base) / pageBytes)
	}
	for _, freed := range b.pages[:pageCount] {
		pagePool.Put(freed)
	}
	b.base, b.pages = b.base+uint64(pageCount)*pageBytes, slices.Delete(b.pages, 0, pageCount)
	return pageCount
}

// truncate drops the bytes from offset on and returns the number of pages that it freed.
func (b *writeBuffer) truncate(offset uint64) (pageCount int) {
	b.end = offset
	if offset <= b.start {
		return b.releaseBefore(offset)
	}
	return 0
}
