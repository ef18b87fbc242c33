package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// salvageIndexShift turns a replica's generation into an index beyond all that earlier replicas can have reached.
const salvageIndexShift = 40

// StoredOffsets are the ends of the records that a node has of one log.
type StoredOffsets struct {
	// Store is the end of the store, whose records are all committed.
	Store uint64
	// Extent is that of the same store.
	Extent store.Extent
	// Trimmed is the offset below which the files show that retention has removed all records.
	Trimmed uint64
	// Missing describes the ranges of which the node has no copy.
	Missing engine.MissingHistory
	// Replica is the end that the replica reaches if all its entries commit, or 0 without a replica.
	Replica uint64
	// MayHavePrefix means that objects may have retained records before the store. Only they or Trimmed then explain its start.
	MayHavePrefix bool
	// IsSoleVoter means that the replica is its own quorum, so no other leader can have replaced its durable entries.
	IsSoleVoter bool
	// Stopped is nil unless damage keeps the replica from starting.
	Stopped *StoppedReplica
}

// FindUnverifiedStart returns the store's first offset if neither a replica's state, nor a recorded trim, nor the
// retention of settings at now explains why it has no earlier records, and otherwise 0.
// The files of those records may have been lost. A store with missing ranges begins, in this sense, after the last.
func (o StoredOffsets) FindUnverifiedStart(settings catalog.Settings, now time.Time) uint64 {
	return cmp.Or(o.Missing.EndOffset, o.findUnverifiedStoreStart(settings, now))
}

// CountUsablePrefix returns Missing.PrefixRecordCount, or 0 if the files of still earlier records may have been lost.
func (o StoredOffsets) CountUsablePrefix(settings catalog.Settings, now time.Time) uint64 {
	if o.findUnverifiedStoreStart(settings, now) > 0 {
		return 0
	}
	return o.Missing.PrefixRecordCount
}

func (o StoredOffsets) findUnverifiedStoreStart(settings catalog.Settings, now time.Time) uint64 {
	start := o.Extent.Start
	// The store of an unfinished snapshot may begin after records that its source has evicted.
	hasReplicaState := o.Replica > 0 && (!o.MayHavePrefix || start.Offset <= o.Replica)
	isBeyondSize := settings.RetentionBytes > 0 && o.Extent.End.Byte-start.Byte >= settings.RetentionBytes
	isBeyondAge := settings.RetentionAge > 0 && now.Sub(time.Unix(0, start.Timestamp)) >= settings.RetentionAge
	if hasReplicaState || o.Trimmed >= start.Offset || (!o.MayHavePrefix && (isBeyondSize || isBeyondAge)) {
		return 0
	}
	return start.Offset
}

// FindStoredOffsets returns how far a recovery could continue log on this node, with or without a replica of it.
func (n *Node) FindStoredOffsets(log ids.LogID) (offsets StoredOffsets, err error) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	if config := n.findRestartConfig(log); config != nil {
		offsets.Stopped, err = describeStoppedReplica(config)
		if err != nil {
			return offsets, err
		}
	}
	if n.findHostedID(log) != 0 {
		// Any other replica that does not run is archived, or the catalog no longer lists it.
		statuses := n.ReplicaStatuses(log)
		if len(statuses) == 0 && offsets.Stopped == nil {
			return offsets, nil
		}
		offsets.IsSoleVoter = len(statuses) > 0 && isSoleVoter(&statuses[0].Status)
		offsets.Replica, err = n.engine.FindReplayedOffset(log)
		if err != nil {
			return offsets, err
		}
	}
	offsets.Extent, err = n.engine.FindStoredExtent(log)
	if err != nil {
		return offsets, err
	}
	offsets.Store = offsets.Extent.End.Offset
	offsets.Missing, err = n.engine.DescribeMissingHistory(log, max(offsets.Store, offsets.Replica))
	offsets.MayHavePrefix = n.mayHavePrefix(log)
	if offsets.Extent.Start.Offset > offsets.Replica {
		offsets.Trimmed = n.engine.FindTrimmedOffset(log)
	}
	return offsets, err
}

// ListUnverifiedExtents returns the extents of the intact records of log that no hash links to it.
func (n *Node) ListUnverifiedExtents(log ids.LogID) ([]store.Extent, error) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	return n.engine.ListUnverifiedExtents(log)
}

func isSoleVoter(status *replica.Status) bool {
	return status.Configuration.Equal(raft.Configuration{Voters: []ids.ReplicaID{status.ID}})
}

// FindForcedTerm returns the term of the local replica of log if it is the only voter and the term follows a call of
// ForceSoleVoter, and otherwise 0.
func (n *Node) FindForcedTerm(ctx context.Context, log ids.LogID) (uint64, error) {
	var status replica.Status
	if err := n.InspectReplica(ctx, log, false, func(r *replica.Replica) { status = r.Status() }); err != nil {
		return 0, err
	}
	if !raft.IsForcedTerm(status.Term) || !isSoleVoter(&status) {
		return 0, nil
	}
	return status.Term, nil
}

