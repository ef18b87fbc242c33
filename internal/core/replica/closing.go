package replica

// This file ends the client entries of a log whose deletion waits for its last upload. See journal/undelete.md.

var refuseClosed = refusal{code: CodeBusy, cause: CauseClosed}

// IsClosed reports whether the log has committed the entry after which it acknowledges no client entry.
func (r *Replica) IsClosed() bool {
	return r.state.Settings().MinOpenHistoryID > r.settings.Revision.HistoryID
}

// computeMinOpenHistoryID returns the sequencer.Settings.MinOpenHistoryID of s.
func (s *Settings) computeMinOpenHistoryID() uint64 {
	if !s.IsClosing {
		return 0
	}
	return s.Revision.HistoryID + 1
}
