package client

import (
	"errors"

	"github.com/saltmarsh/weir/internal/ids"
)

// selectGeneration returns reported, unless it comes from a node that knows fewer recoveries than known stands for.
func selectGeneration(known, reported uint32) uint32 {
	if ids.CountRecoveries(reported) < ids.CountRecoveries(known) {
		return known
	}
	return reported
}

// readHistory is the recovery generation of one log, to which the offsets that the application passes belong.
type readHistory struct {
	logID      uint64
	generation uint32
}

// getReadGeneration returns the generation of the application's offsets in the log logID, or nil if it has read none.
func (r *route) getReadGeneration(logID uint64) *uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if logID == 0 || r.readHistory.logID != logID {
		return nil
	}
	return new(r.readHistory.generation)
}

// getOffsetGeneration is getReadGeneration, unless entry is an offset that no earlier generation of logID has reached.
func (r *route) getOffsetGeneration(logID uint64, entry returnedOffset) *uint32 {
	if entry.logID == logID && r.origins.isBeyondEarlierGenerations(entry) {
		return &entry.generation
	}
	return r.getReadGeneration(logID)
}

// getStartGeneration is getOffsetGeneration for a read from start, which is zero for an unknown offset. It returns the
// earlier generation, because the application may have learned of a recovery through another consumer.
func (r *route) getStartGeneration(logID uint64, start returnedOffset) *uint32 {
	generation := r.getOffsetGeneration(logID, start)
	if start.logID == 0 {
		return generation
	}
	return selectEarlierGeneration(generation, &start.generation)
}

// selectEarlierGeneration ignores a nil argument, and prefers first.
func selectEarlierGeneration(first, second *uint32) *uint32 {
	if first == nil || (second != nil && ids.CountRecoveries(*second) < ids.CountRecoveries(*first)) {
		return second
	}
	return first
}

// voidsOffsets reports whether err tells of a deletion or recovery of the log from which the caller has read.
func voidsOffsets(err error) bool {
	failure, isFailure := errors.AsType[*Error](err)
	return isFailure && (errors.Is(err, ErrNotFound) || failure.RecoveryGeneration != 0)
}

// recordGeneration records the generation of a response. Only the first sets that of the application's offsets: another
// goroutine may hold an offset from before a recovery, and must still learn of it.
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

// recordRecoveryError advances the generation of the application's offsets if err tells it of a recovery.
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
