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
// checkpoints are lost or end earlier. It has no configuration. Its cursors are those of the replica or, if that is newer,
// of the last seal. See sequencer.NewSalvagedState for index and keyWindow.
func (e *Engine) CreateSalvageCheckpoint(id ids.LogID, index uint64, keyWindow time.Duration) (checkpoint.Checkpoint, error) {
	replayed, err := e.replayOpenLog(id)
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	var salvaged checkpoint.Checkpoint
	err = e.receive(id, func(log *appliedLog) error {
		source := log.getImportStore()
		// A replica without entries has inherited its store, and nothing would supply the frames after a gap again.
		if replayed.index == 0 {
			if err := source.AttachUnconnected(); err != nil {
				return err
			}
		}
		state, err := e.salvageState(source, &replayed, index, keyWindow)
		if err == nil {
			salvaged = state.createCheckpoint()
		}
		return err
	})
	return salvaged, err
}

// salvageState returns the state at index that continues after the frames of source.
func (e *Engine) salvageState(source *store.Store, replayed *appliedState, index uint64, keyWindow time.Duration) (*appliedState, error) {
	extent := source.Extent()
	end, err := source.DescribeEnd()
	if err != nil {
		return nil, err
	}
	records := sequencer.StoredRecords{
		FirstOffset: extent.Start.Offset, NextOffset: extent.End.Offset,
		FirstBytes: extent.Start.Byte, TotalBytes: extent.End.Byte, Timestamp: extent.End.Timestamp,
		Earlier: replayed.sequencer,
	}
	if end.HasProgress {
		records.IsUpgraded, records.IsSegmentOpen, records.HistoryNonce = true, end.IsSegmentOpen, end.Segment.Nonce
		records.LogTime, records.TotalBytes = time.Duration(end.Progress.LogTime), end.Progress.TotalBytes
		records.FirstBytes = end.FirstTotalBytes
	}
	records.Gaps, err = findStoredGaps(source)
	if err != nil {
		return nil, err
	}
	if seal := end.LastSeal; seal != nil && seal.Index > replayed.index {
		records.Earlier, err = sequencer.DecodeAppliedState(seal.SequencerState)
		if err != nil {
			return nil, err
		}
	}
	scanErr := source.ScanAnnotations(extent.Start.Offset, extent.End, func(annotation []byte) bool {
		key, err := sequencer.DecodeKey(annotation)
		return err == nil && records.AddKey(key, keyWindow)
	})
	if scanErr != nil && !errors.Is(scanErr, store.ErrCorrupt) {
		return nil, scanErr
	}
	state := &appliedState{
		index: index, term: 1, sequencer: sequencer.NewSalvagedState(records, index, keyWindow),
		storeState: storeState{
			extent: extent, firstKeyOffset: extent.Start.Offset, lastKey: records.LastKey,
			segment: end.Segment, recordsHash: end.RecordsHash,
		},
	}
	if scanErr != nil && records.LastKey == (sequencer.Key{}) {
		state.firstKeyOffset = extent.End.Offset
	} else if _, err := state.dropUnreadableKeys(source); err != nil {
		return nil, err
	}
	if state.firstKeyOffset != extent.Start.Offset {
		e.logDroppedKeys(source.Name().Log, state)
	}
	return state, nil
}
