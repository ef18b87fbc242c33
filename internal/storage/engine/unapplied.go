package engine

import (
	"math"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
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
	err = e.readView(id, func(v *view) error {
		keys, err := state.LoadKeys(v.store)
		if err != nil {
			return err
		}
		unapplied, err = e.collectReplayedFrames(id, &state, keys, commitIndex)
		return err
	})
	return state.CreateCheckpoint(), unapplied, err
}

// collectReplayedFrames is visitReplayedFrames with all frames in one chunk.
func (e *Engine) collectReplayedFrames(id ids.LogID, state *apply.State, keys []sequencer.Key, lastIndex uint64) (store.Chunk, error) {
	collected := store.Chunk{Start: state.Extent.End}
	err := e.visitReplayedFrames(id, state, keys, lastIndex, func(chunk store.Chunk) error {
		collected.Frames = append(collected.Frames, chunk.Frames...)
		return nil
	})
	collected.End = state.Extent.End
	return collected, err
}

// replayUnapplied returns the state of the open log id after all its durable entries, and the frames that it has yet to apply.
func (e *Engine) replayUnapplied(id ids.LogID) (state apply.State, unapplied store.Chunk, err error) {
	saved, _, err := e.Snapshot(id)
	if err != nil {
		return state, unapplied, err
	}
	state, err = apply.DecodeState(saved)
	if err != nil {
		return state, unapplied, err
	}
	err = e.readView(id, func(v *view) (err error) {
		unapplied, err = e.collectReplayedFrames(id, &state, e.loadReadableKeys(&state, v.store), math.MaxUint64)
		return err
	})
	return state, unapplied, err
}
