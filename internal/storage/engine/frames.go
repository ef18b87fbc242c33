package engine

// This file turns the effect of an entry into frames. Every replica must build the same bytes.

import (
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// appendFrames appends the frames of the entry that s.sequencer has just applied: a header, its records and a seal, each
// if effect asks for it.
func (s *appliedState) appendFrames(frames []byte, log ids.LogID, result *sequencer.Result, effect *sequencer.Effect) []byte {
	progress := store.Progress{LogTime: int64(effect.LogTime), TotalBytes: effect.TotalBytes}
	if effect.BeginsSegment {
		s.segment = store.SegmentID{Log: log, Nonce: effect.HistoryNonce, Start: s.extent.End}
		before := store.Progress{LogTime: progress.LogTime, TotalBytes: progress.TotalBytes - uint64(len(effect.Records))}
		frames, s.extent.End = store.AppendHeaderFrame(frames, s.segment, before)
	}
	if result.Outcome == sequencer.OutcomeStored {
		frames = s.appendRecordsFrame(frames, result, effect, progress)
	}
	if effect.SealsSegment {
		seal := store.Seal{Segment: s.segment, Index: s.index, Term: s.term, SequencerState: s.sequencer.Encode(nil)}
		frames, s.extent.End = store.AppendSealFrame(frames, s.extent.End, seal, progress)
	}
	return frames
}

func (s *appliedState) appendRecordsFrame(
	frames []byte, result *sequencer.Result, effect *sequencer.Effect, progress store.Progress,
) []byte {
	batch := store.Batch{Timestamp: result.Timestamp, RecordCount: result.RecordCount, Records: effect.Records}
	var annotation [sequencer.EncodedKeyBytes]byte
	if effect.HasKey {
		if !s.sequencer.IsKeyLive(&s.lastKey) {
			s.firstKeyOffset = effect.Key.Offset
		}
		s.lastKey = effect.Key
		batch.Annotation = sequencer.AppendKey(annotation[:0], &effect.Key)
	}
	if effect.IsUpgraded {
		batch.Offset, batch.BodyHash = result.Offset, effect.BodyHash
		frames, s.extent.End = store.AppendRecordsFrame(frames, s.extent.End, batch, progress)
	} else {
		frames, s.extent.End = store.AppendFrame(frames, s.extent.End, batch)
	}
	s.recordsHash = s.extent.End.Hash
	return frames
}
