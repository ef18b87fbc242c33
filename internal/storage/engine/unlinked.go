package engine

// This file protects the valid frames that follow damage at the end of a store from imports, and passes them to archives.

import (
	"fmt"
	"maps"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// UnlinkedRecords holds results of store.Store.ListUnlinkedRuns. Each run becomes one store of an archive.
type UnlinkedRecords struct {
	runs []store.Run
	// firstGeneration names the store of the first run.
	firstGeneration uint64
}

func findUnlinkedRecords(source *store.Store, fromOffset uint64) (UnlinkedRecords, error) {
	runs, err := source.ListUnlinkedRuns()
	return UnlinkedRecords{runs: dropRunsBefore(runs, fromOffset), firstGeneration: store.FirstRunGeneration}, err
}

// FindUnlinkedRecords returns the runs of the open log id, and of its run copies, that have records from fromOffset on.
// Later appends to the log overwrite them.
func (e *Engine) FindUnlinkedRecords(id ids.LogID, fromOffset uint64) (records UnlinkedRecords, err error) {
	err = e.receive(id, func(log *appliedLog) (err error) {
		records, err = findUnlinkedRecords(log.getImportStore(), fromOffset)
		if err != nil {
			return err
		}
		copied, err := e.directory.ListCopiedRuns(id)
		records.runs = append(records.runs, dropRunsBefore(copied, fromOffset)...)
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
		if err := run.CopyTo(destination, u.firstGeneration+uint64(index)); err != nil {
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

// extractRunCopies copies the runs in the run copies of log id that have records from fromOffset on to destination, and adds
// them to extents.
func (e *Engine) extractRunCopies(id ids.LogID, fromOffset uint64, destination *store.Directory, extents map[uint64]store.Extent) error {
	runs, err := e.directory.ListCopiedRuns(id)
	if err != nil {
		return err
	}
	records := UnlinkedRecords{runs: dropRunsBefore(runs, fromOffset), firstGeneration: store.FirstRunGeneration}
	for generation := range extents {
		records.firstGeneration = max(records.firstGeneration, generation+1)
	}
	maps.Copy(extents, records.Extents())
	return records.CopyTo(destination)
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
	if !l.mayHaveUnlinkedFrames {
		l.pendingRuns.cancelCopy() // The caller changes the files that a copy would read.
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
