package engine

// This file passes the valid frames that follow damage at the end of a store to archives.

import (
	"context"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Runs holds results of store.Store.ListUnlinkedRuns, by the generation of the store that each becomes in an archive.
type Runs map[uint64]store.Run

// addRuns adds the runs of source that have records from fromOffset on.
func (r Runs) addRuns(source *store.Store, fromOffset uint64) error {
	runs, err := source.ListUnlinkedRuns()
	for _, run := range runs {
		firstGeneration := uint64(store.FirstRunGeneration)
		if run.IsVerified {
			firstGeneration = store.FirstVerifiedRunGeneration
		}
		if run.End.Offset > max(fromOffset, run.Start.Offset) {
			r[firstGeneration+uint64(len(r))] = run
		}
	}
	return err
}

// FindRunsAfterDamage returns the runs of the open log id that have records from fromOffset on.
func (e *Engine) FindRunsAfterDamage(id ids.LogID, fromOffset uint64) (Runs, error) {
	runs := Runs{}
	return runs, e.receive(id, func(log *appliedLog) error { return runs.addRuns(log.getImportStore(), fromOffset) })
}

// DiscardRunsAfterDamage removes the runs of the open log id, which the caller has archived.
func (e *Engine) DiscardRunsAfterDamage(id ids.LogID) error {
	return e.receive(id, func(log *appliedLog) error {
		if err := e.suspend(context.Background(), log); err != nil {
			return err
		}
		defer e.resume(log)
		target := log.getImportStore()
		return target.Truncate(target.Extent().End)
	})
}

// Extents returns the extents of the stores that CopyTo writes, by generation.
func (r Runs) Extents() map[uint64]store.Extent {
	extents := map[uint64]store.Extent{}
	for generation, run := range r {
		extents[generation] = run.Extent
	}
	return extents
}

// CopyTo durably writes the runs to new stores in destination.
func (r Runs) CopyTo(destination *store.Directory) error {
	for _, generation := range slices.Sorted(maps.Keys(r)) {
		if err := r[generation].CopyTo(destination, generation); err != nil {
			return err
		}
	}
	return nil
}
