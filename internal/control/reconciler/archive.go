package reconciler

// This file decides which replicas a node archives instead of deleting them.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/archive"
)

// archiveReplicas archives the replicas that forced operations up to state have removed, and sets r.archiveErrors.
// state need not be durable, because an archived replica cannot start again.
func (r *reconciler) archiveReplicas(ctx context.Context, state *catalog.State) {
	var origins []archive.Origin
	remaining := map[ids.LogID]ids.ReplicaID{}
	var divergedLogs []ids.LogID
	hasOtherHistory := r.hasOtherHistory(state)
	for log, replica := range r.Node.HostedReplicas() {
		origin := findForcedRemoval(state, log, replica)
		if r.saved != nil && r.saved.ClusterVersion() < ids.ClusterVersion2 && origin == nil {
			origin = inferForcedRemoval(r.saved.Log(log), state, replica)
		}
		if hasOtherHistory && (origin == nil || log == ids.CatalogLog) {
			origin = r.findHistoryRemoval(state, log, replica)
		} else if hasOtherHistory {
			origin.SharedOffset = r.limitSharedOffset(state, origin)
		}
		separated, mustStop := r.checkRecoveries(state, log, replica)
		if mustStop {
			divergedLogs = append(divergedLogs, log)
		}
		if origin == nil {
			origin = cmp.Or(separated, r.findMoveBeforeRecovery(state, log, replica))
		} else if separated != nil && r.hasMissedRecovery(state, state.Log(log), replica) {
			origin.SharedOffset = 0
		}
		if origin != nil {
			origins = append(origins, *origin)
		} else {
			remaining[log] = replica
		}
	}
	r.Node.MarkDiverged(divergedLogs)
	// A replaced node ID is given up together with its WAL, so that decision cannot be deferred.
	r.isMoveDeferred = r.IsUnconfirmed(state) && r.CheckReplacement(state) == nil
	origins = r.adjustSuspectOrigins(ctx, state, origins)
	origins = append(origins, r.listUnprovenMoves(ctx, state, remaining)...)
	if !r.hasRemovedOrphans {
		origins = append(origins, r.listDroppedStores(state)...)
	}
	if r.isHistoryReplaced(state) {
		origins = append(origins, r.listRevivedReplicas(state)...)
	}
	r.updateArchivePending(len(origins))
	r.archiveErrors = r.Node.ArchiveReplicas(origins)
	r.updateArchivePending(len(r.archiveErrors))
	if hasOtherHistory && len(r.archiveErrors) == 0 {
		r.replicaHistoryID = state.HistoryID()
	}
	for _, origin := range origins {
		delete(r.started, origin.Log)
	}
}

// updateArchivePending sets IsArchivePending, given the number of replicas that are still to be archived.
func (r *reconciler) updateArchivePending(replicaCount int) {
	hasOrphans := !r.hasRemovedOrphans && (len(r.Identity.FormerDisks) > 0 || len(r.Node.ListUnhostedLogs()) > 0)
	r.IsArchivePending.Store(replicaCount > 0 || r.isMoveDeferred || hasOrphans)
}

// hasOtherHistory reports whether the hosted replicas belong to another history of the catalog than state. The WAL tells
// that even if the durable copy of the catalog was lost.
func (r *reconciler) hasOtherHistory(state *catalog.State) bool {
	return r.isHistoryReplaced(state) || (r.replicaHistoryID != state.HistoryID() && !r.IsOutdated(state))
}

// isHistoryReplaced reports whether a forced recovery of the catalog lies between the durable copy and state.
func (r *reconciler) isHistoryReplaced(state *catalog.State) bool {
	// The durable copy may be an outdated one, from before the node adopted the history of state.
	isAdopted := r.Node.RecoveredCatalogPosition().HistoryID == state.HistoryID()
	return r.saved != nil && r.saved.HistoryID() != state.HistoryID() && !isAdopted
}

// findForcedRemoval returns nil unless a forced recovery or deletion of the user log id has removed replica.
func findForcedRemoval(state *catalog.State, id ids.LogID, replica ids.ReplicaID) *archive.Origin {
	if log := state.Log(id); log != nil {
		if origin := findDropped(log, func(dropped ids.ReplicaID) bool { return dropped == replica }); origin != nil {
			return origin
		}
	}
	if tombstone := state.FindTombstone(id); tombstone != nil {
		return &archive.Origin{Log: id, LogName: tombstone.Name, Replica: replica, Cause: archive.CauseForcedDeletion}
	}
	return nil
}

// inferForcedRemoval covers the changes that a directory missed at cluster version 1, which recorded no forced operation.
// A deletion may have been forced because the node was down. A recovery, unlike a move, removes all voters of former
// but one without retiring them first. former may be nil.
func inferForcedRemoval(former *catalog.Log, state *catalog.State, replica ids.ReplicaID) *archive.Origin {
	if former == nil || !state.IsReplicaRemoved(former.ID, replica) {
		return nil
	}
	if state.IsLogDeleted(former.ID) {
		return &archive.Origin{Log: former.ID, LogName: former.Name, Replica: replica, Cause: archive.CauseForcedDeletion}
	}
	remaining := slices.DeleteFunc(slices.Clone(former.Voters), func(voter ids.ReplicaID) bool {
		return state.IsReplicaRemoved(former.ID, voter)
	})
	if len(remaining) > 1 || !slices.Contains(former.Voters, replica) {
		return nil
	}
	return &archive.Origin{Log: former.ID, LogName: former.Name, Replica: replica, Cause: archive.CauseLogRecovery}
}

