package engine

import (
	"errors"
	"maps"
	"math"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

const (
	// replayChunkBytes bounds one read of replayEntries.
	replayChunkBytes = 1 << 20
	// replayedGeneration names the store that ExtractRecords writes.
	replayedGeneration = store.ReplayedGeneration
)

// FindReplayedOffset returns the next offset that the replica of log id has if all its durable entries commit. The log
// need not be open.
func (e *Engine) FindReplayedOffset(id ids.LogID) (uint64, error) {
	state, err := e.replayOpenLog(id)
	if errors.Is(err, ErrUnknownLog) {
		state, err := e.replayClosedLog(id)
		return state.Extent.End.Offset, err
	}
	return state.Extent.End.Offset, err
}

// replayOpenLog returns the state of log id after all its durable entries.
func (e *Engine) replayOpenLog(id ids.LogID) (state apply.State, err error) {
	saved, _, err := e.Snapshot(id)
	if err != nil {
		return state, err
	}
	state, err = apply.DecodeState(saved)
	if err != nil {
		return state, err
	}
	err = e.readView(id, func(v *view) error {
		return e.replayEntries(id, &state, e.loadReadableKeys(&state, v.store), nil)
	})
	return state, err
}

func (e *Engine) replayClosedLog(id ids.LogID) (apply.State, error) {
	state, err := e.loadDurableState(id)
	if err != nil {
		return apply.State{}, err
	}
	primary, err := e.directory.Inspect(store.Name{Log: id, Generation: state.Generation}, state.Extent, state.FirstFrameHash)
	if err != nil {
		return apply.State{}, err
	}
	defer primary.Close()
	err = e.replayEntries(id, &state, e.loadReadableKeys(&state, primary), nil)
	return state, err
}

// ExtractRecords closes log id, whose replica has stopped, and writes the records of its WAL entries, committed or
// not, to a new store in destination. It returns the durable extent of that store and of the log's own, by generation,
// and the cursors and gaps after those entries. It leaves the log's state on disk, so the call may be repeated.
func (e *Engine) ExtractRecords(
	id ids.LogID, destination *store.Directory,
) (extents map[uint64]store.Extent, cursors map[string]uint64, gaps sequencer.Gaps, err error) {
	if err := e.closeLog(id); err != nil {
		return nil, nil, nil, err
	}
	state, err := e.loadDurableState(id)
	if err != nil {
		return nil, nil, nil, err
	}
	extents, keys, runs, err := e.syncClosedStores(id, &state, &gaps)
	if err != nil {
		return nil, nil, nil, err
	}
	checkpointOffset := state.Extent.End.Offset
	name := store.Name{Log: id, Generation: replayedGeneration}
	replayed, err := destination.Open(name, store.Extent{Start: state.Extent.End, End: state.Extent.End})
	if err != nil {
		return nil, nil, nil, err
	}
	defer replayed.Close()
	if err := e.replayEntries(id, &state, keys, replayed); err != nil {
		return nil, nil, nil, err
	}
	extents[replayedGeneration] = replayed.Extent()
	// A power loss leaves runs whose records the WAL has too.
	maps.DeleteFunc(runs, func(_ uint64, run store.Run) bool {
		return run.Start.Offset >= checkpointOffset && run.End.Offset <= state.Extent.End.Offset
	})
	maps.Copy(extents, runs.Extents())
	return extents, state.Sequencer.Cursors(), gaps.Merge(state.Sequencer.Gaps()), errors.Join(runs.CopyTo(destination), replayed.Sync())
}

// ListClosedLogs returns the logs that have files and are not open.
func (e *Engine) ListClosedLogs() []ids.LogID { return e.directory.ListLogs() }

// MoveStores is store.Directory.MoveLog for a log that is not open.
func (e *Engine) MoveStores(id ids.LogID, destination string) error {
	return e.directory.MoveLog(id, destination)
}

// closeLog stops log id, if it is open, and keeps its files.
func (e *Engine) closeLog(id ids.LogID) error {
	var log *appliedLog
	e.updateLog(id, func(opened *appliedLog) {
		log = opened
		e.markDeleted(opened)
	})
	if log == nil {
		return nil
	}
	if err := e.closeWhenIdle(log); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.logs, id)
	return nil
}

