package reconciler

// This file decides on the replicas that have moved away or been dropped from a directory that may be a restored copy.

import (
	"context"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// listUnprovenMoves returns the suspect replicas of hosted that have moved away in state, unless their log has a leader
// without a forced recovery. A finished move proves nothing, because its targets may be copies from before it.
func (r *reconciler) listUnprovenMoves(
	ctx context.Context, state *catalog.State, hosted map[ids.LogID]ids.ReplicaID,
) (origins []archive.Origin) {
	if !r.Node.IsRollbackPossible() {
		return nil
	}
	var logs []*catalog.Log
	for id, replica := range hosted {
		if id == ids.CatalogLog || state.IsLogDeleted(id) || !state.IsReplicaRemoved(id, replica) {
			continue
		}
		if !r.isSuspect(id) {
			continue
		}
		// The start of a later replica on this node deletes the hosted one, so that decision cannot be deferred.
		if log := state.Log(id); !r.isMoveDeferred || log.ReplicaOn(replica.Node()) != 0 {
			logs = append(logs, log)
		}
	}
	// Until the catalog's leader has answered, it may need this node's replica, which starts only after this call.
	if r.isMoveDeferred {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, catalogsync.AttemptTimeout)
		defer cancel()
	}
	if len(logs) > 0 {
		logs = r.removeIntactLogs(ctx, logs, func(id ids.LogID) uint32 {
			if r.initial != nil && r.initial.IsReplicaRemoved(id, hosted[id]) {
				return 0 // Any recovery may have followed the move.
			}
			return r.computeInitialGeneration(id)
		})
	}
	for _, log := range logs {
		origins = append(origins,
			archive.Origin{Log: log.ID, LogName: log.Name, Replica: hosted[log.ID], Cause: archive.CauseRestore})
	}
	return origins
}

// hasMovedAway reports whether state, of the history of the durable copy, has removed the replica that this node hosts of log, and no
// archive is due for it.
func (r *reconciler) hasMovedAway(state *catalog.State, log *catalog.Log) bool {
	replica := log.ReplicaOn(r.Identity.NodeID)
	return log.ID != ids.CatalogLog && state.HistoryID() == r.saved.HistoryID() && state.IsReplicaRemoved(log.ID, replica) &&
		!r.isMoveDeferred && r.archiveErrors[log.ID] == nil && r.Node.FindReplicaID(log.ID) == replica
}

// isSuspect reports whether the hosted replica of log id may be an old copy.
func (r *reconciler) isSuspect(id ids.LogID) bool {
	if !r.Node.IsRollbackPossible() {
		return false
	}
	statuses := r.Node.ReplicaStatuses(id)
	return len(statuses) == 0 || statuses[0].IsRollbackPossible
}

