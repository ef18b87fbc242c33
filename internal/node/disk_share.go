package node

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

const (
	// signalTimeout is how long an observation of the replicas stays in force.
	signalTimeout = time.Second
	// urgentQueueDivisor shortens the WAL's queue during urgent recoveries, each of which waits for it several times.
	urgentQueueDivisor = 3
	// On a disk that is no slower than its peers, apply may fall behind by 1/burstDeferralDivisor of a backlog limit. That
	// covers what a log's nodes admit before they know their capacity, which the WAL alone commits twice as fast.
	burstDeferralDivisor = 4
)

// diskShare belongs to the goroutine of resizeBudgets.
type diskShare struct {
	// lacksBandwidth means that the disk has been saturated since the node became degraded.
	lacksBandwidth bool
	// The results of credit.Pool.TakeNeed, HasLongWALQueue, TakeUrgentRecovery and TakeSkippingBacklog count as true until
	// these times.
	needEndTime, queueEndTime, urgencyEndTime, skippingEndTime time.Duration
	// quorumDelay is the highest result of credit.Pool.TakeQuorumDelay, until quorumDelayEndTime.
	quorumDelay, quorumDelayEndTime time.Duration
}

// findSyncLatency returns admission.Pressure.SyncLatency. The whole delay of a degraded disk counts while a quorum needs
// it, because that disk bounds its own queue through credit. Fewer admissions here would not shorten it.
func (n *Node) findSyncLatency() time.Duration {
	state := &n.diskShare
	if delay := n.pool.TakeQuorumDelay(); delay >= state.quorumDelay || n.now() >= state.quorumDelayEndTime {
		state.quorumDelay = delay
		state.quorumDelayEndTime = n.now() + signalTimeout
	}
	return max(n.health.Load().FindSyncLatency(), state.quorumDelay)
}

// shareDisk gives a saturated disk to the WAL while apply can wait. On a degraded one it also bounds the WAL's queue, and
// puts the replicas that quorums need first. Among equally slow disks, the leaders' admission bounds the queues.
func (n *Node) shareDisk(bufferLimitBytes int64) {
	state := &n.diskShare
	state.lacksBandwidth = n.getHealth(n.config.NodeID).State == health.Degraded && n.disk.IsSaturated()
	// The slack ends well before the write buffer itself raises the share of apply.
	maxDeferredBytes := bufferLimitBytes / 2
	var walRate int64
	if state.lacksBandwidth {
		walRate = int64(n.disk.WALRate())
	} else {
		maxDeferredBytes = min(maxDeferredBytes, n.pool.Limits().ReplicaBacklog.Bytes/burstDeferralDivisor)
	}
	bufferSlack := 2 - 2*float64(n.engine.BufferedBytes())/float64(max(maxDeferredBytes, 1))
	slack := max(min(bufferSlack, n.pool.ComputeBacklogSlack()), 0)

	now := n.now()
	if n.pool.TakeNeed() {
		state.needEndTime = now + signalTimeout
	}
	if n.pool.HasLongWALQueue() {
		state.queueEndTime = now + signalTimeout
	}
	if n.pool.TakeUrgentRecovery() {
		state.urgencyEndTime = now + signalTimeout
	}
	isRecovering := state.lacksBandwidth && now < state.urgencyEndTime
	if isRecovering {
		walRate /= urgentQueueDivisor
	}
	n.pool.SetWALRate(walRate)
	if n.pool.TakeSkippingBacklog() {
		state.skippingEndTime = now + signalTimeout
	}
	// The deferred writes of a follower that takes no entries would delay its tail.
	if now < state.skippingEndTime && now >= state.needEndTime {
		slack = 0
	}
	// Without slack the WAL cannot keep every replica current, and a snapshot does so with half of the bandwidth.
	includesOthers := now < state.queueEndTime && (slack > 0 || now < state.needEndTime)
	n.disk.SetYield(iosched.Yield{
		ApplySlack: slack, IncludesOthers: includesOthers, IsDegraded: state.lacksBandwidth,
		IsNeeded: isRecovering || (now < state.needEndTime && slack > 0),
	})
}
