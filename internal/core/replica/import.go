package replica

import (
	"math"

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
	if !r.mayImport() {
		return raft.SnapshotRequest{}
	}
	planned := raft.SnapshotRequest{TargetIndex: r.recovery.imported.TargetIndex, Urgent: r.credit.isNeeded}
	if planned.TargetIndex > r.apply.appliedIndex {
		return planned
	}
	unapplied := r.getClientSize(r.apply.appliedIndex, r.sequencedIndex)
	if unapplied.Entries == 0 || (!r.credit.isStarved && unapplied.Fits(r.computeImportThreshold())) {
		return raft.SnapshotRequest{}
	}
	planned.TargetIndex = r.sequencedIndex
	return planned
}

func (r *Replica) mayImport() bool {
	return r.core.Leader() != 0 && !r.isLeader() && r.getLocalHealth().Cause == health.CauseApply
}

// computeImportThreshold returns the unapplied backlog beyond which the replica imports. It falls as the node's pool fills, so
// the largest backlogs go first, and only as many as keep the pool from filling. A full pool would start all imports at once.
func (r *Replica) computeImportThreshold() raft.LogSize {
	const startPercent, percentPerHalving = 25, 6
	halvings := float64(min(max(r.pool.OrdinaryPercent()-startPercent, 0), 100)) / percentPerHalving
	// Logs of equal rates must not import together.
	halvings += min(halvings, float64(r.apply.checkpointJitter)/math.MaxUint8)
	return r.limits.ReplicaBacklog.Divide(int64(checkpointDivisor * math.Exp2(halvings)))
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
