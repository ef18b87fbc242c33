package shard

import (
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// RecoveryPoints lists forced recoveries. A replica that a recovery has dropped keeps its last value, so its
// answers are never labelled with a later generation.
type RecoveryPoints []ids.RecoveryPoint

// GetRecoveryPoints returns those of the registered replica of log, or nil.
func (set *Set) GetRecoveryPoints(log ids.LogID) RecoveryPoints {
	if hosted := set.FindReplica(log); hosted != nil {
		return *hosted.recoveryPoints.Load()
	}
	return nil
}

// GetGeneration returns the generation of the last recovery, or 0.
func (r RecoveryPoints) GetGeneration() uint32 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].Generation
}

// checkGeneration refuses a client that has seen a recovery which this replica is not part of.
func (r RecoveryPoints) checkGeneration(generation uint32) error {
	if ids.CountRecoveries(generation) > ids.CountRecoveries(r.GetGeneration()) {
		return &NotLeaderError{}
	}
	return nil
}

// CheckOffset fails unless the records below offset are those that the log had in generation. Either may be nil.
func (r RecoveryPoints) CheckOffset(offset *uint64, generation *uint32) error {
	if generation == nil {
		return nil
	}
	if err := r.checkGeneration(*generation); err != nil || offset == nil {
		return err
	}
	recoveryOffset := ids.FindSharedOffset(r, ids.FindOffsetGeneration(r, *offset, *generation))
	if *offset <= recoveryOffset {
		return nil
	}
	return r.newRecoveryError(*offset, recoveryOffset)
}

// ExplainAbsence returns the error for an offset at which no record of the log ends, or nil unless a recovery is the cause.
func (r RecoveryPoints) ExplainAbsence(offset uint64) error {
	if recoveryOffset, isLost := ids.FindLossOffset(r, offset); isLost {
		return r.newRecoveryError(offset, recoveryOffset)
	}
	return nil
}

// IsInLostPrefix reports whether a recovery has continued the log without its first records, including that at offset.
func (r RecoveryPoints) IsInLostPrefix(offset uint64) bool {
	return slices.ContainsFunc(r, func(point ids.RecoveryPoint) bool { return point.Offset <= offset && offset < point.LostPrefixEnd })
}

func (r RecoveryPoints) newRecoveryError(offset, recoveryOffset uint64) error {
	err := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
		"offset=%d is from before a forced recovery, which may have replaced the records from recovery_offset=%d on",
		offset, recoveryOffset)
	err.RecoveryGeneration = r.GetGeneration()
	err.RecoveryOffset = recoveryOffset
	return err
}
