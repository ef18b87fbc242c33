package engine

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
)

// CreateSalvageCheckpoint returns a checkpoint, for Install, that covers all stored frames of a log whose own
// checkpoints are lost or end earlier. It has no configuration. Its cursors are those of the replica or, if that is newer,
// of the last seal. See sequencer.NewSalvagedState for index and keyWindow, and apply.SalvageState for uploaded.
func (e *Engine) CreateSalvageCheckpoint(
	id ids.LogID, uploaded *sequencer.AppliedState, index uint64, keyWindow time.Duration,
) (checkpoint.Checkpoint, error) {
	replayed, err := e.replayOpenLog(id)
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	var salvaged checkpoint.Checkpoint
	err = e.receive(id, func(log *appliedLog) error {
		source := log.getImportStore()
		// A replica without entries has inherited its store, and nothing would supply the frames after a gap again.
		if replayed.Index == 0 {
			if err := source.AttachUnconnected(); err != nil {
				return err
			}
		}
		state, err := apply.SalvageState(source, source.Extent(), &replayed, uploaded, index, keyWindow)
		if err != nil {
			return err
		}
		if state.FirstKeyOffset != state.Extent.Start.Offset {
			e.logDroppedKeys(id, state)
		}
		salvaged = state.CreateCheckpoint()
		return nil
	})
	return salvaged, err
}
