package wal

import (
	"cmp"
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// tail is what a segment holds after its last valid frame.
type tail struct {
	// next is the header of the invalid frame that follows, or nil if no copy of one is readable.
	next *frameHeader
	// firstStaleOffset is the first sector that still has contents from before the last write, or the capacity.
	firstStaleOffset int64
	// unreadableBlockCount counts the blocks before firstStaleOffset that the disk cannot read.
	unreadableBlockCount int
	// nextTrailerOffset is the first sector of the trailer of next that is readable, or the capacity.
	nextTrailerOffset int64
	// isLastIncomplete is frameRange.isLastIncomplete.
	isLastIncomplete bool
}

// mayHideSuccessor reports whether a frame after reached may have been durable. Its write would have followed a
// complete write of reached, and replaced every sector of the next two blocks.
func (t tail) mayHideSuccessor(reached frameHeader, capacityBytes int64) bool {
	if reached.isVersion1() || t.isLastIncomplete || (t.next != nil && t.isNextIncomplete(capacityBytes)) {
		return false
	}
	successorEnd := reached.computeEnd() + emptyWriteBytes
	return min(t.firstStaleOffset, t.nextTrailerOffset) >= successorEnd
}

// isNextIncomplete reports whether the write of next left a sector unchanged. Its fsync then never returned, so
// nobody relies on it.
func (t tail) isNextIncomplete(capacityBytes int64) bool {
	return !t.next.isVersion1() && t.firstStaleOffset < min(t.next.computeTrailerEnd(), capacityBytes)
}

// scanTail examines every sector from end.offset on. It fails if it finds a frame later than the one at end: that
// proves that the invalid frame at end was once durable, and has overwritten its trailer. last, unless nil, is the
// frame before end.
func (w *scanWindow) scanTail(last *frameHeader, end address, salt uint64) (tail, error) {
	result := tail{firstStaleOffset: w.segment.capacityBytes, nextTrailerOffset: w.segment.capacityBytes}
	if offset, isFound := w.segment.file.FindUnwrittenOffset(int64(end.offset)); isFound {
		result.firstStaleOffset = min(result.firstStaleOffset, offset)
	}
	for block := int64(end.offset); block < w.segment.capacityBytes; block += vfs.BlockBytes {
		data, err := w.read(block, block+vfs.BlockBytes)
		if err != nil {
			return result, err
		}
		if w.unreadableBlocks[block] && block < result.firstStaleOffset {
			result.unreadableBlockCount++
		}
		if last.isUnwrittenTrailer(data, block) || result.next.isUnwrittenTrailer(data, block) {
			result.firstStaleOffset = min(result.firstStaleOffset, block)
		}
		for offset := block; offset < block+vfs.BlockBytes; offset += vfs.SectorBytes {
			header, isValid := decodeFrameHeader(data[offset-block:], salt)
			switch {
			case !isValid || !header.hasCopyAt(offset):
			case header.isBefore(end):
				result.firstStaleOffset = min(result.firstStaleOffset, offset)
			case header.address == end:
				result.next = cmp.Or(result.next, new(header))
				if header == *result.next && offset > int64(end.offset) {
					result.nextTrailerOffset = min(result.nextTrailerOffset, offset)
				}
			case header.offset > 0:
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
	// rollbackCause, unless empty, is why frames of unknown contents may have been durable.
	rollbackCause string
	// hasNoTrailer is Recovered.HasNoTrailer.
	hasNoTrailer bool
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
	verdict.hasNoTrailer = t.mayHideSuccessor(reached, capacityBytes)
	switch {
	case reached.computeTrailerEnd() > capacityBytes:
		verdict.rollbackCause = "the newest segment is truncated"
	case t.unreadableBlockCount > 1:
		// A frame and its trailer take two blocks, so that one unreadable block cannot hide them.
		verdict.rollbackCause = "blocks after the last frame are unreadable"
	case verdict.hasNoTrailer:
		verdict.rollbackCause = "the last frame has no trailer, so later frames may have been erased"
	}
	return verdict, nil
}
