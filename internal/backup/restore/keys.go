package restore

// This file finds the idempotency keys of a restored state: the older ones in key objects, and the others in frames.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// keyPlan follows from the checkpoint of a State.
type keyPlan struct {
	// objectOffsets are read from uploads. Beyond the checkpoint's mark, a key object is newer than the checkpoint and may lack a key that
	// has expired in between, so the frames are preferred there.
	objectOffsets keyindex.Range
	uploads       []bucket.KeyUpload
	// markOffset is sequencer.Uploads.KeyOffset.
	markOffset uint64
	// keylessOffsets have no live key, which saves the read of their frames.
	keylessOffsets keyindex.Range
}

// planKeys must precede every change of the checkpoint in s.
func (s *State) planKeys(ctx context.Context) (err error) {
	state := s.Sequencer
	recentFloor := state.RecentKeyFloor()
	s.keys.objectOffsets = keyindex.Range{
		Start: state.KeyFloor(), End: min(recentFloor, max(state.FindFirstUnsavedKeyOffset(), state.FirstOffset())),
	}
	s.keys.markOffset = state.Uploads().KeyOffset
	s.keys.keylessOffsets = keyindex.Range{Start: recentFloor, End: s.FindFirstRecentKeyOffset()}
	if s.keys.objectOffsets.Start < s.keys.objectOffsets.End {
		s.keys.uploads, err = s.stream.ListKeyUploads(ctx)
	}
	return err
}

// listLostKeyRanges returns the offsets that may have live keys, but have neither records nor key objects.
func (s *State) listLostKeyRanges() []keyindex.Range {
	var present []keyindex.Range
	for _, upload := range s.keys.uploads {
		present = append(present, upload.Offsets())
	}
	trimmed := keyindex.Range{Start: s.Sequencer.KeyFloor(), End: min(s.keys.objectOffsets.End, s.Sequencer.FirstOffset())}
	return keyindex.SubtractRanges(trimmed, present)
}

// MayLoseKeys reports whether records that retention has removed may have had live keys that no key object has.
func (s *State) MayLoseKeys() bool { return len(s.listLostKeyRanges()) > 0 }

// ReadKeys passes all of offsets to write, with the keys that the backup has of them. It omits only the keys that
// MayLoseKeys has announced, and those of the records that the backup has lost, which sets FrameLoss.
func (s *State) ReadKeys(ctx context.Context, offsets keyindex.Range, write keyindex.KeyWriter) error {
	var written []keyindex.Range
	objectOffsets := keyindex.Range{Start: offsets.Start, End: min(offsets.End, s.keys.objectOffsets.End)}
	objectErr := s.stream.ReadKeyUploads(ctx, s.keys.uploads, objectOffsets, func(part keyindex.Range, keys keyindex.KeySequence) error {
		err := write(part, keys)
		if err == nil {
			written = append(written, part)
		}
		return err
	})
	if objectErr != nil && !isLoss(objectErr) {
		return objectErr
	}
	skipped := append(s.listLostKeyRanges(), s.keys.keylessOffsets)
	for _, missing := range keyindex.SubtractRanges(offsets, written) {
		batch := keyBatch{start: missing.Start, write: write}
		for _, part := range keyindex.SubtractRanges(missing, skipped) {
			if part.Start < s.Sequencer.FirstOffset() && objectErr != nil {
				return objectErr
			}
			if err := s.visitFrameKeys(ctx, part, batch.addKey); err != nil {
				return err
			}
		}
		if err := batch.writeKeys(missing.End); err != nil {
			return err
		}
	}
	return nil
}

// verifyKeys reads the key objects that a restore would.
func (s *State) verifyKeys(ctx context.Context) error {
	if lost := s.listLostKeyRanges(); len(lost) > 0 && lost[0].Start < s.keys.markOffset {
		return fmt.Errorf("%w: no object has the idempotency keys from offset %d to %d", bucket.ErrGap, lost[0].Start, lost[0].End)
	}
	offsets := keyindex.Range{Start: s.Sequencer.KeyFloor(), End: s.keys.objectOffsets.End}
	return s.ReadKeys(ctx, offsets, func(_ keyindex.Range, keys keyindex.KeySequence) error {
		for _, err := range keys {
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// keyBatch divides keys that arrive in offset order into ranges of bucket.KeyBatchCount keys.
type keyBatch struct {
	start uint64
	keys  []sequencer.Key
	write keyindex.KeyWriter
}

func (b *keyBatch) addKey(key sequencer.Key) (err error) {
	if len(b.keys) == bucket.KeyBatchCount {
		err = b.writeKeys(key.Offset)
	}
	b.keys = append(b.keys, key)
	return err
}

func (b *keyBatch) writeKeys(end uint64) error {
	err := b.write(keyindex.Range{Start: b.start, End: end}, keyindex.SortKeys(b.keys))
	b.start, b.keys = end, b.keys[:0]
	return err
}

// visitFrameKeys passes the keys in the frames of offsets to visit, in offset order.
func (s *State) visitFrameKeys(ctx context.Context, offsets keyindex.Range, visit func(sequencer.Key) error) error {
	from, err := s.stream.FindStart(ctx, max(offsets.Start, s.Sequencer.FirstOffset()), s.Extent.End)
	if err != nil && !s.acceptFrameLoss(err) {
		return err
	}
	visitFrame := func(frame store.FrameInfo) error {
		if frame.Start.Offset >= offsets.End {
			return errReplayEnded
		} else if !frame.HasRecords || len(frame.Annotation) == 0 {
			return nil
		}
		key, err := sequencer.DecodeKey(frame.Annotation)
		if err != nil || key.Offset < offsets.Start || key.Offset >= offsets.End {
			return err
		}
		return visit(key)
	}
	for from.Byte < s.Extent.End.Byte {
		err = s.stream.ReadFrames(ctx, from, s.Extent.End.Byte, func(chunk store.Chunk) (err error) {
			from = chunk.End
			_, visitErr := chunk.VisitFrames(func(frame store.FrameInfo) bool {
				err = visitFrame(frame)
				return err == nil
			})
			return cmp.Or(err, visitErr)
		})
		if s.acceptFrameLoss(err) {
			from, err = s.stream.FindNextStart(ctx, from.Byte, s.Extent.End)
		}
		if errors.Is(err, errReplayEnded) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// acceptFrameLoss is false for a listed object that is not found. A segment object may have replaced it, which another listing shows.
func (s *State) acceptFrameLoss(err error) bool {
	isAccepted := isLoss(err) && !errors.Is(err, objectstore.ErrNotFound)
	if isAccepted {
		s.FrameLoss = cmp.Or(s.FrameLoss, err)
	}
	return isAccepted
}
