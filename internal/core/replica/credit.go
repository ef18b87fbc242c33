package replica

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/raft"
)

const (
	// creditCheckInterval is how often a follower that is short of credit looks for more. Credit that other
	// replicas return to the pool causes no input here.
	creditCheckInterval = 50 * time.Millisecond
	// reserveTimeout is how long a reserve slot stays with a replica whose leader has stopped using it.
	reserveTimeout = time.Second
)

type creditState struct {
	// isStarved means that the last credit computed was too small for normal operation.
	isStarved bool
	// isLimitedByWAL means that the last advertised credit was that small because of the queue of a slow disk.
	isLimitedByWAL bool
	// isNeeded means that the log's commits wait for this replica, if it is slow. A follower learns that from each
	// append. isReceiving is true while the core handles one.
	isNeeded, isReceiving bool
	// isUrgent is raft.FlagUrgent of the last append.
	isUrgent bool
	// advertised and useReserve belong to the last answer to the core.
	advertised     raft.LogSize
	useReserve     bool
	lastAnswerTime time.Duration
	checkTime      time.Duration
}

// updateBacklog charges the pool for the entries that the core holds.
func (r *Replica) updateBacklog() {
	last := r.core.LastIndex()
	r.account.SetBacklog(r.getClientSize(r.apply.checkpointIndex, last))
	r.account.SetUsed(credit.Committed, r.getClientSize(r.apply.checkpointIndex, r.core.CommitIndex()).Bytes)
	undurableBytes := r.getClientSize(r.core.DurableIndex(), last).Bytes
	r.account.SetUsed(credit.Undurable, undurableBytes)
	if !r.credit.isNeeded {
		undurableBytes = 0
	}
	r.account.SetUsed(credit.Awaited, undurableBytes)
}

func (r *Replica) updateAccount() {
	r.updateBacklog()
	var uncommittedBytes int64
	if r.isLeader() {
		uncommittedBytes = r.getClientSize(r.core.CommitIndex(), r.core.LastIndex()).Bytes
	}
	r.account.SetUsed(credit.Uncommitted, uncommittedBytes)
	r.chargeState()
}

func (r *Replica) isShortOfCredit(credit raft.LogSize) bool {
	normal := r.limits.ReplicaBacklog.Divide(8)
	return credit.Bytes < min(normal.Bytes, r.limits.MaxEntryBytes) ||
		credit.Entries < max(min(normal.Entries, 1024), 1)
}

func (r *Replica) computeFollowerCredit(useReserve bool) raft.LogSize {
	r.updateBacklog()
	if r.awaitsHistory() || r.isReturning() || r.lag.isSkipping {
		return raft.LogSize{}
	}
	reserve := credit.NoReserve
	// The reserve is for the entries before the leader's no-op. If the acknowledgement of the no-op still
	// advertised it, the leader would admit appends that this replica then refuses.
	if useReserve && !r.isOfCurrentTerm(r.core.LastIndex()) {
		reserve = credit.SharedReserve
		if r.getClientSize(r.apply.checkpointIndex, r.core.CommitIndex()).Entries == 0 {
			reserve = credit.SlotReserve
			if r.core.CommitIndex() >= r.core.LeaderCommitIndex() {
				reserve = credit.SuffixReserve
			}
		}
	}
	return r.account.FollowerCredit(r.getLocalHealth().IsDiskFull, reserve)
}

func (r *Replica) isOfCurrentTerm(index uint64) bool {
	term, _ := r.core.TermAt(index)
	return term == r.core.Term()
}

func (r *Replica) advertiseCredit(useReserve bool) raft.LogSize {
	available := r.computeFollowerCredit(useReserve)
	r.credit.isStarved = r.isShortOfCredit(available)
	available = r.account.LimitToWALRate(available, r.getPriority())
	r.credit.isLimitedByWAL = !r.credit.isStarved && r.isShortOfCredit(available)
	r.credit.advertised, r.credit.useReserve, r.credit.lastAnswerTime = available, useReserve, r.host.Now()
	return available
}

func (r *Replica) getPriority() credit.Priority {
	switch {
	case !r.credit.isNeeded:
		return credit.Optional
	case r.credit.isReceiving || r.lacksCommittedEntry():
		return credit.Proposed
	default:
		return credit.Needed
	}
}

// stepAppend passes a raft.MessageAppend to the core.
func (r *Replica) stepAppend(message *raft.Message) {
	r.credit.isNeeded = message.Flags.Has(raft.FlagUrgent) || message.Flags.Has(raft.FlagUseReserve)
	r.credit.isUrgent = message.Flags.Has(raft.FlagUrgent)
	r.credit.isReceiving = true
	r.core.Step(r.host.Now(), message)
	r.credit.isReceiving = false
	r.updateBacklog()
}

// checkCredit tells the leader when a starved follower has regained credit.
func (r *Replica) checkCredit(now time.Duration) {
	if !r.isAwaitingCredit(now) || now < r.credit.checkTime {
		return
	}
	r.credit.checkTime = now + creditCheckInterval
	credit := r.account.LimitToWALRate(r.computeFollowerCredit(r.credit.useReserve), r.getPriority())
	if credit.IsPositive() && (!r.isShortOfCredit(credit) || !credit.Divide(2).Fits(r.credit.advertised)) {
		r.core.ReportStatus()
	}
}

// isAwaitingCredit is true only shortly after the leader asked. Later the leader's own probes suffice.
func (r *Replica) isAwaitingCredit(now time.Duration) bool {
	return (r.credit.isStarved || r.credit.isLimitedByWAL) && !r.isLeader() &&
		now < r.credit.lastAnswerTime+reserveTimeout && r.recovery.request.TargetIndex == 0
}

func (r *Replica) scheduleCreditCheck(now time.Duration) {
	if r.isAwaitingCredit(now) {
		if r.credit.checkTime <= now {
			r.credit.checkTime = now + creditCheckInterval
		}
		r.scheduleTick(r.credit.checkTime)
	}
	if !r.account.HoldsReserve() {
		return
	}
	if !r.credit.useReserve || r.isOfCurrentTerm(r.core.CommitIndex()) ||
		r.isDue(now, r.credit.lastAnswerTime+reserveTimeout) {
		r.account.ReleaseReserve()
	}
}
