package sim

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

const (
	applyDuration       = 3 * time.Millisecond
	pullRetryInterval   = 100 * time.Millisecond
	suspendPollInterval = 5 * time.Millisecond
	// slowTransferBytesPerSecond is high enough to limit a log's writers.
	slowTransferBytesPerSecond = 100 << 10
)

// storeState stands in for the apply engine and the snapshot transfer of one replica.
type storeState struct {
	// applied holds the index, term and configuration of state.
	applied checkpoint.Checkpoint
	state   *sequencer.AppliedState

	isApplying, isCheckpointing, isFetching bool
	// offered is the snapshot between OnSnapshotReady and FinishInstall. It suspends apply and checkpoints.
	offered *checkpoint.Checkpoint
	// recovery has a TargetIndex while a transfer is requested.
	recovery  replica.SnapshotRequest
	isPulling bool
}

func (h *host) captureCheckpoint() checkpoint.Checkpoint {
	saved := h.store.applied
	saved.Sequencer = h.store.state.Encode(nil)
	decoded, err := checkpoint.Decode(checkpoint.Append(nil, &saved))
	if err != nil {
		h.failf("saved codec: replica=%v index=%d: %v", h.member.id, saved.Index, err)
	}
	return decoded
}

// scheduleStoreWork runs work after delay, once no snapshot is being installed.
func (h *host) scheduleStoreWork(delay time.Duration, work func()) {
	h.scheduleInput(delay, func() {
		if h.store.offered != nil {
			h.scheduleStoreWork(suspendPollInterval+h.node.extraFsyncDelay, work)
		} else {
			work()
		}
	})
}

func (h *host) Apply(task checkpoint.ApplyTask) {
	if h.store.isApplying || len(task.Entries) == 0 {
		h.failf("host contract: replica=%v applies %d entries with isApplying=%t",
			h.member.id, len(task.Entries), h.store.isApplying)
	}
	h.store.isApplying = true
	h.scheduleStoreWork(h.drawDuration(applyDuration)+h.node.extraApplyDelay, func() {
		for i := range task.Entries {
			if entry := &task.Entries[i]; entry.Index > h.store.applied.Index {
				h.applyEntry(entry)
				h.store.applied.Configuration = task.Configuration
			}
		}
		if expected := h.log.committed[h.store.applied.Index].configuration; !expected.Equal(h.store.applied.Configuration) {
			h.failf("apply: replica=%v index=%d has configuration=%v, expected %v",
				h.member.id, h.store.applied.Index, h.store.applied.Configuration, expected)
		}
		h.store.isApplying = false
		h.replica.OnApplied(task.Entries[len(task.Entries)-1].Index)
	})
}

func (h *host) applyEntry(entry *checkpoint.CommittedEntry) {
	stored := entry.Entry
	if stored.IsEvicted() {
		d := &h.member.disk
		if entry.Index <= d.released || entry.Index > d.getLastIndex() {
			h.failf("I6: replica=%v needs index=%d from a WAL with (%d, %d]",
				h.member.id, entry.Index, d.released, d.getLastIndex())
		}
		stored = d.getEntries(entry.Index - 1)[0]
		h.counters["apply from WAL"]++
	}
	if entry.Index != h.store.applied.Index+1 || entry.Index > h.log.getCommitIndex() {
		h.failf("P2: replica=%v applies index=%d after index=%d, committed=%d",
			h.member.id, entry.Index, h.store.applied.Index, h.log.getCommitIndex())
	}
	if expected := &h.log.committed[entry.Index]; !isSameEntry(&stored, &expected.Entry) ||
		entry.Result != expected.result {
		h.failf("P2: replica=%v applies index=%d term=%d result=%+v, expected term=%d result=%+v",
			h.member.id, entry.Index, stored.Term, entry.Result, expected.Term, expected.result)
	}
	if stored.Kind == raft.EntryClient || stored.Kind == raft.EntryControl {
		h.store.state.Apply(stored.Index, stored.Term, stored.Data, entry.Result)
	}
	h.store.applied.Index = stored.Index
	h.store.applied.Term = stored.Term
}

