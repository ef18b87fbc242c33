package bucket

// This file finds the segment objects around a position of a long history, without listing all of them.

import (
	"context"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const (
	// RangeBytes estimates the memory of a Range with its name.
	RangeBytes = 512
	// maxSegmentObjectBytes exceeds the frames of any segment object.
	maxSegmentObjectBytes = 64 << 20
)

// MayHaveEventTime is false if the event time of every record of r is below eventTime.
func (r *Range) MayHaveEventTime(eventTime int64) bool {
	return !r.isSegment || r.maxEventTime >= eventTime
}

// ListSegmentsAround returns segment objects of one history in the order of their ends: the first count for which isPast is true,
// and up to count before them. isPast is false for a prefix of that order, and true at stream byte endByte. The result leaves out
// the objects without frames, and does not cross a group.
func (b *Bucket) ListSegmentsAround(
	ctx context.Context, log ids.LogID, history History, endByte uint64, count int, isPast func(Range) bool,
) (ranges []Range, err error) {
	group := sort.Search(int((endByte+maxSegmentObjectBytes)>>groupShift), func(group int) (hasPast bool) {
		if err == nil {
			err = b.visitSegmentsIn(ctx, log, b.formatGroupDirectory(log, history, uint32(group)), 1, func(newest Range) bool {
				hasPast = isPast(newest)
				return false
			})
		}
		return hasPast
	})
	if err != nil {
		return nil, err
	}
	earlierCount := 0
	err = b.visitSegmentsIn(ctx, log, b.formatGroupDirectory(log, history, uint32(group)), objectstore.MaxPageSize, func(r Range) bool {
		if r.Start.Byte == r.End.Byte {
			return true
		}
		if !isPast(r) {
			earlierCount++
		} else if len(ranges) == count {
			ranges = ranges[1:]
		}
		ranges = append(ranges, r)
		return earlierCount < count
	})
	slices.Reverse(ranges)
	return ranges, err
}
