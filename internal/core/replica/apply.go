package replica

import (
	"cmp"
	"math"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/raft"
)

const (
	// applyDelay is how long committed entries wait to share a task. Nothing that a client sees waits for it.
	applyDelay = 200 * time.Millisecond
	// applyGrid aligns the due times of all replicas, whose tasks then share a wake-up of the shard and of a worker.
	applyGrid = 5 * time.Millisecond
	// starvedCheckpointInterval replaces the pool's interval while the replica is short of credit.
	starvedCheckpointInterval = 250 * time.Millisecond
	// pauseDelay lets a follower regain credit that it lost for a moment, such as during a few slow fsyncs.
	pauseDelay = 2 * time.Second
	// checkpointDivisor is the fraction of its limit at which a replica is checkpointed.
	checkpointDivisor = 4
	// keptTaskCapacity is the largest task slice that is reused.
	keptTaskCapacity = 256
)

var (
	// applyBatch is the amount that is submitted without waiting for applyDelay.
	applyBatch   = raft.LogSize{Bytes: 256 << 10, Entries: 1024}
	maxApplyTask = raft.LogSize{Bytes: 1 << 20, Entries: 4096}
)

type applyState struct {
	appliedIndex, appliedOffset uint64
	checkpointIndex             uint64
	compactedIndex              uint64
	// trimIndex is that of the last sequenced trim until its EventTrimDurable, and otherwise 0.
	trimIndex uint64

	task []checkpoint.CommittedEntry
	// taskBytes is the payload that task refers to. Evicting it frees no memory, so the part that the core has
	// dropped still counts against the entry cache.
	taskBytes, evictedTaskBytes int64
	isApplying                  bool
	// submitTime is when the entries that wait for a task are due, if isWaiting.
	submitTime time.Duration
	isWaiting  bool
	// behindTime is when the current task was submitted or, if it follows tasks that left entries over, the first of
	// those.
	behindTime    time.Duration
	isTaskPartial bool

	// dirtyTime is when appliedIndex passed checkpointIndex.
	dirtyTime             time.Duration
	isCheckpointRequested bool
	// pauseTime is when a leader stops pinning for the followers that are out of credit, or zero.
	pauseTime time.Duration
	// checkpointJitter shortens the interval by up to a half, so that logs that start together drift apart.
	checkpointJitter uint8
}

func (r *Replica) submitApplyTask(now time.Duration) {
	a := &r.apply
	// A checkpoint must not cover entries that the WAL may yet lose, so apply follows the local disk.
	lastIndex := min(r.sequencedIndex, r.core.DurableIndex())
	if a.appliedIndex < a.trimIndex && a.trimIndex <= lastIndex && !r.recovery.isInstalling {
		a.trimIndex = 0
		r.host.Notify(EventTrimDurable)
	}
	if lastIndex <= a.appliedIndex || a.isApplying || r.recovery.isInstalling {
		return
	}
	if !a.isWaiting {
		a.isWaiting, a.submitTime = true, (now + applyDelay).Truncate(applyGrid)
	}
	batch := applyBatch.Min(r.limits.ReplicaBacklog.Divide(16))
	if !r.credit.isStarved && r.getClientSize(a.appliedIndex, lastIndex).Fits(batch) && !r.isDue(now, a.submitTime) {
		return
	}
	// A task that waits for a slow worker keeps its payloads out of the cache's reach. Past their budget,
	// the worker reads them from the WAL.
	payloadBudget := r.account.AvailableBytes(credit.Applying)
	limit := maxApplyTask.Min(r.limits.ReplicaBacklog.Divide(checkpointDivisor))
	var size raft.LogSize
	var payloadBytes int64
	for position := range int(lastIndex - a.appliedIndex) {
		entry := r.getUnappliedEntry(position)
		size = size.Add(raft.LogSize{Bytes: int64(entry.Size), Entries: 1})
		if position > 0 && !size.Fits(limit) {
			break
		}
		if entry.Kind == raft.EntryClient && payloadBytes+int64(len(entry.Data)) > payloadBudget {
			entry.Data = nil
		}
		payloadBytes += int64(len(entry.Data))
		a.task = append(a.task, entry)
	}
	taskEnd := a.appliedIndex + uint64(len(a.task))
	if !a.isTaskPartial {
		a.behindTime = now
	}
	a.isTaskPartial = taskEnd < lastIndex
	// Entries that did not fit keep the due time that has been set.
	a.isApplying = true
	a.isWaiting = taskEnd < lastIndex
	a.taskBytes = payloadBytes
	r.account.SetUsed(credit.Applying, payloadBytes)
	r.host.Apply(checkpoint.ApplyTask{Entries: a.task, Configuration: r.core.ConfigurationAt(taskEnd)})
}

// OnApplied answers Host.Apply. index is that of the task's last entry.
func (r *Replica) OnApplied(index uint64) {
	a := &r.apply
	a.isApplying = false
	a.taskBytes = 0
	a.evictedTaskBytes = 0
	clear(a.task)
	a.task = a.task[:0]
	if cap(a.task) > keptTaskCapacity {
		a.task = nil
	}
	r.account.SetUsed(credit.Applying, 0)
	r.advanceApplied(index)

	r.core.EvictPayloads(r.computeEvictionIndex(), math.MaxInt64)
}