func findDropped(log *catalog.Log, matches func(ids.ReplicaID) bool) *archive.Origin {
	replica, sharedOffset := log.FindDropped(matches)
	if replica == 0 || log.ID == ids.CatalogLog {
		return nil
	}
	return &archive.Origin{
		Log: log.ID, LogName: log.Name, Replica: replica, Cause: archive.CauseLogRecovery, SharedOffset: sharedOffset,
	}
}

// listDroppedStores returns the dropped replicas of former node IDs whose stored records this node has inherited, and
// the inherited stores of moved logs that have been recovered since.
func (r *reconciler) listDroppedStores(state *catalog.State) (origins []archive.Origin) {
	// Each former ID has passed its store on to the next.
	isInherited := func(replica ids.ReplicaID) bool { return r.Identity.FormerDisks[replica.Node()] != "" }
	for _, id := range r.Node.ListUnhostedLogs() {
		log := state.Log(id)
		if log == nil || slices.ContainsFunc(slices.Collect(log.Replicas()), isInherited) {
			continue
		}
		origin := findDropped(log, isInherited)
		if origin == nil && id != ids.CatalogLog && r.isRecoveredAfterStore(log) {
			origin = &archive.Origin{Log: id, LogName: log.Name, Replica: r.getUnknownReplica(), Cause: archive.CauseRestore}
		}
		if origin == nil {
			continue
		}
		// Without its WAL, a store that was dropped before the start of Run may be a copy, or of another history.
		if historyID, wasListed := r.inheritedHistoryIDs[id]; !wasListed || historyID != state.HistoryID() {
			origin.SharedOffset = 0
		}
		survivor := log.Recoveries[len(log.Recoveries)-1].Survivor
		if survivor.Node() != r.Identity.NodeID && !isInherited(survivor) {
			origins = append(origins, *origin)
		}
	}
	return origins
}

// findHistoryRemoval returns nil unless replica, of the replaced history, is absent from state. Its absence does not
// prove a deletion or a finished move, because the history of state may never have known it.
func (r *reconciler) findHistoryRemoval(state *catalog.State, id ids.LogID, replica ids.ReplicaID) *archive.Origin {
	log := state.Log(id)
	if log != nil && log.ReplicaOn(replica.Node()) == replica {
		return nil
	}
	origin := &archive.Origin{
		Log: id, LogName: findLogName(id, r.saved, state), Replica: replica, Cause: archive.CauseCatalogRecovery,
	}
	if id == ids.CatalogLog {
		_, origin.SharedOffset = log.FindDropped(func(dropped ids.ReplicaID) bool { return dropped == replica })
	}
	return origin
}

// findReplacedLog returns log id as of the history that state replaces, or nil if the durable copy does not have it.
func (r *reconciler) findReplacedLog(state *catalog.State, id ids.LogID) *catalog.Log {
	if !r.isHistoryReplaced(state) {
		return nil
	}
	return r.saved.Log(id)
}

// limitSharedOffset returns the SharedOffset for origin, a replica of the replaced history. The recoveries of that history
// have used offsets again, which state does not know.
func (r *reconciler) limitSharedOffset(state *catalog.State, origin *archive.Origin) uint64 {
	log, former := state.Log(origin.Log), r.findReplacedLog(state, origin.Log)
	if log == nil || former == nil || r.IsOutdated(r.saved) {
		return 0
	}
	return log.LimitSharedOffset(former, origin.SharedOffset)
}

// listRevivedReplicas returns the replicas that this node deleted in the replaced history and that state still lists.
// Started again, they would vote without the entries that they have acknowledged.
func (r *reconciler) listRevivedReplicas(state *catalog.State) (origins []archive.Origin) {
	for _, log := range state.LogsOn(r.Identity.NodeID) {
		replica := log.ReplicaOn(r.Identity.NodeID)
		if r.saved.IsReplicaRemoved(log.ID, replica) {
			origins = append(origins,
				archive.Origin{Log: log.ID, LogName: log.Name, Replica: replica, Cause: archive.CauseCatalogRecovery})
		}
	}
	return origins
}

// checkUnreportedArchives returns node.ErrStateLost if this node has archives and was removed from state, so that it
// joins again and the status of the cluster reports them.
func (r *reconciler) checkUnreportedArchives(state *catalog.State) error {
	if state.Node(r.Identity.NodeID) != nil || len(r.Node.Archives().ListManifests()) == 0 {
		return nil
	}
	return fmt.Errorf("%w: node ID %d has archives and is not in the catalog", node.ErrStateLost, r.Identity.NodeID)
}

// carryOverChanges commits what catalog.State.BuildCarryOver finds in the durable copy, before state replaces that
// copy. It returns state or a later one of the same history.
func (r *reconciler) carryOverChanges(ctx context.Context, state *catalog.State) (*catalog.State, error) {
	for r.isHistoryReplaced(state) && !new(state.BuildCarryOver(r.saved)).IsEmpty() {
		r.Logger.Warn("repeating the revocations and raised limits of the catalog's replaced history")
		next, err := r.Client.UpdateCatalog(ctx, func(newest *catalog.State) (catalog.Delta, error) {
			return newest.BuildCarryOver(r.saved), nil
		})
		if err != nil {
			return nil, err
		}
		if next.HistoryID() != state.HistoryID() {
			return nil, catalogsync.ErrOtherHistory
		}
		// next may have forced removals that state lacks.
		r.archiveReplicas(ctx, next)
		state = next
	}
	return state, nil
}
