package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/repair"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Digest identifies what a replica has applied.
type Digest struct {
	AppliedIndex uint64
	NextOffset   uint64
	// Hash is the running hash of the records below NextOffset, with their idempotency keys.
	Hash uint64
	// StateHash covers all other replicated state at AppliedIndex. It is 0 if that is unknown.
	StateHash uint64
	// Sample is the newest one since the replica was opened or installed a snapshot.
	Sample apply.StateSample
}

// computeStateHash returns the hash of the state at index, or 0 if apply has passed index or may be waiting for the disk.
func (l *appliedLog) computeStateHash(index uint64) uint64 {
	if !l.stateMutex.TryLock() {
		return 0
	}
	defer l.stateMutex.Unlock()
	if l.state.Index != index {
		return 0
	}
	if l.lastStateHash.Index != index {
		l.lastStateHash = apply.StateSample{Index: index, Hash: l.state.ComputeHash()}
	}
	return l.lastStateHash.Hash
}

// getDigest leaves StateHash unknown.
func (v *view) getDigest() Digest {
	return Digest{AppliedIndex: v.index, NextOffset: v.extent.End.Offset, Hash: v.recordsHash, Sample: v.samples[0]}
}

// GetDigest returns the digest of the log's applied state. It does not wait for the disk.
func (e *Engine) GetDigest(id ids.LogID) (Digest, error) {
	log, err := e.getLog(id)
	if err != nil {
		return Digest{}, err
	}
	digest := log.view.Load().getDigest()
	digest.StateHash = log.computeStateHash(digest.AppliedIndex)
	return digest, nil
}

// CheckDigest returns nil if the log's history contains other, and store.ErrDiverged if it cannot. It returns
// ErrNotApplied if only a later call can tell, and store.ErrTrimmed if retention has removed that position.
// ctx limits the wait for the disk, which only a digest far behind the log needs.
func (e *Engine) CheckDigest(ctx context.Context, id ids.LogID, other Digest) error {
	log, err := e.getLog(id)
	if err != nil {
		return err
	}
	return e.readView(id, func(v *view) error {
		local := v.getDigest()
		if local.AppliedIndex == other.AppliedIndex {
			local.StateHash = log.computeStateHash(local.AppliedIndex)
		}
		if apply.AreHashesInConflict(local.StateHash, other.StateHash) ||
			(other.Sample.Index <= local.AppliedIndex && v.samples.ContradictsSample(other.Sample)) {
			return fmt.Errorf("%w: the state %+v contradicts %+v", store.ErrDiverged, local, other)
		}
		if err := v.checkRecords(ctx, other); err != nil {
			return err
		}
		if local.AppliedIndex == other.AppliedIndex && local.StateHash == 0 && other.StateHash != 0 {
			return ErrNotApplied
		}
		return nil
	})
}

func (v *view) checkRecords(ctx context.Context, other Digest) error {
	local := v.getDigest()
	switch {
	case local.AppliedIndex == other.AppliedIndex && local.NextOffset == other.NextOffset && local.Hash == other.Hash:
		return nil
	case local.AppliedIndex < other.AppliedIndex && local.NextOffset <= other.NextOffset:
		return ErrNotApplied
	case local.AppliedIndex > other.AppliedIndex && local.NextOffset >= other.NextOffset:
		hash, err := v.findRecordsHash(ctx, iosched.Maintenance, other.NextOffset)
		if !errors.Is(err, ErrNotApplied) && (err != nil || hash == other.Hash) {
			return err
		}
	}
	return fmt.Errorf("%w: the history up to %+v does not contain %+v", store.ErrDiverged, local, other)
}

// findRecordsHash returns the running hash after the frame whose records end at nextOffset, or ErrNotApplied if there is none.
func (v *view) findRecordsHash(ctx context.Context, class iosched.Class, nextOffset uint64) (uint64, error) {
	if nextOffset == v.extent.End.Offset {
		return v.recordsHash, nil
	}
	positions, err := v.store.ListOffsetPositions(ctx, class, nextOffset, v.extent.End)
	switch {
	case err != nil:
		return 0, err
	case len(positions) == 0:
		return 0, fmt.Errorf("%w: nextOffset=%d", ErrNotApplied, nextOffset)
	case positions[0].Byte > 0 && positions[0].Byte <= v.store.Extent().Start.Byte && v.isUpgraded:
		// The trimmed segment may end with a seal.
		return 0, fmt.Errorf("%w: the records end at nextOffset=%d in a removed segment", store.ErrTrimmed, nextOffset)
	}
	return positions[0].Hash, nil
}

// ComputeHash verifies the retained bytes on disk and returns the running hash of the records below
// nextOffset, which must be an applied append boundary. The hash is equal on all replicas, whatever each
// has trimmed. A replica with a missing range has none.
func (e *Engine) ComputeHash(ctx context.Context, id ids.LogID, nextOffset uint64) (hash uint64, err error) {
	err = e.readView(id, func(v *view) error {
		if missing := v.listMissingRanges(); len(missing) > 0 {
			return fmt.Errorf("%w: offsets %d to %d", ErrNotLocal, max(missing[0].Start.Offset, v.firstOffset), missing[0].End.Offset)
		}
		hash, err = v.findRecordsHash(ctx, iosched.ClientRead, nextOffset)
		if err != nil {
			return err
		}
		limit, err := v.store.SeekOffset(nextOffset, v.extent.End)
		if err != nil {
			return err
		}
		target := v.getRepairTarget()
		target.Extent.End = limit
		return repair.Verify(ctx, e.options.Scheduler, iosched.ClientRead, target)
	})
	return hash, err
}