func (h *host) RequestCheckpoint(bool) {
	h.scheduleStoreWork(h.drawDuration(h.fsyncDelay), func() {
		checkpoint := h.captureCheckpoint()
		h.store.isCheckpointing = true
		h.node.submitWrite(walWrite{
			host:   h,
			update: func(d *disk) { d.writeCheckpoint(checkpoint) },
			onDurable: func() {
				h.store.isCheckpointing = false
				h.replica.OnCheckpoint(checkpoint.Index)
			},
		})
	})
}

func (h *host) StartRecovery(recovery replica.SnapshotRequest) {
	h.store.recovery = recovery
	if !h.store.isPulling {
		h.store.isPulling = true
		h.scheduleInput(h.networkDelay, h.pullSnapshot)
	}
}

func (h *host) CancelRecovery() { h.store.recovery = replica.SnapshotRequest{} }

// pullSnapshot takes the applied state of a random source. A cancellation or a new target that arrives
// during the transfer does not always stop it, as with a transfer that is already being installed.
func (h *host) pullSnapshot() {
	recovery := h.store.recovery
	if recovery.TargetIndex == 0 {
		h.store.isPulling = false
		return
	}
	var snapshots []checkpoint.Checkpoint
	for _, id := range recovery.Sources {
		source := h.log.findMember(id).host
		if source != nil && h.isConnected(h.node, source.node) && source.store.applied.Index >= recovery.TargetIndex {
			isTail := recovery.AllowsTail && source.store.state.IsUpgraded() && h.drawBoolean(0.8)
			if saved, ok := h.captureSnapshot(source, isTail); ok {
				snapshots = append(snapshots, saved)
			}
		}
	}
	if len(snapshots) == 0 {
		h.scheduleInput(pullRetryInterval, h.pullSnapshot)
		return
	}
	checkpoint := choose(h.simulation, snapshots...)
	duration := h.drawDuration(20 * time.Millisecond)
	if h.hasFaults && h.drawBoolean(0.3) {
		duration = h.drawDuration(time.Second)
		h.replica.OnRecoveryProgress(replica.RecoveryProgress{
			PositionByte: checkpoint.Index, NodeRecoveryCount: 1,
			NodeBytesPerSecond: slowTransferBytesPerSecond, NodeRemainingBytes: slowTransferBytesPerSecond,
		})
	}
	h.scheduleStoreWork(duration, func() { h.offerSnapshot(checkpoint) })
}

func (h *host) offerSnapshot(checkpoint checkpoint.Checkpoint) {
	switch {
	case h.store.isCheckpointing:
		h.scheduleStoreWork(suspendPollInterval+h.node.extraFsyncDelay, func() { h.offerSnapshot(checkpoint) })
	case checkpoint.Index <= h.store.applied.Index || (h.store.recovery.TargetIndex == 0 && h.drawBoolean(0.5)):
		h.scheduleInput(pullRetryInterval, h.pullSnapshot)
	default:
		h.store.isPulling = false
		h.installSnapshot(checkpoint)
	}
}

func (h *host) installSnapshot(checkpoint checkpoint.Checkpoint) {
	checkpoint.LacksHistory = len(h.member.disk.missingIndexes)+len(h.listSkippedIndexes(&checkpoint)) > 0
	h.store.offered = &checkpoint
	h.store.recovery = replica.SnapshotRequest{}
	keys := sequencer.KeySuffix{FirstOffset: h.store.state.NextOffset(), Keys: h.log.getKeys(checkpoint.Index)}
	h.replica.OnSnapshotReady(checkpoint, keys)
}

func (h *host) FinishInstall(accepted bool) {
	if accepted {
		h.restoreStore(*h.store.offered)
	}
	h.store.offered = nil
	h.scheduleFetch()
}
