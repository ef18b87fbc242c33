package reconciler

// This file decides on the replicas that have moved away from a directory that may be a restored copy.

import (
	"context"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/archive"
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
		if statuses := r.Node.ReplicaStatuses(id); len(statuses) > 0 && !statuses[0].IsRollbackPossible {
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
// local store.
func (r *reconciler) isRecoveredAfterStore(log *catalog.Log) bool {
	if len(log.Recoveries) == 0 {
		return false
	}
	if log.ComputeRecoveryGeneration() != r.computeInitialGeneration(log.ID) {
		return true
	}
	offsets, err := r.Node.FindStoredOffsets(log.ID)
	return err != nil || log.Recoveries[len(log.Recoveries)-1].Time().UnixNano() > offsets.Extent.End.Timestamp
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
