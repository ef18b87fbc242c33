package engine

// This file has the only path by which the whole store of a log leaves the disk. A store that may have the last intact copy of a
// record is held instead, and the node removes it once it has a proof of other copies (H3, H4).

import (
	"context"
	"errors"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// dropReason says what is known about the frames of a store that its replica gives up.
type dropReason int

const (
	// dropCopied is for frames that the voters have, unless they are evicted or trimmed.
	dropCopied dropReason = iota
	// dropUnknown is for a store that Open has found beside the replica's own. A former replica may have acknowledged its frames.
	dropUnknown
)

// dropStore holds or removes the store called name, which is not open.
func (t *logTable) dropStore(name store.Name, reason dropReason) error {
	if shouldHold := t.options.ShouldHold; shouldHold == nil || name.Log == ids.CatalogLog || (reason == dropCopied && !shouldHold(name.Log)) {
		return t.directory.Remove(name)
	}
	t.directory.Hold(name)
	return nil
}

// dropOpenStore is dropStore after the Close of dropped.
func (t *logTable) dropOpenStore(dropped *store.Store, reason dropReason) error {
	dropped.Close()
	return t.dropStore(dropped.Name(), reason)
}

// replaceStaged drops the staged store of log, if any. The source of a snapshot has what a transfer has put there. It requires importMutex.
func (t *logTable) replaceStaged(log *appliedLog, replacement *store.Store) error {
	previous, wasFound := log.staged.Swap(replacement), log.wasStagedFound
	log.wasStagedFound = false
	if previous == nil {
		return nil
	} else if wasFound {
		return t.dropOpenStore(previous, dropUnknown)
	}
	return previous.Remove()
}

// ListHeldStores does not block.
func (e *Engine) ListHeldStores() []store.Name { return e.directory.ListHeldStores() }

// RemoveHeldStore deletes the files of a result of ListHeldStores. Close waits for it, because the next engine may open them.
func (e *Engine) RemoveHeldStore(name store.Name) error {
	result := make(chan error, 1)
	e.mutex.Lock()
	if e.isStopped {
		result <- ErrUnknownLog
	} else {
		e.goroutines.Go(func() { result <- e.directory.RemoveHeld(name) })
	}
	e.mutex.Unlock()
	return <-result
}

// HeldStore reads a result of ListHeldStores. One goroutine owns it. It keeps no file open between calls.
type HeldStore struct {
	directory *store.Directory
	Name      store.Name
	// Extents has its runs of frames between missing ranges, in stream order. None is empty.
	Extents []store.Extent
	extent  store.Extent
}

// OpenHeldStore blocks on disk.
func (e *Engine) OpenHeldStore(name store.Name) (*HeldStore, error) {
	extent, err := e.directory.FindExtent(name)
	if err != nil {
		return nil, err
	}
	extents := extent.Subtract(e.directory.ListMissingRanges(name, extent))
	extents = slices.DeleteFunc(extents, func(local store.Extent) bool { return local.Start.Byte == local.End.Byte })
	return &HeldStore{directory: e.directory, Name: name, Extents: extents, extent: extent}, nil
}

// ReadFrames calls read with a reader that is valid during the call.
func (h *HeldStore) ReadFrames(read func(HeldFrames) error) error {
	inspected, err := h.directory.Inspect(h.Name, h.extent, 0)
	if err != nil {
		return err
	}
	defer inspected.Close()
	return read(HeldFrames{&view{store: inspected, extent: h.extent}})
}

// HeldFrames reads the frames of a HeldStore. The methods ignore their log argument.
type HeldFrames struct{ view *view }

// FindRetainedSegment is that of Engine.
func (f HeldFrames) FindRetainedSegment(_ ids.LogID, firstOffset, streamByte uint64) (store.Extent, error) {
	return f.view.findRetainedSegment(firstOffset, streamByte)
}

// ExportFrames is Engine.ExportInClass for iosched.Snapshot.
func (f HeldFrames) ExportFrames(ctx context.Context, _ ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	return f.view.store.ExportInClass(ctx, iosched.Snapshot, from, f.view.extent.End, buffer)
}

// FindExcerpt returns the frames that verify, for an archive.
func (f HeldFrames) FindExcerpt() (Excerpt, error) {
	var intact []store.Extent
	buffer := make([]byte, copyChunkBytes)
	for _, local := range f.view.store.ListLocalExtents(f.view.extent) {
		for start, from := local.Start, local.Start; from.Byte < local.End.Byte; {
			end, err := f.view.store.Verify(from, local.End, buffer)
			from = end
			if err != nil || end.Byte >= local.End.Byte {
				intact = append(intact, store.Extent{Start: start, End: end})
			}
			if errors.Is(err, store.ErrCorrupt) {
				from, err = f.view.store.SkipDamage(end, local.End, 0)
				start = from
			}
			if err != nil {
				return Excerpt{}, err
			}
		}
	}
	return newExcerpt(f.view, intact), nil
}

// FindCopyStart returns the position from which log id has all applied frames up to end on its disk, or end if it lacks the last one.
// It blocks on disk.
func (e *Engine) FindCopyStart(id ids.LogID, end store.Position) (start store.Position, err error) {
	err = e.readView(id, func(v *view) error {
		start = end
		for _, local := range v.store.ListLocalExtents(v.extent) {
			if local.Start.Byte < end.Byte && end.Byte <= local.End.Byte && (end == local.End || v.store.CheckPosition(end) == nil) {
				start = local.Start
			}
		}
		return nil
	})
	return start, err
}
