package sequencer

import "slices"

// Gaps is a result of State.Gaps.
type Gaps []Gap

// IsInside reports whether offset lies in a gap, and is not the end of the record before that gap.
func (gaps Gaps) IsInside(offset uint64) bool {
	return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Start < offset && offset < gap.End })
}

// FindRun returns the offset at which a read from offset continues, and the start of the next gap or else endOffset.
func (gaps Gaps) FindRun(offset, endOffset uint64) (start, end uint64) {
	for _, gap := range gaps {
		if offset < gap.Start {
			return offset, min(gap.Start, endOffset)
		}
		offset = max(offset, gap.End)
	}
	return offset, endOffset
}

// CountRecords returns the number of offsets in [start, end) that are in no gap.
func (gaps Gaps) CountRecords(start, end uint64) uint64 {
	count := end - min(start, end)
	for _, gap := range gaps {
		if first, last := max(gap.Start, start), min(gap.End, end); first < last {
			count -= last - first
		}
	}
	return count
}
