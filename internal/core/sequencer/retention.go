package sequencer

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A mark is added whenever the retained size or age has grown by 1/marksPerRetention, which is
	// therefore about how far a log can exceed its retention.
	marksPerRetention = 16
	maxMarks          = 48
	minMarkBytes      = 4 << 10
	minMarkInterval   = time.Second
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

// getMark returns the end of the log for the index after the last mark.
func (s *logState) getMark(index int) mark {
	if index == len(s.marks) {
		return s.end
	}
	return s.marks[index]
}

// maybeAddMark runs before each append is stored.
func (s *logState) maybeAddMark() {
	if s.end.offset == s.firstOffset {
		return
	}
	if len(s.marks) > 0 {
		last := s.marks[len(s.marks)-1]
		byteSpacing := max(s.RetainedBytes()/marksPerRetention, minMarkBytes)
		timeSpacing := max((s.logTime-s.marks[0].logTime)/marksPerRetention, minMarkInterval)
		if s.end.bytes-last.bytes < byteSpacing && s.logTime-last.logTime < timeSpacing {
			return
		}
	}
	s.addMark()
}

// addMark adds a mark at the log's end.
func (s *logState) addMark() {
	s.marks = append(s.marks, s.end)
	if len(s.marks) > maxMarks {
		s.removeDensestMark()
	}
}

// removeDensestMark removes the mark whose neighbours are closest, relative to the total size and age.
func (s *logState) removeDensestMark() {
	const resolution = 1 << 16
	first := s.marks[0]
	last := s.marks[len(s.marks)-1]
	byteUnit := (last.bytes-first.bytes)/resolution + 1
	timeUnit := (last.logTime-first.logTime)/resolution + 1
	densest := 1
	smallestGap := ^uint64(0)
	for i := 1; i < len(s.marks)-1; i++ {
		before := s.marks[i-1]
		after := s.marks[i+1]
		if gap := max((after.bytes-before.bytes)/byteUnit, uint64((after.logTime-before.logTime)/timeUnit)); gap < smallestGap {
			densest = i
			smallestGap = gap
		}
	}
	s.marks = slices.Delete(s.marks, densest, densest+1)
}

// executeTrim executes the CommandTrim in payload, which the live keys may have limited to offset.
func (s *logState) executeTrim(payload *Payload, offset uint64) {
	s.trim(offset)
	isMeasured := payload.hasExtendedBody && len(payload.Body) == 8 && offset == payload.ExpectedOffset
	if s.isUpgraded && isMeasured && offset > s.firstOffset && offset < s.end.offset {
		s.firstOffset, s.firstBytes = offset, min(binary.LittleEndian.Uint64(payload.Body), s.end.bytes)
	}
	s.history.dropGapsBefore(s.firstOffset)
	s.sealTrimmedSegment()
}

// trim advances the first offset to the highest mark that is not above offset.
func (s *logState) trim(offset uint64) {
	if offset >= s.end.offset {
		s.firstOffset = s.end.offset
		s.firstBytes = s.end.bytes
		s.marks = nil
		return
	}
	count := 0
	for ; count < len(s.marks) && s.marks[count].offset <= offset; count++ {
		s.firstOffset = s.marks[count].offset
		s.firstBytes = s.marks[count].bytes
	}
	s.marks = slices.Delete(s.marks, 0, count)
}

// getTrimLimit returns the highest offset that a trim may reach. Keys are stored with their records, so
// the record of a live key stays.
func (s *State) getTrimLimit() uint64 {
	if s.keys.count > 0 {
		return s.keys.getOldest().Offset
	}
	return s.end.offset
}
