package apply

import (
	"cmp"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Replay advances a state over stored frames instead of entries, for a restore to a time between two checkpoints.
type Replay struct {
	state   State
	records sequencer.StoredRecords
}

// StartReplay begins at base. A base without a checkpoint has only an empty Extent and an empty Sequencer.
func StartReplay(base State) *Replay {
	earlier := base.Sequencer
	firstOffset := earlier.FirstOffset()
	if base.Index == 0 {
		firstOffset = base.Extent.Start.Offset
	}
	return &Replay{state: base, records: sequencer.StoredRecords{
		FirstOffset: firstOffset, FirstBytes: earlier.TotalBytes() - earlier.RetainedBytes(),
		IsUpgraded: true, IsSegmentOpen: earlier.IsSegmentOpen(), HistoryNonce: earlier.HistoryNonce(), Earlier: earlier,
	}}
}

// AddFrame takes the next frame. It fails for one of version 1, which lacks the log time.
func (r *Replay) AddFrame(frame store.FrameInfo) error {
	if frame.IsVersion1 {
		return fmt.Errorf("the record at offset %d precedes cluster version 4", frame.FirstOffset)
	}
	state, records := &r.state, &r.records
	state.Extent.End = frame.End
	records.LogTime, records.TotalBytes = time.Duration(frame.Progress.LogTime), frame.Progress.TotalBytes
	records.IsSegmentOpen = !frame.IsSeal
	if !frame.HasRecords {
		state.Segment, records.HistoryNonce = frame.Segment, frame.Segment.Nonce
		return nil
	}
	state.RecordsHash = frame.End.Hash
	if frame.FirstOffset > frame.Start.Offset {
		records.Gaps = append(records.Gaps, sequencer.Gap{Start: frame.Start.Offset, End: frame.FirstOffset})
	}
	if len(frame.Annotation) == 0 {
		return nil
	}
	var err error
	state.LastKey, err = sequencer.DecodeKey(frame.Annotation)
	return err
}

// Finish returns the state after the frames, of which there must be one. It has the cursors of the base, and no producers.
// See sequencer.NewSalvagedState for index.
func (r *Replay) Finish(index uint64) State {
	state, records := r.state, r.records
	records.NextOffset, records.Timestamp, records.LastKey = state.Extent.End.Offset, state.Extent.End.Timestamp, state.LastKey
	// The first entry of the restored log sets the window of its catalog.
	keyWindow := cmp.Or(records.Earlier.Settings().KeyWindow, sequencer.MaxDuration)
	state.Sequencer = sequencer.NewSalvagedState(records, index, keyWindow)
	return state
}
