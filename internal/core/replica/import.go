package replica

import (
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// planImport returns the snapshot that a replicating follower pulls in place of its slow apply, or the zero value. The
// install frees its backlog and keeps the entries after it, so the follower keeps its credit and stays in the quorum.
//
// Only a node whose apply is slower than that of its peers imports. Otherwise no source is ahead, or the disk is the
// cause, and the transfer would add to its load.
func (r *Replica) planImport() raft.SnapshotRequest {
	if r.core.Leader() == 0 || r.isLeader() || r.getLocalHealth().Cause != health.CauseApply {
		return raft.SnapshotRequest{}
	}
	planned := raft.SnapshotRequest{TargetIndex: r.recovery.imported.TargetIndex, Urgent: r.credit.isNeeded}
	if planned.TargetIndex > r.apply.appliedIndex {
		return planned
	}
	unapplied := r.getClientSize(r.apply.appliedIndex, r.sequencedIndex)
	if unapplied.Entries == 0 || (!r.credit.isStarved && unapplied.Fits(r.limits.ReplicaBacklog.Divide(checkpointDivisor))) {
		return raft.SnapshotRequest{}
	}
	planned.TargetIndex = r.sequencedIndex
	return planned
}

// importHistory is a leader's record of one follower that imports.
type importHistory struct {
	// count rises whenever the follower is far behind at another appliedIndex.
	count        uint32
	appliedIndex uint64
}

// countImports lets the controller replace a follower that would keep pausing without its imports.
func (r *Replica) countImports() {
	l := &r.leadership
	for _, follower := range r.getFollowers() {
		if r.host.GetHealth(follower.ID.Node()).Cause != health.CauseApply ||
			r.computeBacklogPercent(follower.Applied) < 100/checkpointDivisor/2 {
			continue
		}
		if history := l.imports[follower.ID]; history.appliedIndex != follower.Applied {
			if l.imports == nil {
				l.imports = map[ids.ReplicaID]importHistory{}
			}
			l.imports[follower.ID] = importHistory{count: history.count + 1, appliedIndex: follower.Applied}
		}
	}
}
