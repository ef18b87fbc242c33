package engine

import (
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// CreateSalvageCheckpoint returns a checkpoint, for Install, that covers all stored frames of a log whose own
// checkpoints are lost. It has no configuration. See sequencer.NewSalvagedState for index and keyWindow.
func (e *Engine) CreateSalvageCheckpoint(
	id ids.LogID, index uint64, keyWindow time.Duration, version ids.ClusterVersion,
) (checkpoint checkpoint.Checkpoint, err error) {
	err = e.receive(id, func(log *appliedLog) error {
		source := log.getImportStore()
		extent := source.Extent()
		records := sequencer.StoredRecords{
			FirstOffset: extent.Start.Offset, NextOffset: extent.End.Offset,
			FirstBytes: extent.Start.Byte, TotalBytes: extent.End.Byte, Timestamp: extent.End.Timestamp,
			MayHaveRecordProducers: version >= ids.ClusterVersion2,
		}
		err := source.ScanAnnotations(extent.Start.Offset, extent.End, func(annotation []byte) bool {
			records.LastKey, _ = sequencer.DecodeKey(annotation)
			return false
		})
		state := appliedState{
			index: index, term: 1, sequencer: sequencer.NewSalvagedState(records, index, keyWindow),
			storeState: storeState{extent: extent, firstKeyOffset: extent.Start.Offset, lastKey: records.LastKey},
		}
		if err == nil {
			_, err = state.loadKeys(source)
		}
		// Install would discard the frames if their keys are unreadable.
		if errors.Is(err, store.ErrCorrupt) {
			e.options.Logger.Warn("recovering a log without its idempotency keys", "log", id, "error", err)
			state.lastKey = sequencer.Key{}
			err = nil
		}
		checkpoint = state.createCheckpoint()
		return err
	})
	return checkpoint, err
}
