package credit

import (
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/raft"
)

// Resource names a byte budget of the node other than the backlog.
type Resource uint8

const (
	// Keys, Producers and Cursors are the memory of replicated state: live idempotency keys, producers with their
	// results, and cursors. A Room admits them.
	Keys Resource = iota
	Producers
	Cursors
	// Undurable is payload that waits for the WAL.
	Undurable
	// Uncommitted is payload that a leader has proposed and not yet committed.
	Uncommitted
	// Waiting is payload that waits for admission.
	Waiting
	// Applying is payload that apply tasks refer to, which the entry cache cannot evict.
	Applying
	// Committed is the part of the backlog that apply can free. It has no budget of its own.
	Committed
	// Awaited is the part of Undurable that belongs to Needed replicas. It has no budget of its own either.
	Awaited
	resourceCount

	stateResourceCount = Cursors + 1
)

// payloadThreshold divides a payload budget among the replicas.
const payloadThreshold budget.Threshold = 2

// The backlog slack falls from slackPercent of a replica's limit on, over slackRangePercent of it.
const slackPercent, slackRangePercent = 50, 25

// slowDiskCheckpointFactor spaces the checkpoints after SetWALRate. Each would write what apply has deferred, and an
// urgent snapshot waits for those in progress.
const slowDiskCheckpointFactor = 12

// counter fills a cache line, because all shards update it.
type counter struct {
	atomic.Int64
	_ [56]byte
}

// amountCounter is an raft.LogSize that is updated atomically in each unit.
type amountCounter struct {
	bytes, entries atomic.Int64
	_              [48]byte
}

func (c *amountCounter) load() raft.LogSize {
	return raft.LogSize{Bytes: c.bytes.Load(), Entries: c.entries.Load()}
}

func (c *amountCounter) add(delta raft.LogSize) {
	c.bytes.Add(delta.Bytes)
	c.entries.Add(delta.Entries)
}

func raiseTo(peak *atomic.Int64, value int64) {
	for current := peak.Load(); value > current && !peak.CompareAndSwap(current, value); {
		current = peak.Load()
	}
}

// Pool holds the budgets that all replicas of a node share. It is safe for concurrent use.
//
// The node's backlog limit has three levels. Ordinary entries stay below ordinaryLimit. The suffix of a new
// leader, which must be replicated before anything can commit, may go up to sharedReserveLimit. If many
// such suffixes fill that without any being complete, the holder of a reserve slot may use the rest.
type Pool struct {
	limits             Limits
	budgets            [resourceCount]int64
	ordinaryLimit      raft.LogSize
	sharedReserveLimit raft.LogSize
	pinLimit           raft.LogSize

	backlog   amountCounter
	pinned    amountCounter
	peak      amountCounter
	used      [resourceCount]counter
	freeSlots counter
	// accountCount is the number of accounts that are not closed.
	accountCount counter
	// excessPercent is the sum of Account.excessPercent.
	excessPercent counter
	// extraKeyBytes is the argument of SetExtraKeyBytes.
	extraKeyBytes counter
	// walRate is the argument of SetWALRate.
	walRate counter
	// These are the next results of TakeNeed, TakeUrgentRecovery, TakeSkippingBacklog and TakeQuorumDelay.
	isNeeded, hasUrgentRecovery, hasSkippingBacklog atomic.Bool
	quorumDelay                                     counter
}

// NewPool returns the pool of a node with the given limits.
func NewPool(limits Limits) *Pool {
	node := limits.NodeBacklog
	replica := limits.ReplicaBacklog
	reserve := node.Divide(8).Max(replica.Add(replica)).Min(node.Divide(2))
	// The slots never take the whole reserve, because a follower with unapplied entries may use only the shared
	// part. A suffix still fits in a slot: a leader's backlog is at most half of ordinaryLimit.
	slotSpace := reserve.Divide(2).Max(replica.Min(reserve.Subtract(reserve.Divide(4))))
	pool := &Pool{
		limits:             limits,
		ordinaryLimit:      node.Subtract(reserve),
		sharedReserveLimit: node.Subtract(slotSpace),
		pinLimit:           node.Divide(4),
		budgets: [resourceCount]int64{
			Undurable:   max(limits.UndurableBytes, 2*limits.MaxEntryBytes),
			Uncommitted: max(limits.UncommittedBytes, 2*limits.MaxEntryBytes),
			Waiting:     max(limits.UncommittedBytes/2, 2*limits.MaxEntryBytes),
			Applying:    limits.EntryCacheBytes / 2,
			Keys:        limits.KeyBytes,
			Producers:   limits.ProducerBytes,
			Cursors:     limits.CursorBytes,
		},
	}
	pool.freeSlots.Store(max(1, min(slotSpace.Bytes/max(replica.Bytes, 1), slotSpace.Entries/max(replica.Entries, 1))))
	return pool
}

// Limits returns the node's limits, which the caller must not change.
func (p *Pool) Limits() *Limits { return &p.limits }

// Backlog returns the sum of all replicas' backlogs.
func (p *Pool) Backlog() raft.LogSize { return p.backlog.load() }

// BacklogPercent returns Backlog as a percentage of the node's limit.
func (p *Pool) BacklogPercent() int { return p.Backlog().PercentOf(p.limits.NodeBacklog) }

// OrdinaryPercent returns Backlog as a percentage of what entries may take without the reserve.
func (p *Pool) OrdinaryPercent() int { return p.Backlog().PercentOf(p.ordinaryLimit) }

// ComputeBacklogSlack returns 1 while no replica holds over half of its backlog limit, and falls to 0 as one reaches
// three quarters. The excesses of several replicas add up.
func (p *Pool) ComputeBacklogSlack() float64 {
	return max(1-float64(p.excessPercent.Load())/slackRangePercent, 0)
}

// PeakReplicaBacklog returns the highest backlog that any replica has reached, in each unit.
func (p *Pool) PeakReplicaBacklog() raft.LogSize { return p.peak.load() }

// UsedBytes returns the sum of all replicas' use of resource.
func (p *Pool) UsedBytes(resource Resource) int64 { return p.used[resource].Load() }

// CheckpointInterval returns how long applied entries may wait for a checkpoint. It shrinks as the pool
// fills, so that entries that are already applied do not make the node look slow.
func (p *Pool) CheckpointInterval() time.Duration {
	switch percent := p.BacklogPercent(); {
	case percent >= 32:
		return p.limits.CheckpointInterval / 10
	case percent >= 24:
		return p.limits.CheckpointInterval / 4
	case p.walRate.Load() > 0:
		return p.limits.CheckpointInterval * slowDiskCheckpointFactor
	}
	return p.limits.CheckpointInterval
}

func (p *Pool) tryAcquireSlot() bool {
	for free := p.freeSlots.Load(); free > 0; free = p.freeSlots.Load() {
		if p.freeSlots.CompareAndSwap(free, free-1) {
			return true
		}
	}
	return false
}
