package engine

// This file protects the valid frames that follow damage at the end of a store from imports, and passes them to archives.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// UnlinkedRecords holds results of store.Store.ListUnlinkedRuns. Each run becomes one store of an archive.
type UnlinkedRecords struct {
	source *store.Store
	runs   []store.Run
	// firstGeneration names the store of the first run.
	firstGeneration uint64
}

func findUnlinkedRecords(source *store.Store, fromOffset uint64) (UnlinkedRecords, error) {
	runs, err := source.ListUnlinkedRuns()
	runs = slices.DeleteFunc(runs, func(run store.Run) bool { return run.End.Offset <= fromOffset })
	return UnlinkedRecords{source: source, runs: runs, firstGeneration: store.FirstRunGeneration}, err
}

// FindUnlinkedRecords returns the runs of the open log id that have records from fromOffset on. Later appends to the log
// overwrite them.
func (e *Engine) FindUnlinkedRecords(id ids.LogID, fromOffset uint64) (records UnlinkedRecords, err error) {
	err = e.receive(id, func(log *appliedLog) (err error) {
		records, err = findUnlinkedRecords(log.getImportStore(), fromOffset)
		return err
	})
	return records, err
}

// Extents returns the extents of the stores that CopyTo writes, by generation.
func (u UnlinkedRecords) Extents() map[uint64]store.Extent {
	extents := map[uint64]store.Extent{}
	for index, run := range u.runs {
		extents[u.firstGeneration+uint64(index)] = run.Extent
	}
	return extents
}

// CopyTo durably writes the records to new stores in destination.
func (u UnlinkedRecords) CopyTo(destination *store.Directory) error {
	for index, run := range u.runs {
		name := store.Name{Log: u.source.Name().Log, Generation: u.firstGeneration + uint64(index)}
		if err := u.source.CopyRun(run, destination, name); err != nil {
			return err
		}
	}
	return nil
}

// copyUnlinkedRuns copies the runs of source to destination, and adds them to the extents of earlier calls. It returns
// the extent of source without them.
func copyUnlinkedRuns(source *store.Store, destination *store.Directory, extents map[uint64]store.Extent) (store.Extent, error) {
	linked := source.Extent()
	records, err := findUnlinkedRecords(source, 0)
	if err != nil || len(records.runs) == 0 {
		return linked, err
	}
	linked.End, err = source.FindLinkedEnd()
	if err != nil {
		return linked, err
	}
	records.firstGeneration += uint64(len(extents))
	maps.Copy(extents, records.Extents())
	return linked, records.CopyTo(destination)
}

// UnlinkedFramesError means that an import would destroy valid frames beyond the end of the store, which may be the only
// intact copy. The caller checks that other replicas can supply the stream from From to EndByte, and then calls
// ReleaseUnlinkedFrames.
type UnlinkedFramesError struct {
	From    store.Position
	EndByte uint64
	// SourceEnd is that of the refused chunk.
	SourceEnd uint64
}

func (e *UnlinkedFramesError) Error() string {
	return fmt.Sprintf("an import at byte %d would destroy the stored frames up to byte %d", e.From.Byte, e.EndByte)
}

// hasUnlinkedFrames reports whether a change of the import store's end needs ReleaseUnlinkedFrames. It requires importMutex.
func (l *appliedLog) hasUnlinkedFrames() (bool, error) {
	if l.mayHaveUnlinkedFrames && l.unlinkedEndByte == 0 {
		runs, err := l.getImportStore().ListUnlinkedRuns()
		if err != nil {
			return false, err
		}
		for _, run := range runs {
			l.unlinkedEndByte = max(l.unlinkedEndByte, run.End.Byte)
		}
		l.mayHaveUnlinkedFrames = len(runs) > 0
	}
	return l.mayHaveUnlinkedFrames, nil
}

// ReleaseUnlinkedFrames lets imports overwrite the frames of an UnlinkedFramesError.
func (im *importer) ReleaseUnlinkedFrames(id ids.LogID) error {
	return im.receive(id, func(log *appliedLog) error {
		log.mayHaveUnlinkedFrames = false
		return nil
	})
}
