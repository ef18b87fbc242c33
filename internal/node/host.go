package node

import (
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// hostedReplica is the replica.Host of one replica and the engine.Listener of its log. The fields after leader
// belong to the shard's goroutine.
type hostedReplica struct {
	shard  *shard
	log    ids.LogID
	id     ids.ReplicaID
	leader leaderCell
	// isDamaged means that the replica could not start.
	isDamaged atomic.Bool
	// recoveryPoints is never nil once the node lists the replica.
	recoveryPoints atomic.Pointer[[]ids.RecoveryPoint]

	// replica is nil before the start and after the stop.
	replica           *replica.Replica
	isDirty           bool
	inputs            replicaInputs
	deadline          time.Duration
	timerIndex        int
	lastWriteSequence uint64
	offsetWaiters     map[*offsetWaiter]struct{}
	// peerNodes are the nodes under which the shard's peerEvents lists the replica.
	peerNodes []ids.NodeID
	// otherReplicas is ReplicaSpec.OtherReplicas.
	otherReplicas []ids.ReplicaID
	// gaugeValues is the replica's part of each of replicaGauges. An input makes it outdated.
	gaugeValues      gaugeValues
	hasCurrentGauges bool
}

// touch returns the replica for an input, and makes the shard flush it at the end of the iteration.
func (h *hostedReplica) touch() *replica.Replica {
	if !h.isDirty {
		h.isDirty, h.hasCurrentGauges = true, false
		h.shard.dirty = append(h.shard.dirty, h)
	}
	return h.replica
}

// post queues an input from any goroutine. It is dropped if the replica has stopped by then.
func (h *hostedReplica) post(input func(r *replica.Replica)) {
	h.shard.inbox.addTargetedTask(h, func() {
		if h.replica != nil {
			input(h.touch())
		}
	})
	h.shard.node.loop.wakeEventually()
}

func (h *hostedReplica) Now() time.Duration { return h.shard.now }

func (h *hostedReplica) WallClock() int64 { return h.shard.wallClock }

func (h *hostedReplica) ClusterVersion() ids.ClusterVersion {
	return h.shard.node.config.GetClusterVersion()
}

func (h *hostedReplica) AreSettingsCurrent() bool {
	areCurrent := h.shard.node.config.AreSettingsCurrent
	return areCurrent == nil || areCurrent(h.log)
}

func (h *hostedReplica) GetHealth(node ids.NodeID) health.Report { return h.shard.health.Find(node) }

func (h *hostedReplica) Send(message *raft.Message) { h.shard.outbox.Send(message) }

func (h *hostedReplica) IsCongested(node ids.NodeID, isCatchUp bool) bool {
	return h.shard.node.transport.IsCongested(node, isCatchUp)
}

func (h *hostedReplica) WriteEntries(entries []raft.Entry) uint64 {
	h.shard.batch.AddEntries(h.log, h.id, entries)
	return h.shard.trackWrite(h)
}

func (h *hostedReplica) WriteHardState(state raft.HardState) uint64 {
	h.shard.batch.AddHardState(h.log, h.id, state)
	return h.shard.trackWrite(h)
}

func (h *hostedReplica) WriteSnapshot(saved *checkpoint.Checkpoint, keepSuffix bool) uint64 {
	h.shard.batch.AddSnapshot(h.log, h.id, saved.Index, checkpoint.Append(nil, saved), keepSuffix)
	return h.shard.trackWrite(h)
}

func (h *hostedReplica) ReleaseEntries(index uint64) { h.shard.node.wal.Release(h.log, index) }

func (h *hostedReplica) Apply(task checkpoint.ApplyTask) { h.shard.node.engine.Submit(h.log, task) }

func (h *hostedReplica) RequestCheckpoint(hasPriority bool) {
	if engine := h.shard.node.engine; hasPriority {
		engine.RequestPriorityCheckpoint(h.log)
	} else {
		engine.RequestCheckpoint(h.log)
	}
}

func (h *hostedReplica) FinishInstall(accepted bool) {
	h.shard.node.engine.FinishInstall(h.log, accepted)
}

func (h *hostedReplica) CompleteAppend(token replica.Token, result replica.AppendResult) {
	h.shard.completeAppend(token, &result)
}

func (h *hostedReplica) CompleteRead(token replica.Token, result replica.ReadResult) {
	token.Owner.(*inspection).complete(h.replica, result)
}

func (h *hostedReplica) Notify(event replica.Event) {
	metrics := h.shard.node.metrics
	switch event {
	case replica.EventLeaderChanged:
		if h.replica != nil {
			h.leader.store(h.replica.Leader().Node(), h.replica.Term())
			h.wakeOffsetWaiters()
			if config := &h.shard.node.config; h.replica.Leader().Node() == config.NodeID && config.OnLeadership != nil {
				config.OnLeadership(h.log)
			}
		}
	case replica.EventCommitted:
		h.wakeOffsetWaiters()
	case replica.EventElection:
		metrics.elections.Inc()
	case replica.EventLeaderTransfer:
		metrics.leaderTransfers.Inc()
	case replica.EventPaused:
		metrics.pauses.Inc()
	case replica.EventSnapshotInstalled:
		metrics.snapshotsInstalled.Inc()
	case replica.EventConfigurationChanged:
	}
}

func (h *hostedReplica) OnApplied(_ ids.LogID, index uint64) {
	h.post(func(r *replica.Replica) { r.OnApplied(index) })
}

func (h *hostedReplica) OnCheckpoint(_ ids.LogID, index uint64) {
	h.post(func(r *replica.Replica) { r.OnCheckpoint(index) })
}

func (h *hostedReplica) OnSnapshotReady(_ ids.LogID, saved checkpoint.Checkpoint, keys []sequencer.Key) {
	h.post(func(r *replica.Replica) { r.OnSnapshotReady(saved, keys) })
}
