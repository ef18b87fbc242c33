package replica

import "github.com/saltmarsh/weir/internal/core/sequencer"

// RecordUploads proposes the entry that records uploads for the history historyNonce. It needs no credit, because the trim
// that waits for it may be what frees the disk. It does nothing on a follower, or while another control entry is pending,
// so the caller repeats it until the log has the marks. Marks that are committed already cost no entry.
func (r *Replica) RecordUploads(historyNonce uint64, uploads sequencer.Uploads) {
	committed := r.state.Uploads()
	hasLaterMark := uploads.Tail.IsAfter(committed.Tail) || uploads.Segment.IsAfter(committed.Segment) ||
		uploads.KeyOffset > committed.KeyOffset
	if hasLaterMark && r.isLeader() && r.state.HasHistory(r.core.Term()) && !r.HasPendingMaintenance() {
		r.proposeControl(r.host.Now(), sequencer.EncodeUploads(historyNonce, uploads))
	}
}

// ListUploadedHistories is that of the committed sequencer.State.
func (r *Replica) ListUploadedHistories() []sequencer.UploadedHistory {
	return r.state.ListUploadedHistories()
}

// SealSegment proposes the entry that seals the open segment, and returns an index whose state has all present records in sealed segments.
// Like RecordUploads, it needs no credit. It returns 0 if the replica cannot propose now.
func (r *Replica) SealSegment() (index uint64) {
	switch {
	case !r.isLeader() || !r.state.HasHistory(r.core.Term()) || r.HasPendingMaintenance():
		return 0
	case !r.state.IsSegmentOpen():
		return r.sequencedIndex
	case !r.proposeControl(r.host.Now(), sequencer.EncodeSeal()):
		return 0
	}
	return r.maintenance.proposedIndex
}
