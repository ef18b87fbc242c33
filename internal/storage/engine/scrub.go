package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/repair"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Scrub verifies the log's retained bytes with reads of class, and overwrites each damaged range from the first of
// sources that has it in the same history. It removes damaged, expired frames that the sources have removed. It returns
// the number of bytes that it rewrote, and a *repair.DamageError if damage remains.
func (e *Engine) Scrub(
	ctx context.Context, id ids.LogID, class iosched.Class, sources ...repair.Source,
) (repairedBytes uint64, err error) {
	log, err := e.getLog(id)
	if err != nil {
		return 0, err
	}
	scrubber := e.newScrubber(class, sources)
	return scrubber.Finish(translateError(scrubber.Scrub(ctx, log.view.Load().getRepairTarget())))
}

// ScrubStores is Scrub for all frames that the node has of log id, applied or not. The log need not be open.
func (e *Engine) ScrubStores(
	ctx context.Context, id ids.LogID, class iosched.Class, sources ...repair.Source,
) (repairedBytes uint64, err error) {
	scrubber := e.newScrubber(class, sources)
	var stores []*store.Store
	var applied *view
	err = e.receive(id, func(log *appliedLog) error {
		stores, applied = []*store.Store{log.primary, log.getImportStore()}, log.view.Load()
		return nil
	})
	if errors.Is(err, ErrUnknownLog) {
		scrubber.Owner = repairOwner{engine: e, isLogClosed: true}
		err = e.inspectStores(id, func(v *view) error { return scrubber.Scrub(ctx, v.getRepairTarget()) })
		return scrubber.Finish(translateError(cmp.Or(err, e.checkClosed(id))))
	}
	for _, source := range slices.Compact(stores) {
		target := repair.Target{Store: source, Extent: source.Extent(), FirstOffset: applied.firstOffset}
		if source == applied.store {
			target.Extent.Start = applied.extent.Start
		}
		err = errors.Join(err, scrubber.Scrub(ctx, target))
	}
	return scrubber.Finish(translateError(err))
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

// RepairAt repairs the damage that begins at start, and reads no other part of the log. It fails unless
// the frame at start then verifies. After a success the caller scrubs the log, because that damage may have hidden more.
func (e *Engine) RepairAt(id ids.LogID, start store.Position, sources ...repair.Source) (repairedBytes uint64, err error) {
	scrubber := e.newScrubber(iosched.Snapshot, sources)
	return scrubber.Finish(e.readView(id, func(v *view) error { return scrubber.RepairAt(v.getRepairTarget(), start) }))
}

func (e *Engine) newScrubber(class iosched.Class, sources []repair.Source) *repair.Scrubber {
	return &repair.Scrubber{
		Owner: repairOwner{engine: e}, Scheduler: e.options.Scheduler, Class: class, Logger: e.options.Logger, Sources: sources,
	}
}

func (v *view) getRepairTarget() repair.Target {
	return repair.Target{Store: v.store, Extent: v.extent, FirstOffset: v.firstOffset}
}

// repairOwner implements repair.Owner for the stores of one log.
type repairOwner struct {
	engine      *Engine
	isLogClosed bool
}

func (o repairOwner) RewriteFrames(target *store.Store, write func() error) error {
	e := o.engine
	if o.isLogClosed {
		e.orphanMutex.Lock()
		defer e.orphanMutex.Unlock()
		if len(e.directory.ListStores(target.Name().Log)) == 0 {
			return store.ErrClosed // The files have been opened or removed since their inspection.
		}
	}
	if err := write(); err != nil {
		return err
	}
	return e.syncStore(target)
}

func (o repairOwner) IsExpiredBefore(target *store.Store, start store.Position) bool {
	current := o.engine.findView(target.Name().Log)
	return current != nil && current.store == target && start.Offset <= current.firstOffset
}

func (o repairOwner) TrimBefore(ctx context.Context, class iosched.Class, target *store.Store, start store.Position) error {
	id := target.Name().Log
	return o.engine.receive(id, func(log *appliedLog) error {
		if log.primary != target {
			return nil // A snapshot has replaced the store.
		}
		if err := target.CutSegment(ctx, class, start); err != nil && !errors.Is(err, store.ErrTrimmed) {
			return err
		}
		defer o.engine.RequestCheckpoint(id)
		current := log.view.Load()
		if !log.publishStart(apply.PlanTrim(target, current.firstOffset, current.extent.End), 0) {
			return ErrUnknownLog
		}
		return nil
	})
}
