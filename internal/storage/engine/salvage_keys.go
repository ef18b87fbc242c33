package engine

// This file lets a forced recovery continue a replica whose idempotency keys are partly unreadable.

import (
	"errors"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// dropUnreadableKeys makes loadKeys begin after the last segment whose keys are unreadable, and returns its result.
func (s *appliedState) dropUnreadableKeys(source *store.Store) ([]sequencer.Key, error) {
	if keys, err := s.loadKeys(source); !errors.Is(err, store.ErrCorrupt) {
		return keys, err
	}
	firstOffset := max(s.firstKeyOffset, s.getFirstOffset())
	s.firstKeyOffset = s.extent.End.Offset
	// The scan ends with the error of loadKeys.
	_ = source.ScanAnnotations(firstOffset, s.extent.End, func(annotation []byte) bool {
		key, err := sequencer.DecodeKey(annotation)
		if err == nil {
			s.firstKeyOffset = key.Offset
		}
		return err == nil
	})
	return s.loadKeys(source)
}

// DropUnreadableKeys durably removes the unreadable idempotency keys from the checkpoint of the given replica of log
// id, which is not open. It returns the checkpoint for Open.
func (e *Engine) DropUnreadableKeys(
	id ids.LogID, replicaID ids.ReplicaID, saved checkpoint.Checkpoint,
) (checkpoint.Checkpoint, error) {
	state, err := decodeAppliedState(saved)
	if err != nil {
		return saved, err
	}
	e.orphanMutex.Lock()
	defer e.orphanMutex.Unlock()
	name := store.Name{Log: id, Generation: state.generation}
	primary, err := e.directory.OpenCheckpoint(name, state.extent, state.lastBlock, state.firstFrameHash)
	if err != nil {
		return saved, err
	}
	defer primary.Close()
	firstKeyOffset := state.firstKeyOffset
	if _, err := state.dropUnreadableKeys(primary); err != nil || state.firstKeyOffset == firstKeyOffset {
		return saved, err
	}
	e.logDroppedKeys(id, &state)
	return e.rewriteCheckpoint(id, replicaID, &state)
}

func (e *Engine) logDroppedKeys(id ids.LogID, state *appliedState) {
	e.options.Logger.Warn("recovering a log without the idempotency keys of its damaged and earlier segments",
		"log", id, "first_key_offset", state.firstKeyOffset)
}
