package sequencer

// Frames of version 1 have neither log time nor total size, so the records from before a log's upgrade entry are trimmed at
// marks in the state. This file maintains them exactly as v0.3.0 does.

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A mark is added whenever the retained size or age has grown by 1/marksPerRetention.
	marksPerRetention = 16
	maxMarks          = 48
	minMarkBytes      = 4 << 10
	minMarkInterval   = time.Second
	// encodedMarkBytes is the size of an offset and a total size in the body of CommandInsertMarks.
	encodedMarkBytes = 16
)

// getMark returns the end of the log for the index after the last mark.
func (s *logState) getMark(index int) mark {
	if index == len(s.marks) {
		return s.end
	}
	return s.marks[index]
}

// maybeAddMark runs before each append is stored, until the upgrade entry.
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

// trimToMark advances the first offset to the highest mark that is not above offset.
func (s *logState) trimToMark(offset uint64) {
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

// insertMarks executes CommandInsertMarks. It skips a boundary that is not strictly between two marks. A new mark gets the
// log time of the next one, because the store has none, so that no record expires early.
func (s *logState) insertMarks(body []byte) {
	for ; len(body) >= encodedMarkBytes; body = body[encodedMarkBytes:] {
		inserted := mark{offset: binary.LittleEndian.Uint64(body), bytes: binary.LittleEndian.Uint64(body[8:])}
		index, _ := slices.BinarySearchFunc(s.marks, inserted, func(a, b mark) int { return cmp.Compare(a.offset, b.offset) })
		previous := mark{offset: s.firstOffset, bytes: s.firstBytes}
		if index > 0 {
			previous = s.marks[index-1]
		}
		if next := s.getMark(index); previous.isBefore(inserted) && inserted.isBefore(next) {
			inserted.logTime = next.logTime
			s.marks = slices.Insert(s.marks, index, inserted)
		}
	}
	for len(s.marks) > maxMarks {
		s.removeDensestMark()
	}
}

func (m mark) isBefore(other mark) bool { return m.offset < other.offset && m.bytes < other.bytes }

// planTrimToMark plans the next step of a trim to offset before the upgrade entry. A trim to the following mark could remove
// unexpired records, so it inserts one. The earlier marks go first, because removeDensestMark spares only the lowest.
func (p *maintenancePlanner) planTrimToMark(offset uint64) {
	if p.getMark(0).offset <= offset {
		p.plan = Maintenance{Command: CommandTrim, Operand: offset}
	} else {
		p.plan = Maintenance{Command: CommandInsertMarks, Operand: offset, TotalBytes: p.estimateTotalBytes(offset)}
	}
}

func encodeInsertMark(offset, totalBytes uint64) []byte {
	data := binary.LittleEndian.AppendUint64(EncodeControl(CommandInsertMarks, 0), offset)
	return binary.LittleEndian.AppendUint64(data, totalBytes)
}
