package raft

// This file holds the leader's side of replicating -> paused -> recovering -> replicating.

import (
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// maxWriteTimeoutCount is the number of probe timeouts, about a second, after which a follower's write has stalled.
const maxWriteTimeoutCount = 3

// isRequired reports whether the log has no quorum of replicating voters without p.
func (r *Raft) isRequired(p *progress) bool {
	return r.configuration().IsVoter(p.id) &&
		!r.hasQuorumWith(func(other *progress) bool { return other != p && other.isReplicating() })
}

// computeSnapshotIndex returns an index that the leader can serve a snapshot of and continue from.
func (r *Raft) computeSnapshotIndex() uint64 {
	return max(r.host.LocalStatus().Checkpointed, r.log.base)
}

// shouldPause is true if p's next entry has been compacted, or if p is out of credit and far behind a
// quorum that does not need it.
func (r *Raft) shouldPause(p *progress) bool {
	if p.next <= r.log.base {
		return true
	}
	// A slow disk returns credit with each write that it completes.
	isWriting := p.match+1 < p.next && p.timeoutCount < maxWriteTimeoutCount
	return !isWriting && p.next <= r.commit && p.creditReported && !p.hasCreditFor(r.log.at(p.next)) &&
		!r.options.PauseLag.Covers(r.log.clientSize(p.next-1, r.commit)) &&
		p.next <= r.computeSnapshotIndex() && !r.isRequired(p)
}

// isUrgent reports whether the log's commits wait for p. That matters only to a follower that recovers or is slow.
func (r *Raft) isUrgent(p *progress) bool {
	if r.now < p.urgencyEndTime {
		return true
	} else if p.state != FollowerReplicating {
		return r.isRequired(p)
	}
	if p.status.Health == 0 || !r.configuration().IsVoter(p.id) {
		return false
	}
	// A follower that is catching up, or lacks credit, cannot commit the next entry in place of p.
	return !r.hasQuorumWith(func(other *progress) bool {
		return other != p && other.isReplicating() && other.match >= r.commit &&
			other.creditLimit.Covers(r.log.totalAt(r.log.last))
	})
}

// SetUrgent makes a leader treat follower id as needed until endTime, although the others form a quorum.
func (r *Raft) SetUrgent(id ids.ReplicaID, endTime time.Duration) {
	if p := r.findFollower(id); p != nil {
		p.urgencyEndTime = endTime
	}
}

// updateRecovery pauses p if necessary, and tells it when the quorum needs it.
func (r *Raft) updateRecovery(p *progress) {
	if p.state == FollowerReplicating && r.shouldPause(p) {
		p.becomePaused(r.computeSnapshotIndex())
		if r.configuration().IsVoter(p.id) {
			p.pauseCount++
		}
	}
	if urgent := r.isUrgent(p); urgent != p.recovery.Urgent {
		p.recovery.Urgent = urgent
		p.probeDue = true
	}
}

// advanceRecovery resumes replication after a response from p, or starts another round if p has reached
// its target and is still too far behind. Later rounds are short, so the leader pins its log for them.
func (r *Raft) advanceRecovery(p *progress) {
	snapshotIndex := r.computeSnapshotIndex()
	lag := r.log.clientSize(p.match, r.commit)
	isNear := p.match >= snapshotIndex || r.options.PauseLag.Covers(lag.Add(lag)) ||
		p.creditLimit.Covers(r.log.totalAt(r.log.last)) ||
		(p.state == FollowerRecovering && p.match >= p.recovery.TargetIndex)
	switch {
	case p.match >= r.log.base && isNear:
		p.becomeReplicating()
	case p.reportedCommit >= p.recovery.TargetIndex && p.reportedCommit < snapshotIndex:
		p.becomeRecovering(snapshotIndex)
	}
}

// limitToPins lowers a compaction index to what reachable followers still need, within MaxPin.
func (r *Raft) limitToPins(index uint64) uint64 {
	limit := index
	for i := range r.leading.followers {
		p := &r.leading.followers[i]
		pin := max(p.match, r.log.base)
		if p.state == FollowerRecovering {
			pin = p.recovery.TargetIndex
		}
		if !p.isReachable() || p.state == FollowerPaused || pin < r.log.base || pin >= limit {
			continue
		}
		if r.options.MaxPin.Covers(LogSize{r.log.clientSize(pin, index).Bytes, int64(index - pin)}) {
			limit = pin
		}
	}
	return limit
}

// SetMaxPin replaces Options.MaxPin, so that the node can share one budget among its logs. With a zero
// limit, Compact drops everything that it is given and pauses the followers that needed it.
func (r *Raft) SetMaxPin(limit LogSize) { r.options.MaxPin = limit }