// ForceSoleVoter makes the local replica the only voter of log, which may lose acknowledged appends; see
// raft.Raft.ForceSoleVoter. A replica whose entries end before its store does continues after the store's records.
// One that lacks only records from planned.Offset on continues before its first missing range.
// It fails if the log would continue before planned.Offset, or lacks records after planned.LostPrefixEnd, because consumers
// would not learn of that.
func (n *Node) ForceSoleVoter(
	ctx context.Context, log ids.LogID, logName string, settings catalog.Settings, planned catalog.Recovery, minGeneration uint64,
) error {
	if err := n.restartDamagedReplica(log); err != nil {
		return fmt.Errorf("start the damaged replica of log=%d: %w", log, err)
	}
	if err := n.salvageRecords(ctx, log, settings, planned.LostPrefixEnd); err != nil {
		return fmt.Errorf("adopt the stored records of log=%d: %w", log, err)
	}
	if err := n.rollBackToPrefix(ctx, log, logName, settings, planned); err != nil {
		return fmt.Errorf("end log=%d before its missing records: %w", log, err)
	}
	offsets, err := n.FindStoredOffsets(log)
	if err != nil {
		return err
	}
	endOffset := max(offsets.Store, offsets.Replica)
	if endOffset < planned.Offset {
		return fmt.Errorf("%w: the records of log %q end at offset %d, before the planned offset %d; repeat the command",
			catalog.ErrPrecondition, logName, endOffset, planned.Offset)
	}
	if offsets.Missing.EndOffset > planned.LostPrefixEnd {
		return fmt.Errorf("%w: the replica of log %q lacks records before offset %d; repeat the command",
			catalog.ErrPrecondition, logName, offsets.Missing.EndOffset)
	} else if offsets.Missing.EndOffset > 0 {
		if err := n.dropMissingHistory(ctx, log, logName); err != nil {
			return fmt.Errorf("remove the records of log=%d before offset=%d: %w", log, offsets.Missing.EndOffset, err)
		}
	}
	if err := n.archiveRunsAfterDamage(log, logName, endOffset); err != nil {
		return fmt.Errorf("archive the records after the damage of log=%d: %w", log, err)
	}
	if err := n.acceptKeyLoss(ctx, log); err != nil {
		return fmt.Errorf("complete the key files of log=%d: %w", log, err)
	}
	err = n.ModifyReplica(log, func(r *replica.Replica) {
		r.ForceSoleVoter(minGeneration)
	})
	n.saveDivergenceMark(log)
	if err == nil {
		n.saveRollbackExemption(ctx, log)
	}
	return err
}

// saveRollbackExemption waits until the forced replica of log leads, and then updates the rollback mark, so that a
// restart does not make it suspect again. After progressInterval it leaves that to the periodic update.
func (n *Node) saveRollbackExemption(ctx context.Context, log ids.LogID) {
	const pollInterval = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, progressInterval)
	defer cancel()
	for n.IsRollbackPossible() && timer.Wait(ctx, pollInterval) {
		if statuses := n.ReplicaStatuses(log); len(statuses) > 0 && statuses[0].Role == replica.RoleLeader {
			n.maybeClearRollbackMark()
			return
		}
	}
}

func (n *Node) salvageRecords(ctx context.Context, log ids.LogID, settings catalog.Settings, lostPrefixEnd uint64) error {
	statuses := n.ReplicaStatuses(log)
	offsets, err := n.FindStoredOffsets(log)
	if err != nil || len(statuses) == 0 {
		return err
	}
	status := statuses[0]
	if status.LastIndex > 0 && offsets.Store <= max(offsets.Replica, status.NextOffset) {
		return nil
	}
	// The operator may have accepted the loss of the evicted records.
	var prefix sequencer.UploadedPrefix
	if lostPrefixEnd < offsets.Extent.Start.Offset {
		prefix, err = n.findUploadedPrefix(ctx, log, offsets, settings)
		if err != nil {
			return err
		}
	}
	checkpoint, err := n.engine.CreateSalvageCheckpoint(log, prefix.State, computeSalvageIndex(&status.Status), getKeyWindow(settings))
	if err != nil {
		return err
	}
	if err := adoptUploadedPrefix(prefix, offsets, &checkpoint); err != nil {
		return err
	}
	if err := n.adoptKeyFiles(log, &checkpoint, status.LastIndex == 0); err != nil {
		return err
	}
	checkpoint.Term = max(checkpoint.Term, status.Term)
	return n.engine.InstallSalvage(ctx, log, checkpoint)
}

func computeSalvageIndex(status *replica.Status) uint64 {
	return max(uint64(status.ID.Generation()), status.LastIndex>>salvageIndexShift+1) << salvageIndexShift
}

func getKeyWindow(settings catalog.Settings) time.Duration {
	return cmp.Or(settings.IdempotencyWindow, replica.DefaultKeyWindow)
}

// rollBackToPrefix ends the local replica of log before its first missing range, if planned reports the loss of all later
// records. It first archives those.
func (n *Node) rollBackToPrefix(ctx context.Context, log ids.LogID, logName string, settings catalog.Settings, planned catalog.Recovery) error {
	statuses := n.ReplicaStatuses(log)
	offsets, err := n.FindStoredOffsets(log)
	if err != nil || len(statuses) == 0 || offsets.Missing.PrefixRecordCount == 0 ||
		planned.LostPrefixEnd > 0 || planned.Offset > offsets.Missing.PrefixEndOffset {
		return err
	}
	rollback, err := n.engine.PlanRollback(log, computeSalvageIndex(&statuses[0].Status), getKeyWindow(settings))
	if err != nil {
		return err
	}
	if rollback.PrefixEndOffset != offsets.Missing.PrefixEndOffset || rollback.SuffixEndOffset < max(offsets.Store, offsets.Replica) {
		return fmt.Errorf("%w: the records of log %q have changed during the recovery; repeat the command", catalog.ErrPrecondition, logName)
	}
	if err := n.archiveExcerpt(log, logName, rollback.Suffix, rollback.PrefixEndOffset); err != nil {
		return err
	}
	rollback.Checkpoint.Term = max(rollback.Checkpoint.Term, statuses[0].Term)
	return n.engine.InstallRollback(ctx, log, rollback.Checkpoint)
}
