package engine

import (
	"context"
	"errors"
	"fmt"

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

// Scrub verifies the log's retained bytes with reads of class and overwrites each damaged
// range with what fetch returns: another replica's Export from that position. It returns the number of
// bytes that it rewrote. With a nil fetch it returns store.ErrCorrupt instead.
func (e *Engine) Scrub(ctx context.Context, id ids.LogID, class iosched.Class,
	fetch func(from store.Position) (store.Chunk, error)) (repairedBytes uint64, err error) {
	log, err := e.getLog(id)
	if err != nil {
		return 0, err
	}
	v := log.view.Load()
	var lastRepair *store.Position
	err = e.verifyFrames(ctx, class, v, v.extent.End, func(end store.Position, err error) error {
		if !errors.Is(err, store.ErrCorrupt) || fetch == nil || (lastRepair != nil && *lastRepair == end) {
			return err
		}
		e.options.Logger.Warn("repairing damaged frames from another replica", "log", id, "error", err)
		lastRepair = &end
		size, repairErr := e.repairFrames(v, end, fetch)
		repairedBytes += size
		if repairErr != nil {
			return errors.Join(err, repairErr)
		}
		return nil
	})
	return repairedBytes, translateError(err)
}

func (e *Engine) repairFrames(
	v *view, from store.Position, fetch func(store.Position) (store.Chunk, error),
) (uint64, error) {
	chunk, err := fetch(from)
	if err != nil {
		return 0, err
	}
	if chunk.Start != from || len(chunk.Frames) == 0 {
		return 0, fmt.Errorf("the other replica has no frame at position %+v", from)
	}
	size, err := v.store.Repair(chunk, v.extent.End)
	if err != nil {
		return 0, err
	}
	return size, e.syncStore(v.store)
}
