package engine

// This file serves forced recoveries and archives, which must not take a store with missing ranges for a whole one.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// copyChunkBytes bounds one read of Excerpt.CopyTo.
const copyChunkBytes = 1 << 20

// MissingHistory describes the missing ranges of a log. It is zero without any.
type MissingHistory struct {
	// PrefixEndOffset is where the first range begins, and EndOffset where the last one ends.
	PrefixEndOffset, EndOffset uint64
	// PrefixRecordCount counts the retained records before PrefixEndOffset, evicted or not.
	// SuffixRecordCount counts the local records after that offset.
	PrefixRecordCount, SuffixRecordCount uint64
}

// DescribeMissingHistory describes log id, whose stores and entries together end at endOffset. The log need not be open. It
// blocks on disk.
func (e *Engine) DescribeMissingHistory(id ids.LogID, endOffset uint64) (history MissingHistory, err error) {
	describeView := func(v *view) error {
		missing := v.listMissingRanges()
		if len(missing) == 0 || missing[len(missing)-1].End.Offset <= history.EndOffset {
			return nil
		}
		gaps, err := apply.FindStoredGaps(v.store)
		local := v.store.ListLocalExtents(v.extent)
		history = MissingHistory{PrefixEndOffset: local[0].End.Offset, EndOffset: missing[len(missing)-1].End.Offset}
		firstOffset := v.firstOffset
		if v.index == 0 {
			firstOffset = max(firstOffset, v.extent.Start.Offset) // Only an open log knows of evicted records.
		}
		history.PrefixRecordCount = gaps.CountRecords(firstOffset, history.PrefixEndOffset)
		history.SuffixRecordCount = gaps.CountRecords(v.extent.End.Offset, endOffset)
		for _, stored := range local[1:] {
			history.SuffixRecordCount += gaps.CountRecords(stored.Start.Offset, stored.End.Offset)
		}
		return err
	}
	err = e.readView(id, describeView)
	if errors.Is(err, ErrUnknownLog) {
		err = e.inspectStores(id, describeView)
	}
	return history, err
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

// Excerpt has the frames that a forced recovery removes from one side of a missing range. It implements archive.RunSource.
type Excerpt struct {
	source  *store.Store
	extents map[uint64]store.Extent
	// unapplied has the frames of store.ReplayedGeneration.
	unapplied store.Chunk
}

// newExcerpt returns the retained records of v in extents, without the damage that a scrub has found.
func newExcerpt(v *view, extents []store.Extent) Excerpt {
	excerpt := Excerpt{source: v.store, extents: map[uint64]store.Extent{}}
	for _, stored := range extents {
		for _, intact := range stored.Subtract(v.store.ListDamage(stored, 0)) {
			if intact.End.Offset > max(intact.Start.Offset, v.firstOffset) {
				excerpt.extents[store.FirstVerifiedRunGeneration+uint64(len(excerpt.extents))] = intact
			}
		}
	}
	return excerpt
}

// FindPrefix returns the records that DropMissingHistory would remove from the open log id.
func (e *Engine) FindPrefix(id ids.LogID) (prefix Excerpt, err error) {
	err = e.readView(id, func(v *view) error {
		local := v.store.ListLocalExtents(v.extent)
		prefix = newExcerpt(v, local[:len(local)-1])
		return nil
	})
	return prefix, err
}

// Extents returns the extents of the stores that CopyTo writes, by generation.
func (x Excerpt) Extents() map[uint64]store.Extent { return x.extents }

// CopyTo durably writes the frames to new stores in destination.
func (x Excerpt) CopyTo(destination *store.Directory) error {
	buffer := make([]byte, copyChunkBytes)
	for generation, extent := range x.extents {
		name := store.Name{Log: x.source.Name().Log, Generation: generation}
		err := destination.CopyExtent(name, extent, func(from store.Position) (store.Chunk, error) {
			if generation == store.ReplayedGeneration {
				return x.unapplied, nil
			}
			return x.source.Export(from, extent.End, buffer)
		})
		if err != nil {
			return fmt.Errorf("copy offsets %d to %d: %w", extent.Start.Offset, extent.End.Offset-1, err)
		}
	}
	return nil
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
