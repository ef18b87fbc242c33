package engine

import (
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// SnapshotUnapplied is Snapshot after the durable entries up to commitIndex. It writes nothing, so it succeeds on a full disk.
// unapplied has the frames that the store lacks, which the backlog limit bounds.
func (e *Engine) SnapshotUnapplied(id ids.LogID, commitIndex uint64) (saved checkpoint.Checkpoint, unapplied store.Chunk, err error) {
	saved, _, err = e.Snapshot(id)
	if err != nil || saved.Index >= commitIndex {
		return saved, unapplied, err
	}
	state, err := apply.DecodeState(saved)
	if err != nil {
		return saved, unapplied, err
	}
	unapplied.Start = state.Extent.End
	err = e.readView(id, func(v *view) error {
		keys, err := state.LoadKeys(v.store)
		if err != nil {
			return err
		}
		return e.visitReplayedFrames(id, &state, keys, commitIndex, func(chunk store.Chunk) error {
			unapplied.Frames = append(unapplied.Frames, chunk.Frames...)
			return nil
		})
	})
	unapplied.End = state.Extent.End
	return state.CreateCheckpoint(), unapplied, err
}
