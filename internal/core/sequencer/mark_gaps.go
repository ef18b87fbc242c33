package sequencer

// Marks are spaced for the size that a log had when they were added. After its size limit is lowered, the leader measures
// the stored records between them, and proposes further marks.

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const encodedBoundaryBytes = 16

// Boundary is the first offset of an append, and the total size of the records below it.
type Boundary struct{ Offset, Bytes uint64 }

// MarkGap describes the records between two marks that are too far apart.
type MarkGap struct {
	Start, End Boundary
	// The new marks must be at least SpacingBytes apart, and cover the KeptBytes before End.
	SpacingBytes, KeptBytes uint64
}

// FindMarkGaps returns the gaps by which the log can exceed maxBytes by more than two intervals of that limit's marks. It
// returns none while the log is within maxBytes, or while a present mark is beyond it.
func (s *logState) FindMarkGaps(maxBytes uint64) (gaps []MarkGap) {
	if maxBytes == 0 || s.RetainedBytes() <= maxBytes {
		return nil
	}
	spacingBytes := max(maxBytes/marksPerRetention, minMarkBytes)
	start := Boundary{Offset: s.firstOffset, Bytes: s.firstBytes}
	for index := 0; index <= len(s.marks); index++ {
		next := s.getMark(index)
		laterBytes := s.end.bytes - next.bytes
		if laterBytes >= maxBytes {
			return nil
		}
		end := Boundary{Offset: next.offset, Bytes: next.bytes}
		if end.Bytes-start.Bytes > 2*spacingBytes && end.Offset-start.Offset > 1 {
			gaps = append(gaps, MarkGap{Start: start, End: end, SpacingBytes: spacingBytes, KeptBytes: maxBytes - laterBytes})
		}
		start = end
	}
	return gaps
}

// EncodeInsertMarks returns the payload that adds a mark at each of boundaries. It needs ids.ClusterVersion3.
func EncodeInsertMarks(boundaries []Boundary) []byte {
	data := appendHeader(nil, CommandInsertMarks, &Header{})
	for _, boundary := range boundaries {
		data = binary.LittleEndian.AppendUint64(data, boundary.Offset)
		data = binary.LittleEndian.AppendUint64(data, boundary.Bytes)
	}
	return data
}

// insertMarks executes CommandInsertMarks. It skips a boundary that is not strictly between two marks. A new mark gets the
// log time of the next one, because the store has none, so that no record expires early.
func (s *logState) insertMarks(body []byte) {
	for ; len(body) >= encodedBoundaryBytes; body = body[encodedBoundaryBytes:] {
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
