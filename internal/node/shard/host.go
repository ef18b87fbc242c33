package shard

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/snapshot"
)

// HostedReplica is the replica.Host of one replica and the engine.Listener of its log. The fields after leader
// belong to the shard's goroutine.
type HostedReplica struct {
	// RestartConfig is nil unless the replica's store could not be opened. The node's lifecycle calls own its content.
	RestartConfig atomic.Pointer[replica.Config]

	shard  *shard
	log    ids.LogID
	id     ids.ReplicaID
	leader leaderCell
	// isDamaged means that the replica could not start.
	isDamaged atomic.Bool
	// runCount rises after each iteration that has given the replica an input.
	runCount atomic.Uint32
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
func (h *HostedReplica) touch() *replica.Replica {
	if !h.isDirty {
		h.isDirty = true
		h.hasCurrentGauges = false
		h.shard.dirty = append(h.shard.dirty, h)
	}
	return h.replica
}

// Post queues an input from any goroutine. It is dropped if the replica has stopped by then.
func (h *HostedReplica) Post(input func(r *replica.Replica)) {
	h.shard.inbox.addTargetedTask(h, func() {
		if h.replica != nil {
			input(h.touch())
		}
	})
	h.shard.set.loop.requestDeferredIteration()
}

// PostAndWake is Post for an input that an append waits for.
func (h *HostedReplica) PostAndWake(input func(r *replica.Replica)) {
	h.Post(input)
	h.shard.set.loop.wake()
}

func (h *HostedReplica) Now() time.Duration { return h.shard.now }

func (h *HostedReplica) WallClock() int64 { return h.shard.wallClock }

func (h *HostedReplica) ClusterVersion() ids.ClusterVersion {
	return h.shard.set.config.GetClusterVersion()
}

func (h *HostedReplica) IsStoreLost() bool {
	isLost := h.shard.set.config.IsStoreLost
	return isLost != nil && isLost()
}

func (h *HostedReplica) GetFirstStoredOffset() uint64 {
	return h.shard.set.services.Engine.GetFirstOffset(h.log)
}

func (h *HostedReplica) SearchTrim(search sequencer.TrimSearch) {
	h.shard.set.config.SearchTrim(h.log, search)
}

func (h *HostedReplica) GetHealth(node ids.NodeID) *health.Report { return h.shard.health.find(node) }

// GetDistance implements replica.Host.
func (h *HostedReplica) GetDistance(node ids.NodeID) time.Duration {
	return h.shard.set.services.GetPeerStatus(node).Distance
}

// GetLinkDelay implements replica.Host.
func (h *HostedReplica) GetLinkDelay(node ids.NodeID) time.Duration {
	return h.shard.set.services.GetPeerStatus(node).LinkDelay
}

func (h *HostedReplica) Send(message *raft.Message) { h.shard.outbox.Send(message) }

func (h *HostedReplica) IsCongested(node ids.NodeID, isCatchUp bool) bool {
	return h.shard.set.services.Transport.IsCongested(node, isCatchUp)
}

func (h *HostedReplica) WriteEntries(entries []raft.Entry) uint64 {
	h.shard.batch.AddEntries(h.log, h.id, entries)
	h.shard.writtenEntryCount += len(entries)
	return h.shard.trackWrite(h)
}

func (h *HostedReplica) WriteHardState(state raft.HardState) uint64 {
	h.shard.batch.AddHardState(h.log, h.id, state)
	return h.shard.trackWrite(h)
}

func (h *HostedReplica) WriteSnapshot(saved *checkpoint.Checkpoint, keepSuffix bool) uint64 {
	h.shard.batch.AddSnapshot(h.log, h.id, saved.Index, checkpoint.Append(nil, saved), keepSuffix)
	return h.shard.trackWrite(h)
}

func (h *HostedReplica) ReleaseEntries(index uint64) { h.shard.set.services.WAL.Release(h.log, index) }

func (h *HostedReplica) Apply(task checkpoint.ApplyTask) {
	h.shard.set.services.Engine.Submit(h.log, task)
}

func (h *HostedReplica) RequestCheckpoint(hasPriority bool) {
	if engine := h.shard.set.services.Engine; hasPriority {
		engine.RequestPriorityCheckpoint(h.log)
	} else {
		engine.RequestCheckpoint(h.log)
	}
}

func (h *HostedReplica) FinishInstall(accepted bool) {
	h.shard.set.services.Engine.SetUrgent(h.log, false)
	h.shard.set.services.Engine.FinishInstall(h.log, accepted)
}

func (h *HostedReplica) CompleteAppend(token replica.Token, result replica.AppendResult) {
	switch result.Result.Outcome {
	case sequencer.OutcomeStored, sequencer.OutcomeDuplicate, sequencer.OutcomeRetried:
		if h.log != ids.CatalogLog {
			h.shard.acknowledged.AddAppend(h.shard.now, result.Result.RecordCount)
		}
	default:
	}
	h.shard.completeAppend(token, &result)
}

func (h *HostedReplica) CompleteRead(token replica.Token, result replica.ReadResult) {
	token.Owner.(*inspection).complete(h.replica, result)
}

func (h *HostedReplica) publishLeader(leader ids.NodeID, term uint64) {
	h.shard.set.services.Engine.SetLeading(h.log, leader == h.shard.set.config.NodeID)
	h.leader.store(leader, term)
}

func (h *HostedReplica) Notify(event replica.Event) {
	metrics := h.shard.set.services.Metrics
	switch event {
	case replica.EventLeaderChanged:
		if h.replica != nil {
			h.publishLeader(h.replica.Leader().Node(), h.replica.Term())
			h.wakeOffsetWaiters()
			if config := &h.shard.set.config; h.replica.Leader().Node() == config.NodeID && config.OnLeadership != nil {
				config.OnLeadership(h.log)
			}
		}
	case replica.EventCommitted:
		h.wakeOffsetWaiters()
	case replica.EventElection:
		metrics.Elections.Inc()
	case replica.EventLeaderTransfer:
		metrics.LeaderTransfers.Inc()
	case replica.EventPaused:
		metrics.Pauses.Inc()
	case replica.EventSnapshotInstalled:
		metrics.SnapshotsInstalled.Inc()
	case replica.EventTrimDurable:
		if h.replica != nil {
			h.shard.set.services.Engine.AnnounceTrim(h.log, h.replica.Position().FirstOffset)
		}
	case replica.EventConfigurationChanged:
	}
}

func (h *HostedReplica) OnApplied(_ ids.LogID, index uint64) {
	h.Post(func(r *replica.Replica) { r.OnApplied(index) })
}

func (h *HostedReplica) OnCheckpoint(_ ids.LogID, index uint64) {
	h.Post(func(r *replica.Replica) { r.OnCheckpoint(index) })
}

func (h *HostedReplica) OnSnapshotReady(_ ids.LogID, saved checkpoint.Checkpoint, keys sequencer.KeySuffix) {
	h.Post(func(r *replica.Replica) { r.OnSnapshotReady(saved, keys) })
}

func (h *HostedReplica) OnHistoryComplete(ids.LogID) {
	h.Post(func(r *replica.Replica) { r.OnHistoryComplete() })
}

func (h *HostedReplica) StartRecovery(recovery replica.SnapshotRequest) {
	request := snapshot.Request{
		Log: h.log, TargetIndex: recovery.TargetIndex, Leader: recovery.Leader.Node(), Urgent: recovery.Urgent,
		AllowsTail: recovery.AllowsTail,
	}
	for _, source := range recovery.Sources {
		request.Sources = append(request.Sources, source.Node())
	}
	for _, other := range h.otherReplicas {
		if !slices.Contains(request.Sources, other.Node()) {
			request.Sources = append(request.Sources, other.Node())
		}
	}
	h.shard.set.services.Engine.SetUrgent(h.log, recovery.Urgent)
	h.shard.set.services.Snapshots.StartRecovery(request)
}

func (h *HostedReplica) CancelRecovery() {
	h.shard.set.services.Engine.SetUrgent(h.log, false)
	h.shard.set.services.Snapshots.CancelRecovery(h.log)
}
