package backup

// This file lets a new leader continue after the segment objects that a former one has uploaded but not recorded. Its own would make
// them redundant, and the collector deletes none before its records expire. See journal/tiering.md.

import (
	"context"
	"slices"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// adoptionCandidateCount is the number of objects beyond the mark that one listing returns.
const adoptionCandidateCount = 16

// adoptSegments records the objects that continue mark with the frames of c, and returns their end. That mark has no checkpoint, so
// one of c follows. It returns only the errors of the object store.
func (s *Service) adoptSegments(
	ctx context.Context, target *bucket.Bucket, copier *frameCopier, c *capture, mark sequencer.UploadMark,
) (sequencer.UploadMark, error) {
	for mark.Byte < c.mark.Byte {
		end, err := findAdoptableEnd(ctx, target, copier, c, getPosition(mark))
		if err != nil {
			return mark, err
		} else if end.Byte == mark.Byte {
			break
		}
		mark = createMark(end)
		s.recordUpload(copier.local, c, sequencer.Uploads{Segment: mark})
	}
	s.progress.updateProgress(c.log, c.history, func(p *logProgress) { p.listedTerm = c.term })
	return mark, nil
}

// findAdoptableEnd returns the end of the longest intact object that has the frames of c from position from on, or else from.
func findAdoptableEnd(ctx context.Context, target *bucket.Bucket, copier *frameCopier, c *capture, from store.Position) (store.Position, error) {
	isPast := func(r bucket.Range) bool { return r.End.Byte > from.Byte }
	ranges, err := target.ListSegmentsAround(ctx, c.log, c.history, from.Byte, adoptionCandidateCount, isPast)
	if err != nil {
		return from, err
	}
	for _, r := range slices.Backward(ranges) {
		// As in copyRange, an object may omit trimmed records.
		if !isPast(r) || r.End.Byte > c.mark.Byte || (r.Start.Byte > from.Byte && r.Start.Offset > c.firstOffset) {
			continue
		}
		end, err := target.VerifySegment(ctx, r)
		if err == nil && copier.hasPosition(ctx, c, from, end) {
			return end, nil
		} else if err != nil && !objectsource.IsLoss(err) {
			return from, err
		}
	}
	return from, nil
}

// hasPosition reports whether the frames of c lead from position from to expected, whose hash covers all frames before it. A block-level
// copy of the disks uploads other frames in the same history.
func (f *frameCopier) hasPosition(ctx context.Context, c *capture, from, expected store.Position) bool {
	for from.Byte < expected.Byte {
		chunk, err := f.readChunk(ctx, c, from)
		if err == nil {
			from, err = chunk.VisitFrames(func(frame store.FrameInfo) bool { return frame.Start.Byte < expected.Byte })
		}
		if err != nil {
			return false // The upload of those frames reports it.
		}
	}
	return from == expected
}
