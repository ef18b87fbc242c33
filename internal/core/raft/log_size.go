package raft

// LogSize is the size of a run of client entries, in payload bytes and in entries.
type LogSize struct {
	Bytes   int64
	Entries int64
}

// Add returns a + b.
func (a LogSize) Add(b LogSize) LogSize { return LogSize{a.Bytes + b.Bytes, a.Entries + b.Entries} }

// Subtract returns a - b.
func (a LogSize) Subtract(b LogSize) LogSize {
	return LogSize{a.Bytes - b.Bytes, a.Entries - b.Entries}
}

// Divide returns a / divisor, rounded down.
func (a LogSize) Divide(divisor int64) LogSize {
	return LogSize{a.Bytes / divisor, a.Entries / divisor}
}

// Min returns the smaller value in each unit.
func (a LogSize) Min(b LogSize) LogSize {
	return LogSize{min(a.Bytes, b.Bytes), min(a.Entries, b.Entries)}
}

// Max returns the larger value in each unit.
func (a LogSize) Max(b LogSize) LogSize {
	return LogSize{max(a.Bytes, b.Bytes), max(a.Entries, b.Entries)}
}

// Fits reports whether a is within limit in both units.
func (a LogSize) Fits(limit LogSize) bool {
	return a.Bytes <= limit.Bytes && a.Entries <= limit.Entries
}

// PercentOf returns the larger of the two units' percentages of limit.
func (a LogSize) PercentOf(limit LogSize) int {
	return int(max(a.Bytes*100/max(limit.Bytes, 1), a.Entries*100/max(limit.Entries, 1)))
}

// IsPositive reports whether a is above zero in both units.
func (a LogSize) IsPositive() bool { return a.Bytes > 0 && a.Entries > 0 }

// Covers reports whether a is at least b in both units.
func (a LogSize) Covers(b LogSize) bool { return b.Fits(a) }
