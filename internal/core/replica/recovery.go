package replica

import (
	"cmp"
	"slices"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

type recoveryState struct {
	// request and leader are the parameters of the transfer that the host runs, if TargetIndex is not zero.
	request raft.SnapshotRequest
	leader  ids.ReplicaID
	// imported replaces request while the replica keeps replicating; see planImport. At most one of them is set.
	imported raft.SnapshotRequest
	// isOnStandby and isPostponed are the results of Replica.isOnStandby and awaitsHistory that the host has acted on.
	isOnStandby, isPostponed bool
	// isPaused lasts from a request until the next entry arrives, so that several rounds count as one pause.
	isPaused bool
	// rateHint is the health hint that carries the rate of a long transfer, or zero. It lasts as long as isPaused:
	// between two rounds, unlimited writers would undo the gain of the first.
	rateHint uint8
	// importedByte is the stream position that the running transfer has reached, or zero.
	importedByte uint64
	writes       writeRateMeter

	// installing is the argument of OnSnapshotReady during that call.
	installing      *checkpoint.Checkpoint
	isInstalling    bool
	installIndex    uint64
	installSequence uint64

	// throttle is used by a leader.
	throttle writeThrottle
}

// updateRecovery keeps the host's transfer in step with what the leader has asked for.
func (r *Replica) updateRecovery() {
	state := &r.recovery
	// The core may still have the request of a former leader, which was not urgent.
	planned := r.planReturn()
	request := cmp.Or(r.core.Recovery(), planned)
	request.Urgent = request.Urgent || planned.Urgent
	leader := r.core.Leader()
	if request.TargetIndex > 0 && !state.isPaused {
		state.isPaused = true
		r.host.Notify(EventPaused)
	}
	if request.Urgent {
		r.pool.ReportUrgentRecovery()
	}
	var imported raft.SnapshotRequest
	if request.TargetIndex == 0 {
		imported = r.planImport()
	}
	transfer := cmp.Or(request, imported)
	isUnchanged := request == state.request && imported == state.imported &&
		(transfer.TargetIndex == 0 || (r.isOnStandby() == state.isOnStandby && r.awaitsHistory() == state.isPostponed))
	if state.isInstalling || (isUnchanged && (leader == state.leader || transfer.TargetIndex == 0)) {
		return
	}
	state.request = request
	state.imported = imported
	state.leader = leader
	state.isOnStandby, state.isPostponed = r.isOnStandby(), r.awaitsHistory()
	if transfer.TargetIndex == 0 {
		state.importedByte = 0
	}
	if transfer.TargetIndex == 0 || state.isPostponed {
		r.host.CancelRecovery()
		return
	}
	configuration, _ := r.core.Configuration()
	sources := slices.DeleteFunc(configuration.Members(), func(id ids.ReplicaID) bool { return id.Node() == r.id.Node() })
	if leader != 0 && !slices.Contains(sources, leader) {
		sources = append(sources, leader)
	}
	r.host.StartRecovery(SnapshotRequest{
		TargetIndex: transfer.TargetIndex, Leader: leader, Sources: sources, Urgent: transfer.Urgent,
		AllowsTail: request.TargetIndex > 0 && r.allowsTail() && !state.isOnStandby,
	})
}

// OnSnapshotReady reports that the store durably covers checkpoint. Host.FinishInstall follows.
func (r *Replica) OnSnapshotReady(checkpoint checkpoint.Checkpoint, keys sequencer.KeySuffix) {
	// The transfer has ended. Flush starts another if the leader still asks for one.
	r.recovery.request = raft.SnapshotRequest{}
	r.recovery.imported = raft.SnapshotRequest{}
	r.recovery.importedByte = 0
	if checkpoint.Index <= r.apply.appliedIndex || r.recovery.isInstalling || r.isLeader() ||
		r.core.IsForeignTerm(checkpoint.Term) || (checkpoint.Tail != nil && !r.canInstallTail(&checkpoint)) {
		r.host.FinishInstall(false)
		return
	}
	if !r.core.CheckSnapshot(checkpoint.ToSnapshot()) {
		r.host.FinishInstall(false)
		return
	}
	if checkpoint.Index <= r.sequencedIndex {
		r.advanceApplied(checkpoint.Index)
	} else if !r.restoreSequencer(&checkpoint, keys) {
		r.host.FinishInstall(false)
		return
	}
	r.hasMissingRange = checkpoint.LacksHistory
	r.finishReturn()
	r.recovery.installing = &checkpoint
	r.recovery.isInstalling = true
	r.recovery.installIndex = checkpoint.Index
	r.core.InstallSnapshot(r.host.Now(), checkpoint.ToSnapshot())
	r.recovery.installing = nil
	r.updateAccount()
	r.host.Notify(EventCommitted)
}

func (r *Replica) restoreSequencer(checkpoint *checkpoint.Checkpoint, keys sequencer.KeySuffix) bool {
	if r.state.Restore(checkpoint.Sequencer, keys) != nil {
		return false
	}
	r.sequencedIndex = checkpoint.Index
	r.decisions = queue[decision]{}
	r.apply.appliedIndex, r.apply.appliedOffset = checkpoint.Index, r.state.NextOffset()
	// The snapshot hides the results of this replica's earlier proposals.
	r.expireProposals(NoDeadline)
	return true
}

func (r *Replica) writeSnapshot(snapshot raft.Snapshot, keepSuffix bool) uint64 {
	checkpoint := r.recovery.installing
	checkpoint.Configuration = snapshot.Configuration
	r.recovery.installSequence = r.host.WriteSnapshot(checkpoint, keepSuffix)
	return r.recovery.installSequence
}

func (r *Replica) maybeFinishInstall(durableSequence uint64) {
	if !r.recovery.isInstalling || durableSequence < r.recovery.installSequence {
		return
	}
	r.recovery.isInstalling = false
	r.advanceCheckpoint(r.recovery.installIndex)
	r.host.FinishInstall(true)
	r.host.Notify(EventSnapshotInstalled)
}
