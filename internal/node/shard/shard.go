package shard

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/outcomes"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// shard drives a subset of the node's replicas. Only inbox and cache are for use outside the event loop.
type shard struct {
	set   *Set
	inbox *inbox
	cache *entrycache.Cache

	// inputs is the work of the running iteration, and empty between iterations.
	inputs    *inputs
	isStopped bool
	replicas  map[ids.LogID]*HostedReplica
	// unstartedLogs have a recovered replica that may yet start. Candidates behind the position wait for it.
	unstartedLogs map[ids.LogID]raft.Position
	// dirty lists the replicas that had an input in this iteration.
	dirty       []*HostedReplica
	dispatched  []dispatchedInput
	timers      timerQueue
	peerEvents  peerEvents
	scratch     raft.Scratch
	deltaBuffer credit.DeltaBuffer

	cursorFence cursorFence

	// now, wallClock, health and output are those of the running iteration.
	now       time.Duration
	wallClock int64
	health    healthCache
	*output

	// batch collects the writes that have the number batchSequence.
	batch         *wal.Batch
	batchSequence uint64
	// durableSequence is the number of the last batch that is known to be durable.
	durableSequence uint64
	// batchReplicaCount is the number of replicas that wait for batch.
	batchReplicaCount int
	// isBatchAwaited means that batch has more than entries that came with raft.FlagDeferrable.
	isBatchAwaited bool
	// writtenEntryCount counts the entries that the running iteration has added to batch.
	writtenEntryCount int
	// pendingWrites lists the replicas that wait for a batch, in sequence order.
	pendingWrites []pendingWrite
	// heldLeaders have a durable write that waits for the next cycle.
	heldLeaders  []*HostedReplica
	latencies    *latencyWindow
	acknowledged outcomes.RateMeter
	// unreleased lists the completed appends of this iteration, which still hold their reservations.
	unreleased []admission.Completion
}

type pendingWrite struct {
	hosted     *HostedReplica
	sequence   uint64
	isOfLeader bool
}

func newShard(set *Set, cacheBytes int64) *shard {
	return &shard{
		set:           set,
		inbox:         newInbox(set.loop, int(min(budget.Inbox.ComputeBytes(set.config.MemoryLimit)/maxInboxCount, maxInboxBytes))),
		inputs:        &inputs{},
		cache:         entrycache.New(cacheBytes),
		replicas:      make(map[ids.LogID]*HostedReplica),
		unstartedLogs: make(map[ids.LogID]raft.Position),
		peerEvents:    peerEvents{peers: make(map[ids.NodeID]*peerReplicas)},
		health:        healthCache{reports: make(map[ids.NodeID]*health.Report)},
		batch:         wal.NewBatch(),
		batchSequence: 1,
		latencies:     newLatencyWindow(),
	}
}

// processInputs takes the whole inbox and runs the timers that are due. The caller then flushes out and calls
// submitWrites. The last inputs of a closed inbox stop the shard.
func (s *shard) processInputs(out *output) {
	if s.isStopped {
		return
	}
	loop := s.set.loop
	s.now = loop.now
	s.wallClock = loop.wallClock
	s.health.setTable(loop.health)
	s.output = out
	s.inputs, s.isStopped = s.inbox.swap(s.inputs)
	batch := s.inputs
	s.runTasks(batch)
	if batch.durableSequence != 0 {
		s.dispatchDurableWrites(batch.durableSequence)
	}
	s.dispatchInputs(batch)
	if loop.cycle.phase != betweenCycles {
		s.dispatchHeldLeaders()
	}
	s.dispatchTimers()
	s.dispatchPeerEvents(batch.peerEvents)
	s.runDirtyReplicas()
	s.deltaBuffer.Publish(s.set.services.Pool)
	if len(s.unreleased) > 0 {
		s.set.services.Admission.Release(s.now, s.wallClock, s.unreleased...)
		s.unreleased = s.unreleased[:0]
	}
	batch.reset()
	if s.isStopped {
		for _, hosted := range s.replicas {
			s.stopReplica(hosted)
		}
	}
}

// trackWrite notes that hosted has added a record to the open batch, and returns the batch's sequence number.
func (s *shard) trackWrite(hosted *HostedReplica) uint64 {
	s.isBatchAwaited = s.isBatchAwaited || !hosted.inputs.isDeferrable
	if hosted.lastWriteSequence != s.batchSequence {
		hosted.lastWriteSequence = s.batchSequence
		s.batchReplicaCount++
		isOfLeader := hosted.replica != nil && hosted.replica.Core().Role() == raft.RoleLeader
		s.pendingWrites = append(s.pendingWrites, pendingWrite{hosted, s.batchSequence, isOfLeader})
	}
	return s.batchSequence
}

func (s *shard) submitWrites() {
	if s.batch.IsEmpty() {
		return
	}
	sequence := s.batchSequence
	replicaCount := s.batchReplicaCount
	s.set.services.WAL.Submit(s.batch, func(err error) {
		// After an error the WAL fails every batch, and reports the cause through its OnFatal hook.
		if err == nil {
			s.inbox.setDurableSequence(sequence, replicaCount)
			s.set.hasDurableWrites.Store(true)
		}
	})
	s.batch = wal.NewBatch()
	s.batchSequence = sequence + 1
	s.batchReplicaCount = 0
	s.isBatchAwaited = false
}

// isWriting reports whether a submitted batch is not yet known to be durable.
func (s *shard) isWriting() bool { return s.durableSequence+1 < s.batchSequence }

// call runs task on the shard and waits for it. It returns ErrClosed if the shard has stopped.
func (s *shard) call(task func()) error {
	done := make(chan struct{})
	if !s.inbox.addTask(func() { task(); close(done) }) {
		return ErrClosed
	}
	<-done
	return nil
}

// callReplica runs task on the shard of log and returns its error, or *NotLeaderError without a running replica.
func (set *Set) callReplica(log ids.LogID, task func(hosted *HostedReplica) error) error {
	s := set.findShard(log)
	var taskErr error = &NotLeaderError{}
	if err := s.call(func() {
		if hosted := s.replicas[log]; hosted != nil {
			taskErr = task(hosted)
		}
	}); err != nil {
		return err
	}
	return taskErr
}

func (set *Set) findShardIndex(log ids.LogID) int {
	// Multiplicative hashing, because placement assigns leaders in a cycle of consecutive log IDs.
	return int(uint64(log) * 0x9E3779B97F4A7C15 >> 40 % uint64(len(set.shards)))
}

func (set *Set) findShard(log ids.LogID) *shard { return set.shards[set.findShardIndex(log)] }

// ModifyReplica runs modify on the shard of log. It returns *NotLeaderError without a running replica.
func (set *Set) ModifyReplica(log ids.LogID, modify func(r *replica.Replica)) error {
	return set.callReplica(log, func(hosted *HostedReplica) error {
		modify(hosted.touch())
		return nil
	})
}
