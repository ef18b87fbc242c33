package engine

// This file lets a forced recovery end a log where its first missing range begins. The steps are:
//
//  1. The caller archives Rollback.Suffix.
//  2. InstallRollback writes a checkpoint that ends before the range. After a crash, the later segments are unconnected.
//  3. InstallRollback removes those segments.

import (
	"context"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Rollback divides a log at its first missing range.
type Rollback struct {
	// Checkpoint is like a result of CreateSalvageCheckpoint, but ends at PrefixEndOffset.
	Checkpoint      checkpoint.Checkpoint
	PrefixEndOffset uint64
	// Suffix has the later records of the store and of the WAL, which end at SuffixEndOffset.
	Suffix          Excerpt
	SuffixEndOffset uint64
}

// PlanRollback changes nothing. The log id must be open. See CreateSalvageCheckpoint for index and keyWindow.
func (e *Engine) PlanRollback(id ids.LogID, index uint64, keyWindow time.Duration) (rollback Rollback, err error) {
	replayed, unapplied, err := e.replayUnapplied(id)
	if err != nil {
		return rollback, err
	}
	err = e.readView(id, func(v *view) error {
		local := v.store.ListLocalExtents(store.Extent{Start: replayed.Extent.Start, End: unapplied.Start})
		if len(local) == 1 {
			return fmt.Errorf("log %d has no missing range", id)
		}
		state, err := apply.SalvageState(v.store, local[0], &replayed, nil, index, keyWindow)
		if err != nil {
			return err
		}
		if state.FirstKeyOffset != state.Extent.Start.Offset {
			e.logDroppedKeys(id, state)
		}
		rollback = Rollback{
			Checkpoint: state.CreateCheckpoint(), PrefixEndOffset: local[0].End.Offset,
			Suffix: newExcerpt(v, local[1:]), SuffixEndOffset: unapplied.End.Offset,
		}
		if unapplied.End.Offset > unapplied.Start.Offset {
			rollback.Suffix.unapplied = unapplied
			rollback.Suffix.extents[store.ReplayedGeneration] = store.Extent{Start: unapplied.Start, End: unapplied.End}
		}
		return nil
	})
	return rollback, err
}

// InstallRollback is InstallSalvage for Rollback.Checkpoint. It then removes the frames after that checkpoint.
func (im *importer) InstallRollback(ctx context.Context, id ids.LogID, saved checkpoint.Checkpoint) error {
	return im.installCheckpoint(ctx, id, saved, true, func(log *appliedLog, state apply.State, firstKeyOffset uint64) error {
		if err := im.installWhole(log, state, firstKeyOffset); err != nil {
			return err
		}
		return im.discardUnapplied(log)
	})
}
