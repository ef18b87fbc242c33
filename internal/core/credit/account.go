package credit

import (
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/raft"
)

// maxGuarantee is the part of an advertised credit that a follower honours although the pool has filled
// since. A leader proposes on the strength of the advertisement, so withdrawing all of it would turn what
// should be busy errors into timeouts.
var maxGuarantee = raft.LogSize{Bytes: 64 << 10, Entries: 64}

// The last 1/headroomDivisor of the pool is divided by headroomThreshold.
const (
	headroomDivisor                    = 8
	headroomThreshold budget.Threshold = 1.0 / 128
)

// Reserve says how much of the node's reserve a follower may use.
type Reserve uint8

const (
	// NoReserve is for ordinary entries.
	NoReserve Reserve = iota
	// SharedReserve is for the entries that precede a new leader's no-op.
	SharedReserve
	// SlotReserve also lets the follower take a reserve slot. It is for a follower whose own apply has
	// nothing left to free, so that logs with stalled apply cannot use up the last room.
	SlotReserve
	// SuffixReserve also lifts the replica's limit. It is for a follower that has checkpointed all that its leader has
	// committed, so that it comes to hold no more than the leader does. That exceeds its limit only if the leader
	// accepted the entries under a higher one, and nothing can commit without them.
	SuffixReserve
)

// Account is one replica's share of a Pool. It is not safe for concurrent use.
type Account struct {
	pool        *Pool
	deltaBuffer *DeltaBuffer
	// isExempt lifts the node's limits and leaves only the replica's own.
	isExempt  bool
	hasSlot   bool
	backlog   raft.LogSize
	pinned    raft.LogSize
	guarantee raft.LogSize
	used      [resourceCount]int64
	// excessPercent is the part of the replica's backlog limit that backlog takes beyond slackPercent.
	excessPercent int64
}

// NewAccount returns an empty account. An exempt account is never refused for the node's sake, not even on
// a full disk: the catalog needs that to commit the deletes that free space.
func (p *Pool) NewAccount(isExempt bool) Account {
	p.accountCount.Add(1)
	return Account{pool: p, isExempt: isExempt}
}

// SetDeltaBuffer makes the account's changes reach the pool through deltaBuffer, which may be nil.
func (a *Account) SetDeltaBuffer(deltaBuffer *DeltaBuffer) { a.deltaBuffer = deltaBuffer }

// Close returns everything that the account holds.
func (a *Account) Close() {
	a.pool.accountCount.Add(-1)
	a.SetBacklog(raft.LogSize{})
	a.SetPinned(raft.LogSize{})
	for resource := range resourceCount {
		a.SetUsed(resource, 0)
	}
	a.ReleaseReserve()
}

// IsExempt returns the argument of NewAccount.
func (a *Account) IsExempt() bool { return a.isExempt }

// Backlog returns the value of the last SetBacklog.
func (a *Account) Backlog() raft.LogSize { return a.backlog }

// SetBacklog records the client entries beyond the replica's durably applied index.
func (a *Account) SetBacklog(backlog raft.LogSize) {
	if backlog == a.backlog {
		return
	}
	delta := backlog.Subtract(a.backlog)
	a.backlog = backlog
	a.guarantee = a.guarantee.Subtract(delta.Max(raft.LogSize{})).Max(raft.LogSize{})
	a.deltaBuffer.addBacklog(a.pool, delta)
	a.updateExcess()
	raiseTo(&a.pool.peak.bytes, backlog.Bytes)
	raiseTo(&a.pool.peak.entries, backlog.Entries)
}

func (a *Account) updateExcess() {
	var percent int64
	if limit := a.pool.limits.ReplicaBacklog; !a.backlog.Fits(limit.Divide(100 / slackPercent)) {
		percent = max(int64(a.backlog.PercentOf(limit))-slackPercent, 0)
	}
	if percent != a.excessPercent {
		a.pool.excessPercent.Add(percent - a.excessPercent)
		a.excessPercent = percent
	}
}

// SetPinned records the checkpointed entries that a leader keeps in the WAL for its followers.
func (a *Account) SetPinned(pinned raft.LogSize) {
	if pinned != a.pinned {
		a.pool.pinned.add(pinned.Subtract(a.pinned))
		a.pinned = pinned
	}
}

// PinLimit returns how much the replica may pin now.
func (a *Account) PinLimit() raft.LogSize {
	free := a.pool.pinLimit.Subtract(a.pool.pinned.load()).Max(raft.LogSize{})
	return free.Min(a.pool.limits.ReplicaBacklog.Divide(2))
}

// Used returns the value of the last SetUsed.
func (a *Account) Used(resource Resource) int64 { return a.used[resource] }

// SetUsed records the replica's use of resource.
func (a *Account) SetUsed(resource Resource, bytes int64) {
	if delta := bytes - a.used[resource]; delta != 0 {
		a.deltaBuffer.addUsed(a.pool, resource, delta)
		a.used[resource] = bytes
	}
}

