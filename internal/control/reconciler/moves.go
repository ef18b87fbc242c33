package reconciler

// This file decides on the replicas that have moved away from a directory that may be a restored copy.

import (
	"context"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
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
	if len(logs) > 0 && !r.isMoveDeferred {
		logs = r.removeIntactLogs(ctx, logs, hosted)
	}
	for _, log := range logs {
		origins = append(origins,
			archive.Origin{Log: log.ID, LogName: log.Name, Replica: hosted[log.ID], Cause: archive.CauseRestore})
	}
	return origins
}

// removeIntactLogs returns logs without those that have a leader, and no recovery since their hosted replica was a member.
func (r *reconciler) removeIntactLogs(
	ctx context.Context, logs []*catalog.Log, hosted map[ids.LogID]ids.ReplicaID,
) []*catalog.Log {
	leaders := r.FindLeaders(ctx, logs)
	// A recovery commits to the catalog before its survivor leads, so newest has each one that leaders depend on.
	newest, err := r.Client.SyncCatalog(ctx)
	if err != nil {
		return logs
	}
	return slices.DeleteFunc(logs, func(log *catalog.Log) bool {
		current := newest.Log(log.ID)
		if current == nil || log.ReplicaOn(leaders[log.ID].Node) == 0 {
			return false
		}
		var expectedGeneration uint32
		if r.initial != nil && r.initial.Log(log.ID) != nil && !r.initial.IsReplicaRemoved(log.ID, hosted[log.ID]) {
			expectedGeneration = r.initial.Log(log.ID).ComputeRecoveryGeneration()
		}
		return current.ComputeRecoveryGeneration() == expectedGeneration
	})
}
