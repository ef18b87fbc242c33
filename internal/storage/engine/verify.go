package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const verifyBufferBytes = 256 << 10

// DamageError is the result of a scrub that has read all frames and could not repair some. It wraps store.ErrCorrupt.
type DamageError struct {
	// Offset is that of the first damaged record.
	Offset uint64
	cause  error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("damage at offset %d: %v", e.Offset, e.cause)
}

func (e *DamageError) Unwrap() error { return e.cause }

// verifyFrames verifies the retained frames of v up to limit. It calls onDamage with the position and the error of
// each damaged frame, and continues at the position that onDamage returns.
func (e *Engine) verifyFrames(ctx context.Context, class iosched.Class, v *view, limit store.Position,
	onDamage func(start store.Position, err error) (store.Position, error)) error {
	// The files are what can be damaged. Frames that cannot be written are verified in memory, and are in the WAL.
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
		if errors.Is(err, store.ErrCorrupt) {
			end, err = onDamage(end, err)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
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
		hash, err = v.findRecordsHash(ctx, iosched.ClientRead, nextOffset)
		if err != nil {
			return err
		}
		limit, err := v.store.SeekOffset(nextOffset, v.extent.End)
		if err != nil {
			return err
		}
		return e.verifyFrames(ctx, iosched.ClientRead, v, limit,
			func(start store.Position, err error) (store.Position, error) { return start, err })
	})
	return hash, err
}

// ChunkSource returns another replica's Export from a position.
type ChunkSource func(from store.Position) (store.Chunk, error)

// Scrub verifies the log's retained bytes with reads of class, and overwrites each damaged range from the first of
// sources that has it in the same history. It removes damaged, expired frames that the sources have removed. It returns
// the number of bytes that it rewrote, and a *DamageError if damage remains.
func (e *Engine) Scrub(
	ctx context.Context, id ids.LogID, class iosched.Class, sources ...ChunkSource,
) (repairedBytes uint64, err error) {
	log, err := e.getLog(id)
	if err != nil {
		return 0, err
	}
	run := scrubRun{engine: e, class: class, sources: sources}
	return run.finish(run.scrubView(ctx, log.view.Load()))
}

// ScrubStores is Scrub for all frames that the node has of log id, applied or not. The log need not be open.
func (e *Engine) ScrubStores(
	ctx context.Context, id ids.LogID, class iosched.Class, sources ...ChunkSource,
) (repairedBytes uint64, err error) {
	run := scrubRun{engine: e, class: class, sources: sources}
	var stores []*store.Store
	var applied *view
	err = e.receive(id, func(log *appliedLog) error {
		stores, applied = []*store.Store{log.primary, log.getImportStore()}, log.view.Load()
		return nil
	})
	if errors.Is(err, ErrUnknownLog) {
		run.isLogClosed = true
		err = e.inspectStores(id, func(v *view) error { return run.scrubView(ctx, v) })
		return run.finish(cmp.Or(err, e.checkClosed(id)))
	}
	for _, source := range slices.Compact(stores) {
		v := &view{store: source, firstOffset: applied.firstOffset, extent: source.Extent()}
		if source == applied.store {
			v.extent.Start = applied.extent.Start
		}
		err = errors.Join(err, run.scrubView(ctx, v))
	}
	return run.finish(err)
}

// ListDamage returns the damage that scrubs since Open have left in the retained, applied records of log id.
// It does not block.
func (e *Engine) ListDamage(id ids.LogID) []store.Extent {
	v := e.findView(id)
	if v == nil {
		return nil
	}
	return v.listDamage()
}

func (v *view) listDamage() []store.Extent { return v.store.ListDamage(v.extent, v.firstOffset) }

