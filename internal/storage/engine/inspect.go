package engine

// This file reads the stores of logs that are not open: those inherited from a former node ID, and those of replicas
// that cannot start. It changes no file.

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// findClosedExtent returns the extent with which to open the store called name, given the durable state of its log.
func (e *Engine) findClosedExtent(name store.Name, state *apply.State) (store.Extent, error) {
	if state.CoversStore(name) {
		return state.Extent, nil
	}
	return e.directory.FindExtent(name)
}

// inspectStores calls visit with a view of all frames of each closed store of log id.
func (e *Engine) inspectStores(id ids.LogID, visit func(*view) error) error {
	state, err := e.loadDurableState(id)
	if err != nil {
		return err
	}
	for generation := range e.directory.ListStores(id) {
		name := store.Name{Log: id, Generation: generation}
		extent, err := e.findClosedExtent(name, &state)
		if err != nil {
			return err
		}
		var firstFrameHash uint64
		if state.CoversStore(name) {
			firstFrameHash = state.FirstFrameHash
		}
		inspected, err := e.directory.Inspect(name, extent, firstFrameHash)
		if err != nil {
			return err
		}
		err = visit(&view{store: inspected, firstOffset: state.Sequencer.FirstOffset(), extent: inspected.Extent()})
		inspected.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// checkClosed fails if log id has been opened, which hides its stores from inspectStores.
func (e *Engine) checkClosed(id ids.LogID) (err error) {
	e.updateLog(id, func(*appliedLog) { err = fmt.Errorf("log %d was opened during the inspection of its files", id) })
	return err
}

// FindStoredExtent returns the extent of the store of log id that ends last. The log need not be open. It blocks on disk.
func (e *Engine) FindStoredExtent(id ids.LogID) (extent store.Extent, err error) {
	err = e.receive(id, func(log *appliedLog) error {
		extent = log.getImportStore().Extent()
		return nil
	})
	if !errors.Is(err, ErrUnknownLog) {
		return extent, err
	}
	err = e.inspectStores(id, func(v *view) error {
		if v.extent.End.Byte > extent.End.Byte {
			extent = v.extent
		}
		return nil
	})
	return extent, err
}

// ListUnverifiedExtents is store.Store.ListUnverifiedExtents for log id, which need not be open. It blocks on disk.
func (e *Engine) ListUnverifiedExtents(id ids.LogID) (extents []store.Extent, err error) {
	addExtents := func(source *store.Store) error {
		found, err := source.ListUnverifiedExtents()
		extents = append(extents, found...)
		return err
	}
	err = e.receive(id, func(log *appliedLog) error { return addExtents(log.getImportStore()) })
	if errors.Is(err, ErrUnknownLog) {
		err = e.inspectStores(id, func(v *view) error { return addExtents(v.store) })
	}
	return extents, err
}

// FindTrimmedOffset returns an offset below which the files of log id show that retention has removed all records. The log
// need not be open, and needs no checkpoint. It blocks on disk.
func (e *Engine) FindTrimmedOffset(id ids.LogID) (trimmedOffset uint64) {
	generations := slices.Collect(maps.Keys(e.directory.ListStores(id)))
	// A log that is not open has no further store.
	_ = e.receive(id, func(log *appliedLog) error {
		generations = append(generations, log.getImportStore().Name().Generation)
		return nil
	})
	for _, generation := range generations {
		offset, _ := e.directory.ReadFirstOffset(store.Name{Log: id, Generation: generation})
		trimmedOffset = max(trimmedOffset, offset)
	}
	return trimmedOffset
}

// exportClosed is Export for a log that is not open.
func (e *Engine) exportClosed(id ids.LogID, from store.Position, buffer []byte) (chunk store.Chunk, err error) {
	exportErr := ErrUnknownLog
	err = e.inspectStores(id, func(v *view) error {
		if exportErr != nil && v.extent.Contains(from) {
			chunk, exportErr = v.store.Export(from, v.extent.End, buffer)
		}
		return nil
	})
	return chunk, errors.Join(err, exportErr)
}
