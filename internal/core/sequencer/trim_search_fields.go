package sequencer

import "time"

// TrimSearchFields is a TrimSearch in a form of fixed size, which another node's store can get.
type TrimSearchFields struct {
	Retention             Retention
	MaxOffset, TotalBytes uint64
	LogTime               time.Duration
}

// Fields returns the form of s for another node.
func (s TrimSearch) Fields() TrimSearchFields {
	return TrimSearchFields{Retention: s.retention, MaxOffset: s.maxOffset, TotalBytes: s.totalBytes, LogTime: s.logTime}
}

// Search reverses TrimSearch.Fields.
func (f TrimSearchFields) Search() TrimSearch {
	return TrimSearch{retention: f.Retention, maxOffset: f.MaxOffset, totalBytes: f.TotalBytes, logTime: f.LogTime}
}