func (t *logTable) loadDurableState(id ids.LogID) (apply.State, error) {
	var saved checkpoint.Checkpoint
	encoded, err := t.options.WAL.ReadCheckpoint(id)
	if err == nil && encoded != nil {
		saved, err = checkpoint.Decode(encoded)
	}
	if err != nil {
		return apply.State{}, err
	}
	return apply.DecodeState(saved)
}

// syncClosedStores makes the stores of log id durable. It returns their extents by generation, the keys of state, and the
// runs that those extents leave out.
func (e *Engine) syncClosedStores(
	id ids.LogID, state *apply.State, gaps *sequencer.Gaps,
) (map[uint64]store.Extent, []sequencer.Key, Runs, error) {
	extents := map[uint64]store.Extent{}
	var keys []sequencer.Key
	runs := Runs{}
	for generation, start := range e.directory.ListStores(id) {
		name := store.Name{Log: id, Generation: generation}
		extents[generation] = store.Extent{Start: start, End: start}
		var opened *store.Store
		var err error
		extent := state.Extent
		if !state.CoversStore(name) {
			extent, err = e.directory.FindSealedExtent(name)
		}
		if extent.End.Byte > start.Byte {
			extents[generation] = extent
		}
		if err == nil {
			opened, err = e.directory.Open(name, extent)
		}
		if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrDiverged) {
			continue // The files are kept as they are, and a read of them reports the damage.
		} else if err != nil {
			return nil, nil, nil, err
		}
		if state.CoversStore(name) {
			keys = e.loadReadableKeys(state, opened)
		}
		extents[generation] = opened.Extent()
		storedGaps, _ := apply.FindStoredGaps(opened) // They serve only to count the records.
		*gaps = gaps.Merge(storedGaps)
		err = e.syncStore(opened)
		if err == nil {
			err = runs.addRuns(opened, 0)
		}
		opened.Close()
		if err != nil {
			return nil, nil, nil, err
		}
	}
	return extents, keys, runs, nil
}

// loadReadableKeys leaves out the keys that cannot be read. A replay then keeps their repeated appends too.
func (e *Engine) loadReadableKeys(state *apply.State, source *store.Store) []sequencer.Key {
	keys, err := state.DropUnreadableKeys(source)
	if err != nil {
		e.options.Logger.Warn("replaying a log without its idempotency keys", "log", source.Name().Log, "error", err)
	}
	return keys
}

// replayEntries advances state over every later entry of log id in the WAL. Their records go to destination, unless it
// is nil.
func (e *Engine) replayEntries(
	id ids.LogID, state *apply.State, keys []sequencer.Key, destination *store.Store,
) error {
	return e.visitReplayedFrames(id, state, keys, math.MaxUint64, func(chunk store.Chunk) (err error) {
		if destination != nil {
			_, err = destination.Write(chunk)
		}
		return err
	})
}

// visitReplayedFrames advances state over the entries of log id in the WAL up to lastIndex, and passes their frames to visit.
func (e *Engine) visitReplayedFrames(
	id ids.LogID, state *apply.State, keys []sequencer.Key, lastIndex uint64, visit func(store.Chunk) error,
) error {
	sequenced, err := sequencer.RestoreState(state.CreateCheckpoint().Sequencer, keys)
	if err != nil {
		return err
	}
	for state.Index < lastIndex {
		entries, err := e.options.WAL.ReadEntriesInClass(e.selectReplayClass(id), id, state.Index+1, math.MaxUint64, replayChunkBytes)
		if errors.Is(err, wal.ErrUnavailable) {
			return nil
		} else if err != nil {
			return err
		}
		chunk := store.Chunk{Start: state.Extent.End}
		for _, entry := range entries {
			if entry.Index > lastIndex {
				break
			}
			replayed := checkpoint.CommittedEntry{Entry: entry}
			if entry.Kind == raft.EntryClient || entry.Kind == raft.EntryControl {
				replayed.Result = sequenced.Sequence(entry.Index, entry.Term, entry.Data)
			}
			chunk.Frames = state.ApplyEntry(chunk.Frames, id, &replayed, entry.Data)
		}
		if err := visit(chunk); err != nil {
			return err
		}
	}
	return nil
}
