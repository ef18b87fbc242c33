package node

import (
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// recoveryOffsets is ReplicaSpec.RecoveryOffsets. A replica that a recovery has dropped keeps its last value, so its
// answers are never labelled with a later generation.
type recoveryOffsets []uint64

func (n *Node) getRecoveryOffsets(log ids.LogID) recoveryOffsets {
	if hosted := n.findReplica(log); hosted != nil {
		return *hosted.recoveryOffsets.Load()
	}
	return nil
}

func (r recoveryOffsets) getGeneration() uint32 { return uint32(len(r)) }

// checkGeneration refuses a client that has seen a recovery which this replica is not part of.
func (r recoveryOffsets) checkGeneration(generation uint32) error {
	if generation > r.getGeneration() {
		return &NotLeaderError{}
	}
	return nil
}

// checkOffset fails unless the records below offset are those that the log had in generation. Either may be nil.
func (r recoveryOffsets) checkOffset(offset *uint64, generation *uint32) error {
	if generation == nil {
		return nil
	}
	if offset == nil || *generation >= r.getGeneration() {
		return r.checkGeneration(*generation)
	}
	recoveryOffset := slices.Min(r[*generation:])
	if *offset <= recoveryOffset {
		return nil
	}
	err := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
		"offset=%d is from before a forced recovery, which may have replaced the records from recovery_offset=%d on",
		*offset, recoveryOffset)
	err.RecoveryGeneration = r.getGeneration()
	err.RecoveryOffset = recoveryOffset
	return err
}
