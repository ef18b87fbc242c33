package credit

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/raft"
)

// Priority is the claim of a follower on a slow disk.
type Priority uint8

const (
	// Optional is a follower without which its log commits.
	Optional Priority = iota
	// Needed is a follower that its log's commits wait for.
	Needed
	// Proposed is for the entries that a Needed follower receives. Its leader has proposed them on the strength of an
	// earlier advertisement, so refusing them would turn busy into timeouts. It is also for the committed entries that such
	// a follower lacks, without which its log admits no append.
	Proposed
)

// queueDurations is the time that the WAL may need for its queue when a follower of each Priority loses its credit. A
// client sends until half of its 2 s have passed, and the commit must fit in the other half.
var queueDurations = [...]time.Duration{
	Optional: 400 * time.Millisecond, Needed: 700 * time.Millisecond, Proposed: 1400 * time.Millisecond,
}

// walThreshold divides that queue among the replicas.
const walThreshold budget.Threshold = 4

// A replica's part of the Awaited bytes counts as larger by 1/baseShareDivisor of the limit, so that it can grow from nothing.
const baseShareDivisor = 32

// defaultEntryBytes stands for the mean size of an entry on a replica without a backlog.
const defaultEntryBytes = 1 << 10

// SetWALRate is for a disk that has less bandwidth than its node's replicas need. It limits their credit to what the
// WAL writes in a short time at bytesPerSecond, and spaces their checkpoints. 0 ends that.
func (p *Pool) SetWALRate(bytesPerSecond int64) { p.walRate.Store(bytesPerSecond) }

// HasWALRate reports whether the last argument of SetWALRate was positive.
func (p *Pool) HasWALRate() bool { return p.walRate.Load() > 0 }

// HasLongWALQueue reports whether the queue of a slow disk has used half of the credit of Optional followers.
func (p *Pool) HasLongWALQueue() bool {
	rate := p.walRate.Load()
	return rate > 0 && p.UsedBytes(Undurable) > computeQueueBytes(rate, Optional)/2
}

func computeQueueBytes(walRate int64, priority Priority) int64 {
	return int64(float64(walRate) * queueDurations[priority].Seconds())
}

// ReportQuorumDelay records that a leader's commits wait for a degraded disk whose fsyncs take delay.
func (p *Pool) ReportQuorumDelay(delay time.Duration) { raiseTo(&p.quorumDelay.Int64, int64(delay)) }

// TakeQuorumDelay returns the highest argument of ReportQuorumDelay since the last call.
func (p *Pool) TakeQuorumDelay() time.Duration { return time.Duration(p.quorumDelay.Swap(0)) }

// TakeNeed reports whether a Needed follower on a slow disk has asked for its credit since the last call.
func (p *Pool) TakeNeed() bool { return p.isNeeded.Swap(false) }

// ReportUrgentRecovery records that a log has no quorum before a replica of this node has installed a snapshot.
func (p *Pool) ReportUrgentRecovery() { p.hasUrgentRecovery.Store(true) }

// TakeUrgentRecovery reports whether ReportUrgentRecovery was called since the last call.
func (p *Pool) TakeUrgentRecovery() bool { return p.hasUrgentRecovery.Swap(false) }

// ReportSkippingBacklog records that a follower which takes no entries has a backlog, which would delay its tail.
func (p *Pool) ReportSkippingBacklog() { p.hasSkippingBacklog.Store(true) }

// TakeSkippingBacklog reports whether ReportSkippingBacklog was called since the last call.
func (p *Pool) TakeSkippingBacklog() bool { return p.hasSkippingBacklog.Swap(false) }

// LimitToWALRate lowers a result of FollowerCredit according to Pool.SetWALRate. Any entry fits while the queue has
// room, however slow the disk is, so most of the limit is expressed in entries.
func (a *Account) LimitToWALRate(credit raft.LogSize, priority Priority) raft.LogSize {
	rate := a.pool.walRate.Load()
	if rate <= 0 || a.isExempt {
		return credit
	}
	if priority != Optional {
		a.pool.isNeeded.Store(true)
	}
	queueBytes := computeQueueBytes(rate, priority)
	if priority == Optional && a.deltaBuffer.getUsedBytes(a.pool, Awaited) > 0 {
		// Commits wait behind this queue, and for the running group commit too.
		queueBytes /= 2
	}
	freeBytes := queueBytes - a.deltaBuffer.getUsedBytes(a.pool, Undurable)
	sizeBytes := min(freeBytes, walThreshold.ComputeLimit(freeBytes)-a.used[Undurable])
	if priority == Needed && sizeBytes > 0 {
		// All leaders use an advertisement at once, so each gets about its present part of the Awaited bytes.
		baseBytes := queueBytes/baseShareDivisor + 1
		awaitedBytes := max(a.deltaBuffer.getUsedBytes(a.pool, Awaited), a.used[Undurable])
		share := float64(a.used[Undurable]+baseBytes) / float64(awaitedBytes+baseBytes)
		sizeBytes = min(sizeBytes, int64(share*float64(freeBytes))+1)
	}
	if sizeBytes <= 0 {
		return raft.LogSize{}
	}
	entryBytes := int64(defaultEntryBytes)
	if a.backlog.Entries > 0 {
		entryBytes = max(a.backlog.Bytes/a.backlog.Entries, 1)
	}
	return credit.Min(raft.LogSize{Bytes: max(sizeBytes, a.pool.limits.MaxEntryBytes), Entries: 1 + sizeBytes/entryBytes})
}
