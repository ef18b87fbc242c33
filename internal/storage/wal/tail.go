package wal

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// tail is what a segment holds after its last valid frame.
type tail struct {
	// next is the header of the invalid frame that follows, or nil if no copy of one is readable.
	next *frameHeader
	// firstStaleOffset is the first sector that still holds an earlier frame's header or trailer, or the capacity.
	firstStaleOffset int64
	// unreadableBlockCount counts the blocks before firstStaleOffset that the disk cannot read.
	unreadableBlockCount int
}

// isNextIncomplete reports whether the write of next left a sector unchanged. Its fsync then never returned, so
// nobody relies on it.
func (t tail) isNextIncomplete(capacityBytes int64) bool {
	return !t.next.isVersion1() && t.firstStaleOffset < min(t.next.computeTrailerEnd(), capacityBytes)
}

// scanTail examines every sector from end.offset on. It fails if it finds a frame later than the one at end: that
// proves that the invalid frame at end was once durable, and has overwritten its trailer.
func (w *scanWindow) scanTail(end address, salt uint64) (tail, error) {
	result := tail{firstStaleOffset: w.segment.capacityBytes}
	for block := int64(end.offset); block < w.segment.capacityBytes; block += vfs.BlockBytes {
		data, err := w.read(block, block+vfs.BlockBytes)
		if err != nil {
			return result, err
		}
		if w.unreadableBlocks[block] && block < result.firstStaleOffset {
			result.unreadableBlockCount++
		}
		for offset := block; offset < block+vfs.BlockBytes; offset += vfs.SectorBytes {
			header, isValid := decodeFrameHeader(data[offset-block:], salt)
			switch {
			case !isValid || !header.hasCopyAt(offset):
			case header.isBefore(end):
				result.firstStaleOffset = min(result.firstStaleOffset, offset)
			case header.address == end && result.next == nil:
				next := header
				result.next = &next
			case header.address != end && header.offset > 0:
				return result, fmt.Errorf(
					"%w: an invalid frame precedes a valid one: path=%s invalidOffset=%d validOffset=%d",
					ErrCorrupt, w.segment.path, end.offset, header.offset)
			}
		}
	}
	return result, nil
}

// tailVerdict says what the tail of the newest segment may have cost. The zero value means nothing.
type tailVerdict struct {
	// uncertain is an invalid last frame that may have been durable.
	uncertain *frameHeader
	// isExtentUnknown means that frames of unknown contents may have been durable.
	isExtentUnknown bool
}

// judge interprets the tail after the frame last, in a segment of capacityBytes.
func (t tail) judge(last frameHeader, capacityBytes int64, marker endMarker) (verdict tailVerdict, err error) {
	reached := last
	if t.next != nil && (!t.isNextIncomplete(capacityBytes) || t.next.isBefore(marker.end)) {
		verdict.uncertain = t.next
		reached = *t.next
	}
	end := reached.computeEndAddress()
	if end.isBefore(marker.requiredEnd) {
		return verdict, fmt.Errorf("%w: the newest frames are missing: end=%v expectedEnd=%v",
			ErrCorrupt, end, marker.requiredEnd)
	}
	if marker.isCleanStop && !marker.end.isBefore(end) {
		return verdict, nil
	}
	// A frame and its trailer take two blocks, so that one unreadable block cannot hide them.
	verdict.isExtentUnknown = reached.computeTrailerEnd() > capacityBytes || t.unreadableBlockCount > 1
	return verdict, nil
}
