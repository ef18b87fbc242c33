package apply

// This file turns the effect of an entry into frames. Every replica must build the same bytes.

import (
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// appendFrames appends the frames of the entry that s.Sequencer has just applied: a header, its records and a seal, each
// if effect asks for it.
func (s *State) appendFrames(frames []byte, log ids.LogID, result *sequencer.Result, effect *sequencer.Effect) []byte {
	progress := store.Progress{LogTime: int64(effect.LogTime), TotalBytes: effect.TotalBytes}
	if effect.BeginsSegment {
		s.Segment = store.SegmentID{Log: log, Nonce: effect.HistoryNonce, Start: s.Extent.End}
		before := store.Progress{LogTime: progress.LogTime, TotalBytes: progress.TotalBytes - uint64(len(effect.Records))}
		frames, s.Extent.End = store.AppendHeaderFrame(frames, s.Segment, before)
	}
	if result.Outcome == sequencer.OutcomeStored {
		frames = s.appendRecordsFrame(frames, result, effect, progress)
	}
	if effect.SealsSegment {
		seal := store.Seal{Segment: s.Segment, Index: s.Index, Term: s.Term, SequencerState: s.Sequencer.Encode(nil)}
		frames, s.Extent.End = store.AppendSealFrame(frames, s.Extent.End, seal, progress)
	}
	return frames
}

func (s *State) appendRecordsFrame(
	frames []byte, result *sequencer.Result, effect *sequencer.Effect, progress store.Progress,
) []byte {
	batch := store.Batch{
		Timestamp: result.Timestamp, RecordCount: result.RecordCount, Records: effect.Records, IsCompressed: effect.IsCompressed,
	}
	var annotation [sequencer.EncodedKeyBytes]byte
	if effect.HasKey {
		if !s.Sequencer.IsKeyRecent(&s.LastKey) {
			s.FirstKeyOffset = effect.Key.Offset
		}
		s.LastKey = effect.Key
		batch.Annotation = sequencer.AppendKey(annotation[:0], &effect.Key)
	}
	if effect.IsUpgraded {
		batch.Offset, batch.BodyHash = result.Offset, effect.BodyHash
		frames, s.Extent.End = store.AppendRecordsFrame(frames, s.Extent.End, batch, progress)
	} else {
		frames, s.Extent.End = store.AppendFrame(frames, s.Extent.End, batch)
	}
	s.RecordsHash = s.Extent.End.Hash
	return frames
}
