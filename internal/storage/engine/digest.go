package engine

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Digest identifies the records that a replica has applied. Replicas with one AppliedIndex have one Digest.
type Digest struct {
	AppliedIndex uint64
	NextOffset   uint64
	// Hash is the running hash of the records below NextOffset.
	Hash uint64
}

func (v *view) getDigest() Digest {
	return Digest{AppliedIndex: v.index, NextOffset: v.extent.End.Offset, Hash: v.extent.End.Hash}
}

// GetDigest returns the digest of the log's applied state. It reads no file.
func (e *Engine) GetDigest(id ids.LogID) (digest Digest, err error) {
	err = e.readView(id, func(v *view) error {
		digest = v.getDigest()
		return nil
	})
	return digest, err
}

// CheckDigest returns nil if the log's history contains other, and store.ErrDiverged if it cannot. It returns
// ErrNotApplied if the log has not reached other, and store.ErrTrimmed if retention has removed that position.
// ctx limits the wait for the disk, which only a digest far behind the log needs.
func (e *Engine) CheckDigest(ctx context.Context, id ids.LogID, other Digest) error {
	return e.readView(id, func(v *view) error {
		local := v.getDigest()
		switch {
		case local == other:
			return nil
		case local.AppliedIndex < other.AppliedIndex && local.NextOffset <= other.NextOffset:
			return ErrNotApplied
		case local.AppliedIndex > other.AppliedIndex && local.NextOffset >= other.NextOffset:
			position, err := v.store.SeekOffsetInClass(ctx, iosched.Maintenance, other.NextOffset, v.extent.End)
			if err != nil || (position.Offset == other.NextOffset && position.Hash == other.Hash) {
				return err
			}
		}
		return fmt.Errorf("%w: the history up to %+v does not contain %+v", store.ErrDiverged, local, other)
	})
}