// computeEvictionIndex returns the index up to which no follower is expected to need the applied payloads.
//
// A follower that is unreachable, out of credit or in recovery needs them when that ends. Reading them
// back would cost a pass over the WAL, so they stay while the cache has spare room.
func (r *Replica) computeEvictionIndex() uint64 {
	index := r.apply.appliedIndex
	if !r.isLeader() {
		return index
	}
	for _, follower := range r.getFollowers() {
		isReceiving := follower.Reachable && follower.State == raft.FollowerReplicating && hasCredit(&follower)
		if isReceiving ||
			(r.cache.IsBelowRetainLimit() && (follower.Reachable || follower.Match+1 >= r.core.FirstIndex())) {
			index = min(index, follower.Match)
		}
	}
	return index
}

// evictPayloads drops about byteCount bytes of payloads up to index and returns the memory that this frees.
func (r *Replica) evictPayloads(index uint64, byteCount int64) int64 {
	a := &r.apply
	heldBytes := a.taskBytes - a.evictedTaskBytes
	droppedBytes := r.core.EvictPayloads(index, byteCount+heldBytes)
	a.evictedTaskBytes += min(droppedBytes, heldBytes)
	return max(droppedBytes-heldBytes, 0)
}

// advanceApplied raises the applied index to index, which is at most the sequenced index.
func (r *Replica) advanceApplied(index uint64) {
	a := &r.apply
	if a.appliedIndex == a.checkpointIndex {
		a.dirtyTime = r.host.Now()
	}
	for ; a.appliedIndex < index; a.appliedIndex++ {
		a.appliedOffset = r.decisions.pop().nextOffset
	}
}

// maybeRequestCheckpoint trades fsyncs against credit: a checkpoint is what returns it.
func (r *Replica) maybeRequestCheckpoint(now time.Duration) {
	a := &r.apply
	if a.appliedIndex == a.checkpointIndex || a.isCheckpointRequested || r.recovery.isInstalling {
		return
	}
	interval := r.pool.CheckpointInterval()
	if r.mayImport() {
		// The pool is full of unapplied entries, which no checkpoint frees.
		interval = max(interval, r.limits.CheckpointInterval)
	}
	interval -= interval / 512 * time.Duration(a.checkpointJitter)
	if r.credit.isStarved || r.recovery.request.TargetIndex > 0 {
		interval = min(interval, starvedCheckpointInterval)
	}
	dirty := r.getClientSize(a.checkpointIndex, a.appliedIndex)
	hasPriority := r.lag.isSkipping || dirty.PercentOf(r.limits.ReplicaBacklog) >= 100/checkpointDivisor
	if hasPriority || r.isDue(now, a.dirtyTime+interval) {
		a.isCheckpointRequested = true
		r.host.RequestCheckpoint(hasPriority)
	}
}

// OnCheckpoint reports a durable checkpoint, whether or not the replica requested it.
func (r *Replica) OnCheckpoint(index uint64) {
	r.apply.isCheckpointRequested = false
	r.advanceCheckpoint(index)
}

func (r *Replica) advanceCheckpoint(index uint64) {
	if index <= r.apply.checkpointIndex {
		return
	}
	r.apply.checkpointIndex, r.apply.dirtyTime = index, r.host.Now()
	r.credit.isStarved = false
	r.updateBacklog()
	r.core.ReportStatus()
	r.decisions.shrink()
	r.proposals.pending.shrink()
	r.admission.waiting.shrink()
	r.reads.pending.shrink()
}

// compactLog drops checkpointed entries, less those that a leader pins for its followers within the
// node's budget.
func (r *Replica) compactLog() {
	a := &r.apply
	if a.compactedIndex >= a.checkpointIndex || r.recovery.isInstalling {
		return
	}
	if r.isLeader() {
		r.core.SetMaxPin(r.computePinLimit())
	}
	if index := r.core.Compact(a.checkpointIndex); index > a.compactedIndex {
		a.compactedIndex = index
		r.host.ReleaseEntries(index)
		// The core may have paused a follower, which it tells at its next flush.
		r.needsCoreFlush = r.needsCoreFlush || r.isLeader()
	}
	r.account.SetPinned(r.getClientSize(a.compactedIndex, a.checkpointIndex))
}

// computePinLimit returns zero once the only followers behind the checkpoint have been out of credit, or waiting for
// WAL reads, for pauseDelay. Compaction then pauses them. Their snapshots free their nodes' pools, and read only their
// own log's bytes. Pinning would leave thousands of replicas behind for good, each by too little to be paused for its
// lag.
func (r *Replica) computePinLimit() raft.LogSize {
	a := &r.apply
	isWaiting := false
	for _, follower := range r.getFollowers() {
		if follower.Match >= a.checkpointIndex || !follower.Reachable || follower.State == raft.FollowerPaused {
			continue
		}
		if follower.State == raft.FollowerRecovering || follower.Required ||
			(hasCredit(&follower) && !r.needsLoad(&follower)) {
			a.pauseTime = 0
			return r.account.PinLimit()
		}
		isWaiting = true
	}
	if now := r.host.Now(); isWaiting {
		a.pauseTime = cmp.Or(a.pauseTime, now+pauseDelay)
		if !r.isDue(now, a.pauseTime) {
			return r.account.PinLimit()
		}
	}
	a.pauseTime = 0
	return raft.LogSize{}
}

// hasCredit reports whether follower can accept all the entries that the leader has.
func hasCredit(follower *raft.FollowerStatus) bool { return follower.Credit.Covers(raft.LogSize{}) }