// adjustSuspectOrigins returns origins, changed for the suspect replicas that precede a recovery of a log without a
// leader. The restore may have lost the survivor of that recovery. A copy of the survivor then stays a replica, and a copy
// of a dropped replica archives all its records.
func (r *reconciler) adjustSuspectOrigins(ctx context.Context, state *catalog.State, origins []archive.Origin) []archive.Origin {
	var logs []*catalog.Log
	indexes := map[ids.LogID]int{}
	for index, origin := range origins {
		isDroppedCopy := origin.SharedOffset > 0 && origin.Log != ids.CatalogLog && !r.WasListedAtStart(origin.Log, origin.Replica)
		if (isDroppedCopy || r.hasOnlyMissedRecoveries(state, origin)) && r.isSuspect(origin.Log) {
			logs = append(logs, state.Log(origin.Log))
			indexes[origin.Log] = index
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*catalogsync.AttemptTimeout)
	defer cancel()
	// The survivor of a recovery that has just been committed is about to lead.
	for len(logs) > 0 && timer.Wait(ctx, catalogsync.RetryDelay) {
		logs = r.removeIntactLogs(ctx, logs, func(id ids.LogID) uint32 { return state.Log(id).ComputeRecoveryGeneration() })
	}
	isKept := map[ids.LogID]bool{}
	for _, log := range logs {
		origins[indexes[log.ID]].SharedOffset = 0
		isKept[log.ID] = r.hasOnlyMissedRecoveries(state, origins[indexes[log.ID]])
		if isKept[log.ID] {
			r.keptGenerations[log.ID] = log.ComputeRecoveryGeneration()
		}
	}
	return slices.DeleteFunc(origins, func(origin archive.Origin) bool { return isKept[origin.Log] })
}

// hasOnlyMissedRecoveries reports whether state lists the suspect replica of origin, and has every recovery that it
// follows, and no leader has superseded it.
func (r *reconciler) hasOnlyMissedRecoveries(state *catalog.State, origin archive.Origin) bool {
	log := state.Log(origin.Log)
	if log == nil || log.Deleting || log.ReplicaOn(origin.Replica.Node()) != origin.Replica {
		return false
	}
	return r.Node.IsReplicaSuspect(log.ID) && !r.hasUndoneRecovery(state, log, origin.Replica) &&
		!r.isSuperseded(log, origin.Replica)
}

// removeIntactLogs returns logs without those that have a leader, and the expected recovery generation.
func (r *reconciler) removeIntactLogs(
	ctx context.Context, logs []*catalog.Log, getExpectedGeneration func(ids.LogID) uint32,
) []*catalog.Log {
	leaders := r.FindLeaders(ctx, logs)
	// A recovery commits to the catalog before its survivor leads, so newest has each one that leaders depend on.
	newest, err := r.Client.SyncCatalog(ctx)
	if err != nil {
		return logs
	}
	return slices.DeleteFunc(logs, func(log *catalog.Log) bool {
		current := newest.Log(log.ID)
		// The other replicas may still name this node, which led the log before its restore.
		leader := leaders[log.ID].Node
		if current == nil || log.ReplicaOn(leader) == 0 || leader == r.Identity.NodeID {
			return false
		}
		return current.ComputeRecoveryGeneration() == getExpectedGeneration(log.ID)
	})
}

// computeInitialGeneration returns the recovery generation of log id at the start of Run, or 0 if that is unknown.
func (r *reconciler) computeInitialGeneration(id ids.LogID) uint32 {
	if r.initial == nil || r.initial.Log(id) == nil {
		return 0
	}
	return r.initial.Log(id).ComputeRecoveryGeneration()
}

// isRecoveredAfterStore reports whether log has had a recovery since the start of Run, or since the last record of the
// local store. It is false if a replica has used that store after the recovery.
func (r *reconciler) isRecoveredAfterStore(log *catalog.Log) bool {
	if len(log.Recoveries) == 0 || r.wasListedAfterRecoveries(log) {
		return false
	}
	if log.ComputeRecoveryGeneration() != r.computeInitialGeneration(log.ID) {
		return true
	}
	offsets, err := r.Node.FindStoredOffsets(log.ID)
	return err != nil || log.Recoveries[len(log.Recoveries)-1].Time().UnixNano() > offsets.Extent.End.Timestamp
}

// wasListedAfterRecoveries reports whether this WAL has had a replica of log since the last of its recoveries. A replica's
// mark outlasts its files, so it also covers a deletion that a crash interrupted.
func (r *reconciler) wasListedAfterRecoveries(log *catalog.Log) bool {
	recoveryGeneration := log.ComputeRecoveryGeneration()
	for replicaGeneration := range log.NextGeneration {
		replica := ids.NewReplicaID(r.Identity.NodeID, replicaGeneration)
		if r.Node.FindRecoveryMark(log.ID, replica).ListedGeneration == recoveryGeneration {
			return true
		}
	}
	return false
}

// checkMovedOrphans fails while an inherited store belongs to a log that moved away before the start of Run and is not
// intact. The WAL that could tell whether the directory is a copy is lost. See listDroppedStores for a recovered log.
func (r *reconciler) checkMovedOrphans(ctx context.Context) error {
	if len(r.Identity.FormerDisks) == 0 {
		return nil
	}
	var logs []*catalog.Log
	for _, id := range r.Node.ListUnhostedLogs() {
		if _, wasListed := r.inheritedHistoryIDs[id]; !wasListed && id != ids.CatalogLog &&
			r.saved.Log(id) != nil && !r.saved.IsLogDeleted(id) {
			logs = append(logs, r.saved.Log(id))
		}
	}
	if len(logs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogsync.AttemptTimeout)
	defer cancel()
	logs = r.removeIntactLogs(ctx, logs, r.computeInitialGeneration)
	if len(logs) > 0 {
		return fmt.Errorf("keeping the stored records of the moved log %q until it has a leader", logs[0].Name)
	}
	return nil
}