// RetryRepair repairs the damage of ListDamage that begins at start, and reads no other part of the log. It fails unless
// the frame at start then verifies. After a success the caller scrubs the log, because that damage may have hidden more.
func (e *Engine) RetryRepair(id ids.LogID, start store.Position, sources ...ChunkSource) (repairedBytes uint64, err error) {
	run := scrubRun{engine: e, sources: sources}
	return run.finish(e.readView(id, func(v *view) error {
		if err := run.repairFromSources(v, start); err != nil {
			return err
		}
		if end, err := v.store.Verify(start, v.extent.End, make([]byte, verifyBufferBytes)); end == start {
			return err
		}
		return nil
	}))
}

// scrubRun is the state of one call of Scrub, ScrubStores or RetryRepair.
type scrubRun struct {
	engine      *Engine
	class       iosched.Class
	sources     []ChunkSource
	isLogClosed bool

	repairedBytes uint64
	// damage is the first that remains.
	damage *DamageError
}

func (r *scrubRun) finish(err error) (repairedBytes uint64, _ error) {
	if err == nil && r.damage != nil {
		err = r.damage
	}
	return r.repairedBytes, translateError(err)
}

// scrubView continues after damage that it cannot repair, because a source may have the later records.
func (r *scrubRun) scrubView(ctx context.Context, v *view) error {
	var lastRepair *store.Position
	// expiredDamage ends with the removal of the frames before retainedStart.
	var expiredDamage *DamageError
	var retainedStart store.Position
	err := r.engine.verifyFrames(ctx, r.class, v, v.extent.End, func(start store.Position, cause error) (store.Position, error) {
		if len(r.sources) > 0 && (lastRepair == nil || *lastRepair != start) {
			r.engine.options.Logger.Warn("repairing damaged frames from another replica",
				"log", v.store.Name().Log, "error", cause)
			lastRepair = &start
			err := r.repairFromSources(v, start)
			if err == nil {
				return start, nil
			}
			cause = errors.Join(cause, err)
			if next, isSkipped := r.skipExpiredDamage(v, err); isSkipped {
				expiredDamage, retainedStart = &DamageError{Offset: start.Offset, cause: cause}, next
				return next, nil
			}
		}
		damage := &DamageError{Offset: start.Offset, cause: cause}
		next, err := v.store.SkipDamage(start, v.extent.End, v.firstOffset)
		if err == nil && r.isExpiredBefore(v, next) {
			expiredDamage, retainedStart = damage, next
		} else {
			r.recordDamage(damage)
			if err == nil {
				v.store.RecordDamage(store.Extent{Start: start, End: next})
			}
		}
		return next, err
	})
	if err != nil || expiredDamage == nil {
		return err
	}
	if err := r.trimBefore(ctx, v.store, retainedStart); err != nil {
		expiredDamage.cause = errors.Join(expiredDamage.cause, err)
		r.recordDamage(expiredDamage)
	}
	return ctx.Err()
}

func (r *scrubRun) recordDamage(damage *DamageError) {
	if r.damage == nil || damage.Offset < r.damage.Offset {
		r.damage = damage
	}
}

func (r *scrubRun) repairFromSources(v *view, start store.Position) (err error) {
	e := r.engine
	if id := v.store.Name().Log; r.isLogClosed {
		e.orphanMutex.Lock()
		defer e.orphanMutex.Unlock()
		if len(e.directory.ListStores(id)) == 0 {
			return store.ErrClosed // The files have been opened or removed since their inspection.
		}
	}
	for _, source := range r.sources {
		size, repairErr := v.repairRange(start, source)
		r.repairedBytes += size
		if repairErr == nil {
			return e.syncStore(v.store)
		}
		err = errors.Join(err, repairErr)
		if !errors.Is(repairErr, store.ErrDiverged) && !errors.Is(repairErr, store.ErrUnconnected) {
			break
		}
	}
	return err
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
	if chunk.Start.Byte > from.Byte {
		return from, 0, &laterStartError{start: chunk.Start}
	}
	if chunk.Start != from || len(chunk.Frames) == 0 {
		return from, 0, fmt.Errorf("the other replica has no frame at position %+v", from)
	}
	size, err = v.store.Repair(chunk, v.extent.End)
	return chunk.End, size, err
}
