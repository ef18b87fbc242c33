package replica

// This file decides when a replica may lack old records (H2, H6 and H8), and tracks whether it does.

import (
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// HistoryPolicy is what the catalog says about a replica's old records. The zero value keeps the whole log.
type HistoryPolicy struct {
	// AllowsTail lets the replica vote before it has them. It is false for an internal log.
	AllowsTail bool
	// IsRestored means that no majority had the first records of the log, so an empty replica needs them before it counts (H1).
	IsRestored bool
	// IsDeferred means that the replica is on loan or about to be removed, and does not fetch them.
	IsDeferred bool
}

// lacksHistory reports whether neither the store nor the WAL has some record of an entry that the log covers, or a live
// idempotency key is missing.
func (r *Replica) lacksHistory() bool { return r.hasMissingRange || r.lacksKeyFiles() }

// OnHistoryComplete reports that the store durably has every retained record. It is in order with OnSnapshotReady.
func (r *Replica) OnHistoryComplete() {
	r.hasMissingRange = false
	r.core.ReportStatus()
}

// allowsTail is false for a replica that may have lost writes, because it does not know what it has acknowledged.
func (r *Replica) allowsTail() bool {
	isRestricted := r.core.IsRollbackPossible() || r.core.VoteFloor() != (raft.Position{})
	isRestricted = isRestricted || (r.settings.History.IsRestored && r.core.LastIndex() == 0)
	configuration, _ := r.core.Configuration()
	// Writers are throttled for as long as a transfer lasts, so only a whole one lets a slow voter regain its history.
	needsThrottle := r.limits.ThrottleWriters && configuration.IsVoter(r.id)
	return r.settings.History.AllowsTail && !needsThrottle && r.host.ClusterVersion() >= ids.ClusterVersion4 && !isRestricted
}

// canInstallTail reports whether saved keeps the records of every entry that the replica may have acknowledged.
func (r *Replica) canInstallTail(saved *checkpoint.Checkpoint) bool {
	last := raft.Position{Index: r.core.LastIndex()}
	last.Term, _ = r.core.TermAt(last.Index)
	if !r.allowsTail() || saved.Tail.CopiedEntry != last {
		return false
	}
	state, err := sequencer.DecodeAppliedState(saved.Sequencer)
	return err == nil && state.IsUpgraded()
}

// defersHistory is false for a suspect replica, which is trusted again only with the whole history.
func (r *Replica) defersHistory() bool {
	return r.settings.History.IsDeferred && !r.core.IsRollbackPossible()
}

// canLeadWithHistory reports whether follower is a better leader than one that must ask others for old records and keys.
func (r *Replica) canLeadWithHistory(follower *raft.FollowerStatus) bool {
	return follower.HasHistory && r.isHealthy(follower) && r.computeBacklogPercent(follower.Applied) < slowBacklogPercent
}
