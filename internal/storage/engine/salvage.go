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
// checkpoints are lost or end earlier. It has the replica's cursors and no configuration.
// See sequencer.NewSalvagedState for index and keyWindow.
func (e *Engine) CreateSalvageCheckpoint(
	id ids.LogID, index uint64, keyWindow time.Duration, version ids.ClusterVersion,
) (checkpoint checkpoint.Checkpoint, err error) {
	replayed, err := e.replayOpenLog(id)
	if err != nil {
		return checkpoint, err
	}
	err = e.receive(id, func(log *appliedLog) error {
		source := log.getImportStore()
		// A replica without entries has inherited its store, and nothing would supply the frames after a gap again.
		if replayed.index == 0 {
			if err := source.AttachUnconnected(); err != nil {
				return err
			}
		}
		extent := source.Extent()
		records := sequencer.StoredRecords{
			FirstOffset: extent.Start.Offset, NextOffset: extent.End.Offset,
			FirstBytes: extent.Start.Byte, TotalBytes: extent.End.Byte, Timestamp: extent.End.Timestamp,
			Earlier:                replayed.sequencer,
			MayHaveRecordProducers: version >= ids.ClusterVersion2,
			MayHaveKeyExtension:    version >= ids.ClusterVersion3,
		}
		err := source.ScanAnnotations(extent.Start.Offset, extent.End, func(annotation []byte) bool {
			records.LastKey, _ = sequencer.DecodeKey(annotation)
			return false
		})
		state := appliedState{
			index: index, term: 1, sequencer: sequencer.NewSalvagedState(records, index, keyWindow),
			storeState: storeState{extent: extent, firstKeyOffset: extent.Start.Offset, lastKey: records.LastKey},
		}
		if errors.Is(err, store.ErrCorrupt) {
			state.firstKeyOffset, err = extent.End.Offset, nil
		} else if err == nil {
			_, err = state.dropUnreadableKeys(source)
		}
		if state.firstKeyOffset != extent.Start.Offset {
			e.logDroppedKeys(id, &state)
			state.separateLaterKeys(source)
		}
		checkpoint = state.createCheckpoint()
		return err
	})
	return checkpoint, err
}
