package restore

// This file finds the idempotency keys of a restored state: the older ones in key objects, and the others in frames.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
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
	// firstOffset is that of the checkpoint, from which on the frames should have the keys.
	firstOffset uint64
	// markOffset is sequencer.Uploads.KeyOffset.
	markOffset uint64
	// keylessOffsets have no live key, which saves the read of their frames.
	keylessOffsets keyindex.Range
}

// planKeys must precede every change of the records of the checkpoint in s.
func (s *State) planKeys(ctx context.Context) (err error) {
	state := s.Sequencer
	s.keys.firstOffset = state.FirstOffset()
	if s.previous != nil {
		return nil
	}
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
	trimmed := keyindex.Range{Start: s.Sequencer.KeyFloor(), End: min(s.keys.objectOffsets.End, s.keys.firstOffset)}
	return keyindex.SubtractRanges(trimmed, present)
}

// MayLoseKeys reports whether records that retention has removed may have had live keys that no key object has.
func (s *State) MayLoseKeys() bool {
	return len(s.listLostKeyRanges()) > 0 || (s.previous != nil && s.previous.MayLoseKeys())
}

// CountKeyRanges estimates the number of ranges whose frames ReadKeys reads.
func (s *State) CountKeyRanges() (count int) {
	start := max(s.Sequencer.KeyFloor(), s.keys.objectOffsets.End)
	if start == s.keys.keylessOffsets.Start {
		start = s.keys.keylessOffsets.End
	}
	if s.previous != nil {
		count, start = s.previous.CountKeyRanges(), s.previous.Extent.End.Offset
	}
	for _, r := range s.stream.Ranges {
		if max(r.Start.Offset, start) < min(r.End.Offset, s.Sequencer.RecentKeyFloor()) {
			count++
		}
	}
	return count
}

// ReadKeys passes those parts of offsets to write whose keys the backup has. It omits the offsets that MayLoseKeys has announced, and
// those of the records that the backup has lost, which sets FrameLoss. A log refuses keyed appends while it lacks such a range.
func (s *State) ReadKeys(ctx context.Context, offsets keyindex.Range, write keyindex.KeyWriter) error {
	if previous := s.previous; previous != nil && offsets.Start < previous.Extent.End.Offset {
		earlier := keyindex.Range{Start: offsets.Start, End: min(offsets.End, previous.Extent.End.Offset)}
		err := previous.ReadKeys(ctx, earlier, write)
		s.FrameLoss, offsets.Start = cmp.Or(s.FrameLoss, previous.FrameLoss), earlier.End
		if err != nil || offsets.Start == offsets.End {
			return err
		}
	}
	objectOffsets := keyindex.Range{Start: offsets.Start, End: min(offsets.End, s.keys.objectOffsets.End)}
	written, objectErr := s.stream.ReadKeyUploads(ctx, s.keys.uploads, objectOffsets, write)
	if objectErr != nil && !objectsource.IsLoss(objectErr) {
		return objectErr
	}
	for _, missing := range keyindex.SubtractRanges(offsets, append(written, s.listLostKeyRanges()...)) {
		batch := keyBatch{start: missing.Start, write: write}
		for _, part := range keyindex.SubtractRanges(missing, []keyindex.Range{s.keys.keylessOffsets}) {
			if part.Start < s.keys.firstOffset && objectErr != nil {
				return objectErr
			}
			if err := s.addFrameKeys(ctx, part, &batch); err != nil {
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

// addFrameKeys adds the keys in the frames of offsets to batch. It omits the offsets of the frames that the backup has lost.
func (s *State) addFrameKeys(ctx context.Context, offsets keyindex.Range, batch *keyBatch) error {
	omitOffsets := func(start, end uint64) error {
		return batch.omitOffsets(keyindex.Range{Start: max(start, offsets.Start), End: min(end, offsets.End)})
	}
	from, err := s.stream.FindStart(ctx, max(offsets.Start, s.keys.firstOffset), s.Extent.End)
	if s.acceptFrameLoss(err) {
		err = omitOffsets(offsets.Start, from.Offset)
	}
	for err == nil && from.Byte < s.Extent.End.Byte && from.Offset < offsets.End {
		err = s.stream.ReadFrames(ctx, from, s.Extent.End.Byte, func(chunk store.Chunk) error {
			from = chunk.End
			if err := batch.addChunk(chunk, offsets); err != nil || from.Offset < offsets.End {
				return err
			}
			return errReplayEnded
		})
		if lostOffset := from.Offset; s.acceptFrameLoss(err) {
			from, err = s.stream.FindNextStart(ctx, from.Byte, s.Extent.End)
			if err == nil {
				err = omitOffsets(lostOffset, from.Offset)
			}
		}
	}
	if errors.Is(err, errReplayEnded) {
		return nil
	}
	return err
}

// acceptFrameLoss is false for a listed object that is not found. A segment object may have replaced it, which another listing shows.
func (s *State) acceptFrameLoss(err error) bool {
	isAccepted := objectsource.IsLoss(err) && !errors.Is(err, objectstore.ErrNotFound)
	if isAccepted {
		s.FrameLoss = cmp.Or(s.FrameLoss, err)
	}
	return isAccepted
}
