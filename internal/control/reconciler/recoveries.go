package reconciler

// This file compares the forced recoveries that a hosted replica has undergone with those of its log. Raft may replace
// the records of a replica, and a move may delete them, only if the two agree.

import (
	"cmp"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/archive"
)

// hasMissedRecovery reports whether the last recovery of log whose survivor is replica has chosen another directory of
// this node. The directory that it chooses saves its nonce before it commits.
func (r *reconciler) hasMissedRecovery(state *catalog.State, log *catalog.Log, replica ids.ReplicaID) bool {
	for _, recovery := range slices.Backward(log.Recoveries) {
		if recovery.Survivor != replica {
			continue
		}
		if log.ID != ids.CatalogLog {
			return recovery.Nonce != 0 && !slices.Contains(r.Node.FindRecoveryMark(log.ID, replica).Nonces, recovery.Nonce)
		}
		if !r.hasOtherHistory(state) {
			return false
		}
		// The catalog's survivor has reached the term before the recovery commits.
		term, found := r.Node.FindHostedTerm(log.ID)
		return found && term < recovery.Term
	}
	return false
}

// hasUndoneRecovery reports whether replica follows a recovery that log lacks, because the catalog has been recovered
// from a copy without it.
func (r *reconciler) hasUndoneRecovery(state *catalog.State, log *catalog.Log, replica ids.ReplicaID) bool {
	if !r.hasOtherHistory(state) {
		return false
	}
	if former := r.findReplacedLog(state, log.ID); former != nil {
		if _, undone := log.SplitRecoveries(former); len(undone) > 0 {
			return true
		}
	}
	// v0.2.0 wrote no mark, so its recoveries have only the ListedGeneration of a later start.
	mark := r.Node.FindRecoveryMark(log.ID, replica)
	generation := cmp.Or(mark.Generation, mark.ListedGeneration)
	return generation != 0 && findRecoveryIndex(log, generation) < 0
}

// checkRecoveries returns the origin for all records of the hosted replica of log id, if a recovery separates it from
// that log. It returns mustStop instead if the log has no other history to continue from.
func (r *reconciler) checkRecoveries(
	state *catalog.State, id ids.LogID, replica ids.ReplicaID,
) (origin *archive.Origin, mustStop bool) {
	log := state.Log(id)
	if log == nil || (!r.hasOtherHistory(state) && (log.Deleting || r.IsOutdated(state))) {
		return nil, false
	}
	isMissed := r.hasMissedRecovery(state, log, replica) || r.isSuperseded(log, replica)
	isUndone := r.hasUndoneRecovery(state, log, replica)
	if !isMissed && !isUndone {
		return nil, false
	}
	// An archived replica stays registered, without records, until the controller replaces it.
	if r.started[id].log != nil && r.Node.Archives().Contains(archive.FormatID(id, replica)) {
		return nil, false
	}
	replicas := slices.Collect(log.Replicas())
	isSoleReplica := slices.Equal(replicas, []ids.ReplicaID{replica}) && !log.Deleting
	switch {
	case !isUndone && (isSoleReplica || r.isCopyKept(log, replica)) && r.Node.IsReplicaSuspect(id):
		// A restored replica waits for a further recovery, which accounts for those that it missed.
		return nil, false
	case isSoleReplica && isMissed != isUndone && id != ids.CatalogLog:
		return nil, true
	}
	cause := archive.CauseLogRecovery
	if r.hasOtherHistory(state) {
		cause = archive.CauseCatalogRecovery
	}
	return &archive.Origin{Log: id, LogName: log.Name, Replica: replica, Cause: cause}, false
}

// isSuperseded reports whether a leader that log lists has shown replica a recovery that it has missed. That covers the
// recoveries without a nonce.
func (r *reconciler) isSuperseded(log *catalog.Log, replica ids.ReplicaID) bool {
	leader := r.FindSupersedingLeader(log.ID, replica)
	return leader != 0 && log.ReplicaOn(leader.Node()) == leader
}

// isCopyKept reports whether the decision of adjustSuspectOrigins to keep replica still holds.
func (r *reconciler) isCopyKept(log *catalog.Log, replica ids.ReplicaID) bool {
	generation, isKept := r.keptGenerations[log.ID]
	return isKept && generation == log.ComputeRecoveryGeneration() && log.ReplicaOn(replica.Node()) == replica &&
		!r.isSuperseded(log, replica)
}

// findMoveBeforeRecovery returns nil unless replica has moved away, and log id may have had a recovery
// since. The log may then have lost records that the move had copied.
func (r *reconciler) findMoveBeforeRecovery(state *catalog.State, id ids.LogID, replica ids.ReplicaID) *archive.Origin {
	if id == ids.CatalogLog || state.CountRecoveries(id) == 0 || state.IsLogDeleted(id) || !state.IsReplicaRemoved(id, replica) {
		return nil
	}
	// See listUnprovenMoves for a suspect replica.
	if r.isSuspect(id) {
		return nil
	}
	log := state.Log(id)
	missed, _ := log.SplitRecoveries(r.findLastListing(log, replica))
	if len(missed) == 0 {
		return nil
	}
	return &archive.Origin{
		Log: id, LogName: log.Name, Replica: replica, Cause: archive.CauseLogRecovery,
		SharedOffset: slices.Min(log.ListRecoveryOffsets()[len(log.Recoveries)-len(missed):]),
	}
}

// findLastListing returns an entry with the recoveries that current had when it was last known to list replica.
func (r *reconciler) findLastListing(current *catalog.Log, replica ids.ReplicaID) *catalog.Log {
	log := r.started[current.ID].log
	if log == nil && r.initial != nil {
		log = r.initial.Log(current.ID)
	}
	if log != nil && log.ReplicaOn(replica.Node()) == replica {
		return log
	}
	// A durable copy without replica may have recoveries from before and after the move. Only the WAL tells them apart.
	generation := r.Node.FindRecoveryMark(current.ID, replica).ListedGeneration
	return &catalog.Log{Recoveries: current.Recoveries[:findRecoveryIndex(current, generation)+1]}
}

// findRecoveryIndex returns the index in log.Recoveries of the recovery that began generation, or -1.
func findRecoveryIndex(log *catalog.Log, generation uint32) int {
	return slices.IndexFunc(log.ListRecoveryPoints(), func(point ids.RecoveryPoint) bool { return point.Generation == generation })
}
