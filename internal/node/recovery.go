package node

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/snapshot"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// progressInterval is how often recovering replicas learn the rate of their transfers.
const progressInterval = time.Second

func (h *hostedReplica) StartRecovery(recovery replica.SnapshotRequest) {
	request := snapshot.Request{Log: h.log, TargetIndex: recovery.TargetIndex, Leader: recovery.Leader.Node(), Urgent: recovery.Urgent}
	for _, source := range recovery.Sources {
		request.Sources = append(request.Sources, source.Node())
	}
	for _, other := range h.otherReplicas {
		if !slices.Contains(request.Sources, other.Node()) {
			request.Sources = append(request.Sources, other.Node())
		}
	}
	h.shard.node.snapshots.StartRecovery(request)
}

func (h *hostedReplica) CancelRecovery() { h.shard.node.snapshots.CancelRecovery(h.log) }

func (n *Node) reportRecoveryProgress() {
	for _, progress := range n.snapshots.ListProgress() {
		if hosted := n.findReplica(progress.Log); hosted != nil {
			hosted.post(func(r *replica.Replica) {
				r.OnRecoveryProgress(uint64(progress.TransferRate), progress.PositionByte, progress.RemainingBytes)
			})
		}
	}
}

func (n *Node) findRecovery(log ids.LogID) *RecoveryStatus {
	progress, found := n.snapshots.Progress(log)
	if !found {
		return nil
	}
	status := &RecoveryStatus{
		Source: progress.Source, ReceivedBytes: progress.ReceivedBytes, RemainingBytes: progress.RemainingBytes,
		BytesPerSecond: progress.TransferRate, RemainingTime: progress.TimeLeft, PositionByte: progress.PositionByte,
	}
	if progress.Diverging || progress.TransferRate == 0 {
		status.RemainingTime = -time.Second
	}
	return status
}

// IsRollbackPossible reports whether the directory may be an old copy. It becomes false, durably, after ConfirmReplicas,
// once each replica has taken part in a unanimous election or has been deleted.
func (n *Node) IsRollbackPossible() bool { return n.isRollbackPossible.Load() }

// ConfirmReplicas states that CreateReplicas has been given every replica that was placed on the node before
// its start. An old copy of the directory does not know them all.
func (n *Node) ConfirmReplicas() {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	n.hasAllReplicas = true
}

func (n *Node) maybeClearRollbackMark() {
	if !n.IsRollbackPossible() {
		return
	}
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	if !n.hasAllReplicas || n.hasStoppedReplicas() ||
		slices.ContainsFunc(n.ReplicaStatuses(), func(status ReplicaStatus) bool { return status.IsRollbackPossible }) || n.ctx.Err() != nil {
		return
	}
	batch := wal.NewBatch()
	batch.ClearRollbackMark()
	if n.wal.Write(batch) == nil {
		n.isRollbackPossible.Store(false)
	}
}
