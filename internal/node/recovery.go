package node

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// progressInterval is how often recovering replicas learn the rate of their transfers.
const progressInterval = time.Second

func (n *Node) reportRecoveryProgress() {
	list := n.snapshots.ListProgress()
	total := replica.RecoveryProgress{
		NodeRecoveryCount: len(list), NodeBytesPerSecond: n.snapshots.GetTotalRate(),
		NodeWriteRate: float64(n.recoveryWriteRate.Swap(0)),
	}
	for _, progress := range list {
		total.NodeRemainingBytes += progress.EstimatedBytes
	}
	for _, progress := range list {
		if hosted := n.FindReplica(progress.Log); hosted != nil {
			reported := total
			reported.PositionByte = progress.PositionByte
			hosted.Post(func(r *replica.Replica) { n.recoveryWriteRate.Add(int64(r.OnRecoveryProgress(reported))) })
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
	if !progress.HasTimeLeft {
		status.RemainingTime = -time.Second
	}
	return status
}

// IsRollbackPossible reports whether the directory may be an old copy. It becomes false, durably, after
// ConfirmReplicas, once each replica has taken part in a unanimous election or has been deleted.
func (n *Node) IsRollbackPossible() bool { return n.isRollbackPossible.Load() }

// IsReplicaSuspect reports whether the hosted replica of log runs, or will start, as a possible old copy.
func (n *Node) IsReplicaSuspect(log ids.LogID) bool {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	if statuses := n.ReplicaStatuses(log); len(statuses) > 0 {
		return statuses[0].IsRollbackPossible
	}
	return n.IsRollbackPossible() && n.confirmedReplicas[log] != n.findHostedID(log)
}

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
	statuses := n.ReplicaStatuses()
	if n.ctx.Err() != nil {
		return
	}
	if !n.hasAllReplicas || n.hasStoppedReplicas() ||
		slices.ContainsFunc(statuses, func(status ReplicaStatus) bool { return status.IsRollbackPossible }) {
		n.narrowRollbackMark(statuses)
		return
	}
	batch := wal.NewBatch()
	batch.ClearRollbackMark()
	if n.wal.Write(batch) == nil {
		n.isRollbackPossible.Store(false)
	}
}

// moveBytesPerSecondPerCore costs a source about a twentieth of its CPU time.
const moveBytesPerSecondPerCore = 4 << 20

// getMoveRateLimit implements snapshot.Config.GetMoveRateLimit.
func (n *Node) getMoveRateLimit() float64 {
	if !n.IsBusy() {
		return 0
	}
	return float64(moveBytesPerSecondPerCore * n.config.ThreadCount)
}
