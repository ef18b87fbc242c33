package replica

// A disk that is too slow even for the WAL leaves some followers behind. Entries that such a follower writes late restore no
// spare, and add to the deferred writes that must precede its tail. It therefore stops taking entries, completes those writes,
// and takes a tail as soon as its log needs it. See journal/needed-replicas.md.

import "time"

const (
	// maxLagDuration is how long a follower on a slow disk may lack a committed entry before it stops taking entries.
	maxLagDuration = time.Second
	// neededTailTimeout is how long a needed follower waits for its tail before it takes entries instead.
	neededTailTimeout = 5 * time.Second
	// tailCostBytes stands for the syncs of a tail.
	tailCostBytes = 64 << 10
)

type lagState struct {
	// commitIndex is zero, or a commit index that the follower has lacked since startTime.
	commitIndex uint64
	startTime   time.Duration
	// isSkipping means that the follower takes no entries.
	isSkipping bool
	// tailDeadline is zero until the log needs the follower, and that has chosen a tail.
	tailDeadline time.Duration
}

// updateLag decides whether a follower on a slow disk skips the entries that it lacks.
func (r *Replica) updateLag(now time.Duration) {
	lag := &r.lag
	wasSkipping := lag.isSkipping
	switch {
	case !r.pool.HasWALRate() || r.isLeader() || !r.allowsTail():
		*lag = lagState{}
	case r.core.LeaderCommitIndex() == 0: // The lag is unknown during an election.
	case !r.lacksCommittedEntry():
		*lag = lagState{}
	case r.credit.isUrgent:
		if lag.tailDeadline == 0 && r.isTailCheaper() {
			lag.tailDeadline = now + neededTailTimeout
		}
		lag.commitIndex, lag.isSkipping = 0, !r.isDue(now, lag.tailDeadline)
	case lag.isSkipping:
		lag.tailDeadline = 0
		if r.apply.checkpointIndex < r.sequencedIndex {
			r.pool.ReportSkippingBacklog()
		}
	case r.core.LastIndex() >= lag.commitIndex:
		*lag = lagState{commitIndex: r.core.LeaderCommitIndex(), startTime: now}
	default:
		lag.isSkipping = r.isDue(now, lag.startTime+maxLagDuration)
	}
	if wasSkipping && !lag.isSkipping {
		r.core.ReportStatus()
	}
}

// isTailCheaper reports whether the disk has less to write for a tail than for the committed entries that the follower lacks.
func (r *Replica) isTailCheaper() bool {
	entryBytes := r.state.TotalBytes() / max(r.sequencedIndex, 1)
	return int64((r.core.LeaderCommitIndex()-r.core.LastIndex())*entryBytes) > r.account.Backlog().Bytes+tailCostBytes
}

func (r *Replica) lacksCommittedEntry() bool { return r.core.LeaderCommitIndex() > r.core.LastIndex() }
