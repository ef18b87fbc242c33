package objectsource

// A block-level copy of a cluster's disks needs no forced recovery, and so uploads other frames in the same history. A read by offset
// has no hash that would select the right object, so this file makes it fail where two objects differ.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// errForked is no loss, because neither another copy nor another upload would end it.
var errForked = errors.New("two objects have different records, because a block-level copy of the disks has used the store")

// checkOverlaps fails unless r agrees with each intact one of ranges that has some of its bytes. For a lookup, it compares only
// two objects of which one may have its key.
func (s stream) checkOverlaps(ctx context.Context, r bucket.Range, ranges listing) error {
	lacksKey := func(r bucket.Range) bool {
		x, err := s.loadIndex(ctx, r)
		return err == nil && !x.MayContainKey(s.lookupKey)
	}
	for index := range ranges {
		other := &ranges[index]
		endByte := min(r.End.Byte, other.End.Byte)
		if max(r.Start.Byte, other.Start.Byte) >= endByte || other.Object == r.Object || (s.lookupKey != nil && lacksKey(r) && lacksKey(*other)) {
			continue
		}
		actual, err := s.findFrameEnd(ctx, r, endByte-1)
		var expected store.Position
		if err == nil {
			expected, err = s.findFrameEnd(ctx, *other, endByte-1)
		}
		if err == nil && actual != expected {
			return fmt.Errorf("%w; delete the one that this cluster has not written: %s, %s", errForked, r.Object, other.Object)
		} else if err != nil && !IsLoss(err) {
			return err
		}
	}
	return nil
}

// findFrameEnd returns the end of the frame of r that has streamByte. Its hash covers the whole stream before it.
func (s stream) findFrameEnd(ctx context.Context, r bucket.Range, streamByte uint64) (end store.Position, err error) {
	x, err := s.loadIndex(ctx, r)
	if err != nil {
		return end, err
	}
	blockIndex := findBlock(x, atByte(streamByte))
	end = x.GetExtent(blockIndex).End
	if end.Byte == streamByte+1 {
		return end, nil
	}
	entry, err := s.startBlockLoad(ctx, x, blockIndex)
	chunk, err := waitForValue[store.Chunk](ctx, entry, err)
	if err != nil {
		return end, err
	}
	return chunk.VisitFrames(func(frame store.FrameInfo) bool { return frame.Start.Byte <= streamByte })
}
