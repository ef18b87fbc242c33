package raft

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
)

// Divergence proves that the log has two histories, which only an undetected loss of state can cause.
type Divergence struct {
	// Leader holds Entry. It is 0 if Entry ends a snapshot.
	Leader ids.ReplicaID
	// Entry cannot be in one log with Committed, the newest entry that this replica has committed.
	Entry, Committed Position
}

// String describes the conflict.
func (d *Divergence) String() string {
	source := "a snapshot"
	if d.Leader != 0 {
		source = fmt.Sprintf("leader=%v", d.Leader)
	}
	return fmt.Sprintf("entry index=%d term=%d of %s conflicts with committed index=%d term=%d",
		d.Entry.Index, d.Entry.Term, source, d.Committed.Index, d.Committed.Term)
}

// Divergence returns the conflict for which the replica has called MarkDiverged by itself, or nil.
func (r *Raft) Divergence() *Divergence { return r.divergence }

// IsDiverged reports whether MarkDiverged is in force.
func (r *Raft) IsDiverged() bool { return r.isDiverged }

// MarkDiverged ends any leadership or recovery. Until ForceSoleVoter, the replica ignores every message and
// snapshot, and does not campaign. The host makes the mark durable.
func (r *Raft) MarkDiverged() {
	if r.role == RoleLeader {
		r.StepDown()
	}
	r.becomeFollower(r.term)
	r.retireLeader()
	r.isDiverged = true
	r.recovery = SnapshotRequest{}
	r.election.isVotePending = false
}

// CheckSnapshot reports whether snapshot agrees with the committed entries. If not, the replica has diverged.
func (r *Raft) CheckSnapshot(snapshot Snapshot) bool {
	entry := Position{Term: snapshot.Term, Index: snapshot.Index}
	if !r.isDiverged && r.contradictsCommitted(entry) {
		r.recordDivergence(0, entry)
	}
	return !r.isDiverged
}

// checkLeaderEntry records a divergence if entry, which the sender of m holds, proves one.
func (r *Raft) checkLeaderEntry(m *Message, entry Position) {
	// A snapshot can come from a later term, whose entries replace those that a stale leader has not committed.
	mayBeStale := r.commit == r.snapshotIndex && m.Commit < entry.Index
	if !mayBeStale && r.contradictsCommitted(entry) {
		r.recordDivergence(m.From, entry)
	}
}

// contradictsCommitted relies on the terms of a log never decreasing.
func (r *Raft) contradictsCommitted(entry Position) bool {
	switch {
	case entry.Index < r.log.base:
		return entry.Term > r.log.baseTerm
	case entry.Index <= r.commit:
		return entry.Term != r.log.termAt(entry.Index)
	}
	return entry.Term < r.log.termAt(r.commit)
}

func (r *Raft) recordDivergence(leader ids.ReplicaID, entry Position) {
	committed := Position{Term: r.log.termAt(r.commit), Index: r.commit}
	r.divergence = &Divergence{Leader: leader, Entry: entry, Committed: committed}
	r.MarkDiverged()
}
