package sequencer

import "time"

const (
	// MaxSegmentRecords is the number of records with which a segment is sealed. It bounds the index of an open one.
	MaxSegmentRecords = 1 << 17
	// frameHeaderBytes is what each append adds to a segment besides its records and its key.
	frameHeaderBytes = 72
	// minTrimmedSegmentBytes is the size from which a trim into the open segment seals it, so that a later one frees it.
	minTrimmedSegmentBytes = 256 << 10
)

// segmentState describes the open segment of an upgraded log. The zero value means that none is open.
type segmentState struct {
	firstOffset uint64
	sizeBytes   uint64
	// timestamp is the leader's wall clock at the first append. A wrong one can only move the seal.
	timestamp int64
}

// EncodeSeal returns the payload that seals the open segment of an upgraded log, if there is one.
func EncodeSeal() []byte { return EncodeControl(CommandSeal, 0) }

// IsSegmentOpen reports whether the log has had its upgrade entry, and records since its last seal.
func (s *logState) IsSegmentOpen() bool { return s.segment.sizeBytes > 0 }

func (s *logState) sealSegment() { s.segment = segmentState{} }

// addToSegment accounts for the append that an upgraded log has just stored at offset.
func (s *logState) addToSegment(payload *Payload, offset uint64) {
	segment := &s.segment
	if !s.IsSegmentOpen() {
		segment.firstOffset, segment.timestamp = offset, payload.Timestamp
	}
	segment.sizeBytes += frameHeaderBytes + uint64(len(payload.Body))
	if payload.HasKey() {
		segment.sizeBytes += EncodedKeyBytes
	}
	if segment.sizeBytes >= s.settings.SegmentBytes || s.end.offset-segment.firstOffset >= MaxSegmentRecords {
		s.sealSegment()
	}
}

// sealTrimmedSegment follows each trim, because only whole segments are freed.
func (s *logState) sealTrimmedSegment() {
	isWorthSealing := s.segment.sizeBytes >= minTrimmedSegmentBytes || s.firstOffset == s.end.offset
	if s.firstOffset > s.segment.firstOffset && isWorthSealing {
		s.sealSegment()
	}
}

// computeSealDelay returns the time until the open segment reaches its age limit. It does not use log time, which
// would cost an idle log entries in each term.
func (s *logState) computeSealDelay(wallClock int64) time.Duration {
	age := time.Duration(wallClock - s.segment.timestamp).Abs()
	return max(s.settings.SegmentAge-age, 0)
}
