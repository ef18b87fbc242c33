package store

import (
	"math"

	"github.com/saltmarsh/weir/internal/record"
)

// FrameInfo describes a verified frame to code outside the store.
type FrameInfo struct {
	Start, End Position
	// FirstOffset is that of the frame's first record. It exceeds Start.Offset after a gap.
	FirstOffset uint64
	// Annotation and Batch alias the frame.
	Annotation []byte
	Batch      record.Batch
	// Progress is zero if IsVersion1.
	Progress           Progress
	IsVersion1         bool
	HasRecords, IsSeal bool
	// Segment is set for a header and for a seal.
	Segment SegmentID
}

// VisitFrames verifies the whole frames at the beginning of c.Frames, and calls visit, which may be nil, for each. It
// returns the start of the first frame that is incomplete or invalid, or for which visit has returned false.
func (c Chunk) VisitFrames(visit func(FrameInfo) bool) (end Position, err error) {
	end, _, err = visitFrames(c.Frames, c.Start, noSalt, math.MaxUint64, func(start Position, f frame) bool {
		if visit == nil {
			return true
		}
		info := FrameInfo{
			Start: start, End: f.end(start), FirstOffset: f.offset(), Annotation: f.annotation(), Batch: f.batch(), Progress: f.progress(),
			IsVersion1: f.isVersion1(), HasRecords: f.hasRecords(), IsSeal: f.kind() == kindSeal,
		}
		if !info.HasRecords {
			info.Segment = f.decodeSegmentID()
		}
		return visit(info)
	})
	return end, err
}
