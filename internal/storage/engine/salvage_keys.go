package engine

// This file lets a forced recovery continue a replica whose idempotency keys are partly unreadable.

import (
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// DropUnreadableKeys durably removes the unreadable idempotency keys from the checkpoint of the given replica of log
// id, which is not open. It returns the checkpoint for Open.
func (e *Engine) DropUnreadableKeys(
	id ids.LogID, replicaID ids.ReplicaID, saved checkpoint.Checkpoint,
) (checkpoint.Checkpoint, error) {
	state, err := apply.DecodeState(saved)
	if err != nil {
		return saved, err
	}
	e.orphanMutex.Lock()
	defer e.orphanMutex.Unlock()
	name := store.Name{Log: id, Generation: state.Generation}
	primary, err := e.directory.OpenCheckpoint(name, state.Extent, state.GetFirstOffset(), state.LastBlock, state.FirstFrameHash)
	if err != nil {
		return saved, err
	}
	defer primary.Close()
	firstKeyOffset := state.FirstKeyOffset
	if _, err := state.DropUnreadableKeys(primary); err != nil || state.FirstKeyOffset == firstKeyOffset {
		return saved, err
	}
	e.logDroppedKeys(id, &state)
	return e.rewriteCheckpoint(id, replicaID, &state)
}

// FindSealedState returns the state in the last seal of log id, or nil if none is readable. The log need not be open. It blocks on disk.
func (e *Engine) FindSealedState(id ids.LogID) (state *sequencer.AppliedState) {
	var lastIndex uint64
	readSeal := func(source *store.Store) error {
		end, err := source.DescribeEnd(source.Extent())
		if seal := end.LastSeal; err == nil && seal != nil && seal.Index > lastIndex {
			if decoded, err := sequencer.DecodeAppliedState(seal.SequencerState); err == nil {
				state, lastIndex = decoded, seal.Index
			}
		}
		return nil
	}
	if err := e.receive(id, func(log *appliedLog) error { return readSeal(log.getImportStore()) }); err != nil {
		_ = e.inspectStores(id, func(v *view) error { return readSeal(v.store) })
	}
	return state
}

func (e *Engine) logDroppedKeys(id ids.LogID, state *apply.State) {
	e.options.Logger.Warn("recovering a log without the idempotency keys of its damaged and earlier segments",
		"log", id, "first_key_offset", state.FirstKeyOffset)
}
