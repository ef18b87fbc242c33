package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const verifyBufferBytes = 256 << 10

// verifyFrames verifies the retained frames of v up to limit. It calls onRead after each read with that
// read's end and error, and stops if onRead returns an error.
func (e *Engine) verifyFrames(ctx context.Context, class iosched.Class, v *view, limit store.Position,
	onRead func(end store.Position, err error) error) error {
	// The files are what can be damaged. Frames that cannot be written are verified in memory.
	_ = v.store.Flush()
	from := v.extent.Start
	buffer := make([]byte, min(verifyBufferBytes, limit.Byte-min(from.Byte, limit.Byte)))
	for from.Byte < limit.Byte {
		var end store.Position
		err := e.options.Scheduler.Run(ctx, class, int64(len(buffer)), func() (err error) {
			end, err = v.store.Verify(from, limit, buffer)
			return err
		})
		if errors.Is(err, store.ErrTrimmed) {
			from = v.store.Extent().Start
			continue
		}
		if err := errors.Join(onRead(end, err), ctx.Err()); err != nil {
			return err
		}
		from = end
	}
	return nil
}

// ComputeHash verifies the retained bytes on disk and returns the running hash of the records below
// nextOffset, which must be an applied append boundary. The hash is equal on all replicas, whatever each
// has trimmed.
func (e *Engine) ComputeHash(ctx context.Context, id ids.LogID, nextOffset uint64) (hash uint64, err error) {
	err = e.readView(id, func(v *view) error {
		limit, err := v.store.SeekOffset(nextOffset, v.extent.End)
		if err != nil {
			return err
		}
		if limit.Offset != nextOffset {
			return fmt.Errorf("%w: nextOffset=%d previousBoundary=%d", ErrNotApplied, nextOffset, limit.Offset)
		}
		hash = limit.Hash
		return e.verifyFrames(ctx, iosched.ClientRead, v, limit, func(_ store.Position, err error) error { return err })
	})
	return hash, err
}

// ChunkSource returns another replica's Export from a position.
type ChunkSource func(from store.Position) (store.Chunk, error)

// Scrub verifies the log's retained bytes with reads of class, and overwrites each damaged range from the first of
// sources that has it in the same history. It returns the number of bytes that it rewrote, and store.ErrCorrupt if
// damage remains.
func (e *Engine) Scrub(
	ctx context.Context, id ids.LogID, class iosched.Class, sources ...ChunkSource,
) (repairedBytes uint64, err error) {
	log, err := e.getLog(id)
	if err != nil {
		return 0, err
	}
	v := log.view.Load()
	var lastRepair *store.Position
	err = e.verifyFrames(ctx, class, v, v.extent.End, func(end store.Position, err error) error {
		if !errors.Is(err, store.ErrCorrupt) || len(sources) == 0 || (lastRepair != nil && *lastRepair == end) {
			return err
		}
		e.options.Logger.Warn("repairing damaged frames from another replica", "log", id, "error", err)
		lastRepair = &end
		for _, source := range sources {
			size, repairErr := v.repairRange(end, source)
			repairedBytes += size
			if repairErr == nil {
				return e.syncStore(v.store)
			}
			err = errors.Join(err, repairErr)
			if !errors.Is(repairErr, store.ErrDiverged) && !errors.Is(repairErr, store.ErrUnconnected) {
				break
			}
		}
		return err
	})
	return repairedBytes, translateError(err)
}

// repairRange repairs the damage that begins at from. If that exceeds one chunk, only the last chunk connects to local
// frames. The others are fetched again and written in reverse order, each connected by its successor.
func (v *view) repairRange(from store.Position, source ChunkSource) (repairedBytes uint64, err error) {
	var unconnectedStarts []store.Position
	end, repairedBytes, err := v.repairChunk(from, source)
	for errors.Is(err, store.ErrUnconnected) {
		unconnectedStarts = append(unconnectedStarts, from)
		from = end
		end, repairedBytes, err = v.repairChunk(from, source)
	}
	for _, start := range slices.Backward(unconnectedStarts) {
		if err != nil {
			return repairedBytes, errors.Join(store.ErrUnconnected, err)
		}
		var size uint64
		_, size, err = v.repairChunk(start, source)
		repairedBytes += size
	}
	return repairedBytes, err
}

func (v *view) repairChunk(from store.Position, source ChunkSource) (end store.Position, size uint64, err error) {
	chunk, err := source(from)
	if err != nil {
		return from, 0, err
	}
	if chunk.Start != from || len(chunk.Frames) == 0 {
		return from, 0, fmt.Errorf("the other replica has no frame at position %+v", from)
	}
	size, err = v.store.Repair(chunk, v.extent.End)
	return chunk.End, size, err
}
