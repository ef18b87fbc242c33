package sequencer

import (
	"cmp"
	"slices"
)

// Gaps is a list of gaps in offset order.
type Gaps []Gap

// IsInside reports whether offset lies in a gap, and is not the end of the record before that gap.
func (gaps Gaps) IsInside(offset uint64) bool {
	return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Start < offset && offset < gap.End })
}

// Skip returns the offset at which a read from offset continues.
func (gaps Gaps) Skip(offset uint64) uint64 {
	for _, gap := range gaps {
		if gap.Start <= offset && offset < gap.End {
			return gap.End
		}
	}
	return offset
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

// Merge returns the gaps of both lists, which describe one history, in offset order.
func (gaps Gaps) Merge(others Gaps) Gaps {
	merged := slices.Concat(gaps, others)
	slices.SortStableFunc(merged, func(a, b Gap) int { return cmp.Compare(a.End, b.End) })
	return slices.CompactFunc(merged, func(a, b Gap) bool { return a.End == b.End })
}