// AvailableBytes returns how much more of resource the replica may use. It can be negative.
func (a *Account) AvailableBytes(resource Resource) int64 {
	if a.isExempt {
		return a.pool.budgets[resource] - a.used[resource]
	}
	free := a.pool.budgets[resource] - a.deltaBuffer.getUsedBytes(a.pool, resource)
	if resource != Undurable {
		return min(free, payloadThreshold.ComputeLimit(free)-a.used[resource])
	}
	// The leaders of all nodes fill this budget, so no node's admission keeps a part of it for quiet logs. Neither does
	// payloadThreshold, if many logs hold one large entry each.
	ordinaryFree := free - a.pool.budgets[resource]/headroomDivisor
	ordinaryBytes := min(ordinaryFree, payloadThreshold.ComputeLimit(ordinaryFree)-a.used[resource])
	return max(ordinaryBytes, headroomThreshold.ComputeLimit(free)-a.used[resource])
}

// getThreshold returns the backlog up to which a leader may propose. That is what is free in the pool, except for a
// headroom, which is given out in small parts. Checkpoints free the pool in bursts and other leaders fill it, so
// without the headroom it is often full to the last entry, and then refuses even logs that have no backlog.
func (a *Account) getThreshold() raft.LogSize {
	free := a.getFree(a.pool.ordinaryLimit)
	return free.Subtract(a.pool.ordinaryLimit.Divide(headroomDivisor)).Max(raft.LogSize{
		Bytes: headroomThreshold.ComputeLimit(free.Bytes), Entries: headroomThreshold.ComputeLimit(free.Entries),
	})
}

// LeaderCredit returns how much the replica may propose.
func (a *Account) LeaderCredit() raft.LogSize {
	if a.isExempt {
		return a.limitCredit(a.pool.limits.ReplicaBacklog, NoReserve)
	}
	return a.limitCredit(a.getThreshold().Subtract(a.backlog), NoReserve)
}

// FollowerCredit returns how much the replica may accept from its leader. The threshold is twice a leader's,
// so that when all nodes are equally slow it is the leader that refuses, before it proposes. After SlotReserve,
// the caller calls ReleaseReserve once the leader has committed in its term.
func (a *Account) FollowerCredit(isDiskFull bool, reserve Reserve) raft.LogSize {
	if a.isExempt {
		return a.limitCredit(a.pool.limits.NodeBacklog.Max(a.pool.limits.ReplicaBacklog), reserve)
	}
	var credit raft.LogSize
	switch {
	case isDiskFull:
	case reserve != NoReserve:
		credit = a.getFree(a.pool.sharedReserveLimit)
	default:
		threshold := a.getThreshold()
		credit = threshold.Add(threshold).Subtract(a.backlog).Min(a.getFree(a.pool.ordinaryLimit))
		a.guarantee = a.guarantee.Max(credit.Min(maxGuarantee))
		credit = credit.Max(a.guarantee.Min(a.getFree(a.pool.sharedReserveLimit)))
	}
	if reserve >= SlotReserve && !a.hasSlot &&
		!(raft.LogSize{Bytes: a.pool.limits.MaxEntryBytes, Entries: 1}).Fits(credit) {
		a.hasSlot = a.pool.tryAcquireSlot()
	}
	if reserve != NoReserve && a.hasSlot {
		credit = a.getFree(a.pool.limits.NodeBacklog)
		// After a restart with a lower limit, uncommitted entries alone can fill the pool. Only a commit frees it then.
		if reserve == SuffixReserve && a.deltaBuffer.getUsedBytes(a.pool, Committed) == 0 {
			credit = a.pool.limits.NodeBacklog
		}
	}
	return a.limitCredit(credit, reserve)
}

// HoldsReserve reports whether the replica holds one of the node's few reserve slots.
func (a *Account) HoldsReserve() bool { return a.hasSlot }

// ReleaseReserve lets another replica have the reserve slot, if this one holds it.
func (a *Account) ReleaseReserve() {
	if a.hasSlot {
		a.hasSlot = false
		a.pool.freeSlots.Add(1)
	}
}

func (a *Account) getFree(limit raft.LogSize) raft.LogSize {
	return limit.Subtract(a.deltaBuffer.getBacklog(a.pool)).Max(raft.LogSize{})
}

// limitCredit applies the limits that also bind an exempt account.
func (a *Account) limitCredit(credit raft.LogSize, reserve Reserve) raft.LogSize {
	if reserve != SuffixReserve {
		credit = credit.Min(a.pool.limits.ReplicaBacklog.Subtract(a.backlog))
	}
	credit.Bytes = min(credit.Bytes, a.AvailableBytes(Undurable))
	return credit.Max(raft.LogSize{})
}
