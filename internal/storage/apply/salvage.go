package apply

import (
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// SalvageState returns the state at index that continues after extent of source. replayed is the replica's own state, which
// may end before or after extent.
// uploaded is nil, or a state of the objects that reach extent. It replaces the last seal if extent is empty, and
// supplies the cursors if all seals are evicted.
// The keys before FirstKeyOffset are unreadable if that exceeds the start of the store.
func SalvageState(
	source *store.Store, extent store.Extent, replayed *State, uploaded *sequencer.AppliedState, index uint64, keyWindow time.Duration,
) (*State, error) {
	end, err := source.DescribeEnd(extent)
	if err != nil {
		return nil, err
	}
	records := sequencer.StoredRecords{
		FirstOffset: extent.Start.Offset, NextOffset: extent.End.Offset,
		FirstBytes: extent.Start.Byte, TotalBytes: extent.End.Byte, Timestamp: extent.End.Timestamp,
		Earlier: replayed.Sequencer,
	}
	if end.HasProgress {
		records.IsUpgraded, records.IsSegmentOpen, records.HistoryNonce = true, end.IsSegmentOpen, end.Segment.Nonce
		records.LogTime, records.TotalBytes = time.Duration(end.Progress.LogTime), end.Progress.TotalBytes
		records.FirstBytes = end.FirstTotalBytes
		if end.LastSeal == nil && replayed.Index == 0 {
			records.CursorSource = uploaded
		}
	} else if uploaded != nil && extent.Start == extent.End {
		// uploaded may end after extent, like the state from which a rollback starts.
		records.Earlier, records.IsUpgraded, records.HistoryNonce = uploaded, uploaded.IsUpgraded(), uploaded.HistoryNonce()
		records.TotalBytes = min(records.TotalBytes, uploaded.TotalBytes())
	} else if replayed.Extent.End.Byte > extent.End.Byte {
		// The stream's size includes all frame headers, for which a retention by size would remove records.
		records.TotalBytes = min(records.TotalBytes, replayed.Sequencer.TotalBytes())
	}
	records.Gaps, err = FindStoredGaps(source)
	if err != nil {
		return nil, err
	}
	if seal := end.LastSeal; seal != nil && seal.Index > replayed.Index {
		records.Earlier, err = sequencer.DecodeAppliedState(seal.SequencerState)
		if err != nil {
			return nil, err
		}
	}
	scanErr := source.ScanAnnotations(extent.Start.Offset, extent.End, func(annotation []byte) bool {
		key, err := sequencer.DecodeKey(annotation)
		return err == nil && records.AddKey(key, keyWindow)
	})
	if scanErr != nil && !errors.Is(scanErr, store.ErrCorrupt) && !errors.Is(scanErr, store.ErrNotLocal) {
		return nil, scanErr
	}
	state := &State{
		Index: index, Term: 1, Sequencer: sequencer.NewSalvagedState(records, index, keyWindow),
		storeState: storeState{
			Extent: extent, FirstKeyOffset: extent.Start.Offset, LastKey: records.LastKey,
			Segment: end.Segment, RecordsHash: end.RecordsHash,
		},
	}
	if replayed.Generation == source.Name().Generation && extent.Start.Byte <= replayed.Extent.Start.Byte {
		prefix := replayed.Sequencer.DescribeUploadedPrefix()
		if prefix.History.EndByte > extent.End.Byte {
			prefix.History.EndByte, prefix.History.EndOffset = extent.Start.Byte, extent.Start.Offset
		}
		state.Sequencer.KeepUploadedPrefix(prefix, replayed.GetFirstOffset(), extent.Start.Byte)
	}
	if scanErr != nil && records.LastKey == (sequencer.Key{}) {
		state.FirstKeyOffset = extent.End.Offset
	} else if _, err := state.DropUnreadableKeys(source); err != nil {
		return nil, err
	}
	return state, nil
}

// FindStoredGaps returns the gaps between the offsets of the frames in source.
func FindStoredGaps(source *store.Store) (gaps sequencer.Gaps, err error) {
	err = source.VisitOffsetGaps(func(start, end uint64) { gaps = append(gaps, sequencer.Gap{Start: start, End: end}) })
	return gaps, err
}
