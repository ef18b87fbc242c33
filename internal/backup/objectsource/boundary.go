package objectsource

// This file finds how far a retention reaches.

import (
	"cmp"
	"context"
	"sort"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// convertBoundary returns the zero value for the end of a frame of version 1.
func convertBoundary(b store.Boundary) sequencer.Boundary {
	if b.Progress == (store.Progress{}) {
		return sequencer.Boundary{}
	}
	return sequencer.Boundary{Offset: b.Offset, TotalBytes: b.TotalBytes, LogTime: time.Duration(b.LogTime)}
}

// findBoundary searches from the first retained object on in growing steps, because the result is usually in that one. The
// answer's Next is the end of an object, so that the leader searches each object once, and not every minute.
func (s stream) findBoundary(ctx context.Context, q query.Query) (answer query.Answer, err error) {
	isPast := func(b store.Boundary) bool {
		return b.Byte > s.EndByte || (b.Progress != store.Progress{} && q.Trim.MustKeep(convertBoundary(b)))
	}
	// The objects up to lowByte have expired. kept has a later frame that has not, and is the first intact object from highByte on.
	var kept *bucket.BlockIndex
	var lowByte, highByte, stepBytes uint64
	for probe := atOffset(q.From); ; {
		x, err := s.loadIndexFrom(ctx, probe)
		if err != nil {
			return query.Answer{}, err
		}
		if end := x.Blocks[len(x.Blocks)-1].End; !isPast(end) {
			answer.Last, lowByte, stepBytes = convertBoundary(end), end.Byte, 2*stepBytes+end.Byte-x.Start.Byte
		} else {
			kept, highByte = x, min(x.Start.Byte, probe.value)
		}
		if kept == nil && lowByte >= s.EndByte {
			return query.Answer{Offset: s.EndOffset, Last: answer.Last}, nil
		} else if kept == nil {
			probe = atByte(min(lowByte+stepBytes/2, s.EndByte-1))
		} else if probe.isByte && highByte > lowByte {
			probe = atByte((lowByte + highByte) / 2)
		} else {
			break
		}
	}
	blockIndex := sort.Search(len(kept.Blocks), func(blockIndex int) bool { return isPast(kept.Blocks[blockIndex].End) })
	if blockIndex > 0 && kept.Blocks[blockIndex-1].End.Byte <= s.EndByte {
		answer.Last = convertBoundary(kept.Blocks[blockIndex-1].End)
	}
	chunk, err := s.loadBlock(ctx, kept, blockIndex)
	if err != nil {
		return query.Answer{}, err
	}
	_, err = chunk.VisitFrames(func(frame store.FrameInfo) bool {
		end := store.Boundary{Position: frame.End, Progress: frame.Progress}
		answer.IsFinal = isPast(end)
		if answer.IsFinal {
			answer.Next = convertBoundary(end)
		} else {
			answer.Last = convertBoundary(end)
		}
		return !answer.IsFinal
	})
	if kept.End.Byte <= s.EndByte {
		answer.Next = convertBoundary(kept.Blocks[len(kept.Blocks)-1].End)
	}
	answer.Offset = s.EndOffset
	return answer, err
}

// loadIndexFrom returns the index of the object that has t. If that is lost, it takes the next, so that retention passes the loss.
func (s stream) loadIndexFrom(ctx context.Context, t target) (x *bucket.BlockIndex, err error) {
	err = s.useCopy(ctx, t, func(r bucket.Range, _ listing) (err error) {
		x, err = s.loadIndex(ctx, r)
		return err
	})
	if !IsLoss(err) {
		return x, err
	}
	ranges, listErr := s.listAround(ctx, func(r bucket.Range) bool { return t.isBefore(r.End) })
	for _, r := range ranges {
		if IsLoss(err) && t.isBefore(r.Start) && r.Start.Byte < s.EndByte {
			x, err = s.loadIndex(ctx, r)
		}
	}
	return x, cmp.Or(listErr, err)
}
