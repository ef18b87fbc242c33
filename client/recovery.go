package client

import (
	"errors"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// selectGeneration returns reported, unless it comes from a node that knows fewer recoveries than known stands for.
func selectGeneration(known, reported uint32) uint32 {
	if ids.CountRecoveries(reported) < ids.CountRecoveries(known) {
		return known
	}
	return reported
}

// followCatalogHistory lowers the recovery generation if result is from a recovered catalog that lacks recoveries of the log, as
// after a rollback to a copy of the nodes' directories. It requires r.mutex.
func (r *route) followCatalogHistory(result *weirv1.Route) {
	if result.LogId != r.logID {
		r.catalogHistoryID, r.undoneGeneration = 0, 0
	} else if result.CatalogHistoryId > r.catalogHistoryID && selectGeneration(r.recoveryGeneration, result.RecoveryGeneration) != result.RecoveryGeneration {
		r.undoneGeneration, r.recoveryGeneration, r.leader = r.recoveryGeneration, result.RecoveryGeneration, nil
		r.readHistory.generation = r.translateGeneration(r.readHistory.generation)
	}
	r.catalogHistoryID = max(r.catalogHistoryID, result.CatalogHistoryId)
}

// translateGeneration replaces an undone generation, for which the replicas would wait, by one of another branch of the present
// count. They refuse its offsets. It requires r.mutex.
func (r *route) translateGeneration(generation uint32) uint32 {
	if count := ids.CountRecoveries(generation); count > ids.CountRecoveries(r.recoveryGeneration) && count <= ids.CountRecoveries(r.undoneGeneration) {
		return r.recoveryGeneration ^ 1
	}
	return generation
}

// selectReadGeneration returns the generation of a read of the log logID from a position in generation, which may be nil.
func (r *route) selectReadGeneration(logID uint64, generation *uint32) *uint32 {
	if generation == nil {
		return r.getReadGeneration(logID)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return new(r.translateGeneration(*generation))
}

// readHistory is the recovery generation in which the application has begun to read one log, or of which an error has
// told it. Calls with a plain offset send it. A replica that the recovery has dropped then refuses them, and the client
// learns once of a recovery that could not skip every lost offset.
type readHistory struct {
	logID      uint64
	generation uint32
}

// getReadGeneration returns nil if the application has not read the log logID.
func (r *route) getReadGeneration(logID uint64) *uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readHistory.logID != logID {
		return nil
	}
	return new(r.readHistory.generation)
}

// checkCluster refuses the first offset, which may be nil, that the application passes to the log logID after it has
// read a log of another cluster. That cluster's offsets are unknown to this one.
func (r *route) checkCluster(logID uint64, offset *uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	formerID := r.readHistory.logID
	if offset == nil || *offset == 0 || formerID == 0 || ids.IsSameCluster(ids.LogID(formerID), ids.LogID(logID)) {
		return nil
	}
	r.readHistory = readHistory{}
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND,
		"offset=%d may belong to the log %q of another cluster, with log_id=%d", *offset, r.log, formerID)
}

// recordGeneration records the generation of a response.
func (r *route) recordGeneration(logID uint64, generation uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readHistory.logID != logID {
		r.readHistory = readHistory{logID: logID, generation: generation}
	}
	if r.logID == logID {
		r.recoveryGeneration = selectGeneration(r.recoveryGeneration, generation)
	}
}

// recordRecoveryError advances r.readHistory if err tells the application of a recovery.
func (r *route) recordRecoveryError(err error) {
	failure, isFailure := errors.AsType[*Error](err)
	if !isFailure || failure.RecoveryGeneration == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readHistory.generation = selectGeneration(r.readHistory.generation, failure.RecoveryGeneration)
	if r.logID == r.readHistory.logID {
		r.recoveryGeneration = selectGeneration(r.recoveryGeneration, failure.RecoveryGeneration)
	}
}
