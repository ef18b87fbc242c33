package engine

// This file serves forced recoveries and archives, which must not take a store with missing ranges for a whole one.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// copyChunkBytes bounds one read of Prefix.CopyTo.
const copyChunkBytes = 1 << 20

// FindMissingEnd returns the offset after the last missing range of log id, or 0. The log need not be open. It blocks on disk.
func (e *Engine) FindMissingEnd(id ids.LogID) (endOffset uint64, err error) {
	addRanges := func(v *view) error {
		for _, missing := range v.listMissingRanges() {
			endOffset = max(endOffset, missing.End.Offset)
		}
		return nil
	}
	err = e.readView(id, addRanges)
	if errors.Is(err, ErrUnknownLog) {
		err = e.inspectStores(id, addRanges)
	}
	return endOffset, err
}

// ListExtractedMissingRanges returns the missing ranges in the extents that ExtractRecords has returned, by generation.
func (e *Engine) ListExtractedMissingRanges(id ids.LogID, extents map[uint64]store.Extent) map[uint64][]store.Extent {
	ranges := map[uint64][]store.Extent{}
	for generation := range e.directory.ListStores(id) {
		if missing := e.directory.ListMissingRanges(store.Name{Log: id, Generation: generation}, extents[generation]); len(missing) > 0 {
			ranges[generation] = missing
		}
	}
	return ranges
}

// Prefix has the stored frames of a log before its last missing range. It implements archive.RunSource.
type Prefix struct {
	source  *store.Store
	extents map[uint64]store.Extent
}

// FindPrefix returns the retained records that DropMissingHistory would remove from the open log id, without the damage that a
// scrub has found.
func (e *Engine) FindPrefix(id ids.LogID) (prefix Prefix, err error) {
	err = e.readView(id, func(v *view) error {
		prefix = Prefix{source: v.store, extents: map[uint64]store.Extent{}}
		local := v.store.ListLocalExtents(v.extent)
		for _, stored := range local[:len(local)-1] {
			for _, intact := range stored.Subtract(v.store.ListDamage(stored, 0)) {
				if intact.End.Offset > max(intact.Start.Offset, v.firstOffset) {
					prefix.extents[store.FirstVerifiedRunGeneration+uint64(len(prefix.extents))] = intact
				}
			}
		}
		return nil
	})
	return prefix, err
}

// Extents returns the extents of the stores that CopyTo writes, by generation.
func (p Prefix) Extents() map[uint64]store.Extent { return p.extents }

// CopyTo durably writes the frames to new stores in destination.
func (p Prefix) CopyTo(destination *store.Directory) error {
	for generation, extent := range p.extents {
		if err := p.copyExtent(destination, generation, extent); err != nil {
			return fmt.Errorf("copy offsets %d to %d: %w", extent.Start.Offset, extent.End.Offset-1, err)
		}
	}
	return nil
}

func (p Prefix) copyExtent(destination *store.Directory, generation uint64, extent store.Extent) error {
	name := store.Name{Log: p.source.Name().Log, Generation: generation}
	buffer := make([]byte, copyChunkBytes)
	return destination.CopyExtent(name, extent, func(from store.Position) (store.Chunk, error) {
		return p.source.Export(from, extent.End, buffer)
	})
}

// DropMissingHistory durably makes the open log id begin after its last missing range, as if retention had removed the earlier
// records. Once the replica leads, it proposes that trim.
func (e *Engine) DropMissingHistory(ctx context.Context, id ids.LogID) error {
	return e.receive(id, func(log *appliedLog) error {
		if err := e.suspend(ctx, log); err != nil {
			return err
		}
		defer e.resume(log)
		missing := log.view.Load().listMissingRanges()
		if len(missing) == 0 {
			return nil
		}
		endOffset := missing[len(missing)-1].End.Offset
		if err := e.removeTrimmedSegments(log, stalledTrim{firstOffset: endOffset, isSourceTrim: true}); err != nil {
			return err
		} else if len(log.view.Load().listMissingRanges()) > 0 {
			return fmt.Errorf("log %d cannot keep the idempotency keys below offset %d without their records", id, endOffset)
		}
		return e.removeObsoletePieces(log)
	})
}
