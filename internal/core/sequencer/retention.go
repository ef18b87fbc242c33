package sequencer

import (
	"encoding/binary"
	"time"
)

// MaxDuration is the longest key window and retention age that take effect. Key expiries are 32 bits of seconds of log
// time, which is 136 years.
const MaxDuration = 100 * 365 * 24 * time.Hour

// Retention says which records a log may remove. A zero field sets no limit. A record is removed only
// after it is beyond a limit, never before.
type Retention struct {
	// MaxBytes is the size of the newest records that size retention keeps.
	MaxBytes uint64
	// MaxAge is measured in log time.
	MaxAge time.Duration
}

// mark is an offset at which the log can be trimmed: the records below offset have the given total size,
// and the last of them was stored at logTime.
type mark struct {
	offset  uint64
	bytes   uint64
	logTime time.Duration
}

// isBeyond reports whether r allows a trim to candidate in a log of totalBytes at logTime.
func (r Retention) isBeyond(candidate mark, totalBytes uint64, logTime time.Duration) bool {
	return (r.MaxBytes > 0 && candidate.bytes <= totalBytes && totalBytes-candidate.bytes >= r.MaxBytes) ||
		(r.MaxAge > 0 && logTime-candidate.logTime >= r.MaxAge)
}

// executeTrim executes the CommandTrim in payload, which the recent keys may have limited to offset.
func (s *logState) executeTrim(payload *Payload, offset uint64) {
	s.trimToMark(offset)
	if !s.isUpgraded {
		return
	}
	if offset > s.firstOffset && offset < s.end.offset {
		totalBytes := s.estimateTotalBytes(offset)
		if payload.hasExtendedBody && len(payload.Body) == 8 && offset == payload.ExpectedOffset {
			totalBytes = min(binary.LittleEndian.Uint64(payload.Body), s.end.bytes)
		}
		s.firstOffset, s.firstBytes = offset, totalBytes
	}
	s.firstOffset = s.history.gaps.Skip(s.firstOffset)
	s.sealTrimmedSegment()
}

// estimateTotalBytes interpolates the size of the records below offset, which is between the first offset and the first
// mark. Retention compares only measured sizes with its limit.
func (s *logState) estimateTotalBytes(offset uint64) uint64 {
	next := s.getMark(0)
	meanRecordBytes := (next.bytes - min(s.firstBytes, next.bytes)) / (next.offset - s.firstOffset)
	return s.firstBytes + meanRecordBytes*(offset-s.firstOffset)
}

// getTrimLimit returns the highest offset that a trim may reach. A recent key is stored only with its record, so
// that record stays.
func (s *State) getTrimLimit() uint64 {
	if s.keys.count > 0 {
		return s.keys.getOldest().Offset
	}
	return s.end.offset
}
