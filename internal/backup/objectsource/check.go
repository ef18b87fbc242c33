package objectsource

// This file checks that objects have a range, before a replica relies on them (H4). It asks the store, and no cache.

import (
	"context"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// gapSearchCount objects cover a group of a busy log, or a year of a quiet one.
const gapSearchCount = 4096

// CheckFrames reads extent from the objects of locations, and fails unless their hash chain leads from its start to its end. It
// returns the position that it has reached. The end may have only its Byte.
func (s *Source) CheckFrames(ctx context.Context, locations []Location, extent store.Extent) (reached store.Position, err error) {
	for reached = extent.Start; reached.Byte < extent.End.Byte && err == nil; {
		reached, err = s.checkNextObject(ctx, locations, store.Extent{Start: reached, End: extent.End})
	}
	return reached, err
}

// CheckObject is CheckFrames for the frames that one object has from position from on, up to endByte.
func (s *Source) CheckObject(ctx context.Context, locations []Location, from store.Position, endByte uint64) (store.Position, error) {
	return s.checkNextObject(ctx, locations, store.Extent{Start: from, End: store.Position{Byte: endByte}})
}

func (s *Source) checkNextObject(ctx context.Context, locations []Location, extent store.Extent) (reached store.Position, err error) {
	reached = extent.Start
	if err := s.objectReads.Acquire(ctx, 1); err != nil {
		return reached, err
	}
	defer s.objectReads.Release(1)
	err = s.useLocations(locations, func(objects stream) error {
		chunk, err := objects.checkObject(ctx, extent.Start, extent.End.Byte)
		if err == nil && chunk.End.Byte == extent.End.Byte && chunk.End != extent.End && extent.End.Hash != 0 {
			err = fmt.Errorf("%w: the objects of log_id=%d end at %+v, expected %+v", store.ErrDiverged, objects.Log, chunk.End, extent.End)
		} else if err == nil {
			reached = chunk.End
		}
		return err
	})
	return reached, err
}

// checkObject is readObject, but also gets all else that a later read of those frames needs: the object's envelope and index, and the
// rest of their blocks.
func (s stream) checkObject(ctx context.Context, from store.Position, endByte uint64) (chunk store.Chunk, err error) {
	err = s.useCopy(ctx, atByte(from.Byte), func(r bucket.Range, _ listing) error {
		s.Bucket.ForgetObject(r.Object)
		x, err := s.Bucket.ReadBlockIndex(ctx, r)
		if err != nil {
			return err
		}
		endByte := min(endByte, r.End.Byte, s.EndByte)
		start, end := x.GetExtent(findBlock(x, atByte(from.Byte))).Start, x.GetExtent(findBlock(x, atByte(endByte-1))).End
		blocks, err := s.Bucket.ReadChunk(ctx, x.Range, start, end.Byte)
		if err != nil {
			return err
		}
		chunk = store.Chunk{Start: from, Frames: blocks.Frames[from.Byte-start.Byte : endByte-start.Byte]}
		return chunk.VerifyAhead()
	})
	return chunk, err
}

// FindRetainedStart returns the start of an object that has the first retained record.
func (s *Source) FindRetainedStart(ctx context.Context, locations []Location) (store.Position, error) {
	return s.FindObjectStart(ctx, locations, 0)
}

// FindObjectStart returns the start of an object that has the first retained record from offset on.
func (s *Source) FindObjectStart(ctx context.Context, locations []Location, offset uint64) (start store.Position, err error) {
	err = s.useLocations(locations, func(objects stream) error {
		start, err = objects.findObjectStart(ctx, atOffset(max(offset, objects.FirstOffset)))
		return err
	})
	return start, err
}

// FindGap lists the objects of locations, and returns the first stream byte from startByte on that none has, or endByte.
func (s *Source) FindGap(ctx context.Context, locations []Location, startByte, endByte uint64) (uint64, error) {
	for previousByte := endByte; startByte < endByte && startByte != previousByte; {
		previousByte = startByte
		for _, location := range locations {
			if startByte >= min(endByte, location.EndByte) {
				continue
			}
			isPast := func(r bucket.Range) bool { return r.End.Byte > startByte }
			ranges, err := location.Bucket.ListSegmentsAround(ctx, location.Log, location.History, location.EndByte, gapSearchCount, isPast)
			if err != nil {
				return startByte, err
			}
			for _, r := range slices.Concat(ranges, location.Tails) {
				if r.Start.Byte <= startByte {
					startByte = max(startByte, min(r.End.Byte, location.EndByte))
				}
			}
		}
	}
	return min(startByte, endByte), nil
}

// CheckListing is CheckFrames for a range of any length. It finds the objects of the retained records in a listing, and reads only
// the last block. Their uploader has read the others back.
func (s *Source) CheckListing(ctx context.Context, locations []Location, extent store.Extent) error {
	start := extent.Start
	if len(locations) > 0 && start.Offset < locations[0].FirstOffset {
		var err error
		start, err = s.FindRetainedStart(ctx, locations)
		if err != nil {
			return err
		}
	}
	gapByte, err := s.FindGap(ctx, locations, start.Byte, extent.End.Byte)
	if err != nil {
		return err
	} else if gapByte < extent.End.Byte {
		return fmt.Errorf("%w: no object has stream byte %d", bucket.ErrGap, gapByte)
	}
	last := atByte(extent.End.Byte - 1)
	err = s.useLocations(locations, func(objects stream) error {
		return objects.useCopy(ctx, last, func(r bucket.Range, _ listing) error {
			x, err := objects.loadIndex(ctx, r)
			if err == nil {
				extent.Start = x.GetExtent(findBlock(x, last)).Start
			}
			return err
		})
	})
	if err == nil {
		_, err = s.CheckFrames(ctx, locations, extent)
	}
	return err
}
