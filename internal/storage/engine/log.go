package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// view is what readers see of a log. It is immutable.
type view struct {
	store       *store.Store
	index, term uint64
	firstOffset uint64
	extent      store.Extent
	recordsHash uint64
	samples     apply.StateSamples
	// These are UploadedByte and FindFirstUnsavedKeyOffset of the sequencer.
	uploadedByte, unsavedKeyOffset uint64
	// isUpgraded means that the log has applied its upgrade entry.
	isUpgraded bool
}

// appliedLog is one replica's state in the engine. The lock order is importMutex, stateMutex, logTable.mutex.
type appliedLog struct {
	id       ids.LogID
	replica  ids.ReplicaID
	listener Listener

	view atomic.Pointer[view]
	// staged receives a snapshot that does not connect to primary, because the source has trimmed the
	// bytes between them. The replica needs primary until that snapshot is installed.
	staged atomic.Pointer[store.Store]
	// wasTruncated means that imported bytes were dropped since the last ImportPosition.
	wasTruncated atomic.Bool
	// lacksHistory means that the listener knows of a missing range.
	lacksHistory atomic.Bool
	// pieceBytes is the size of the frames in the open pieces.
	pieceBytes atomic.Int64

	// reportMutex orders the calls of OnApplied and OnCheckpoint, and guards reportedIndex, the highest index
	// that the listener knows to be applied.
	reportMutex   sync.Mutex
	reportedIndex uint64

	// importMutex serialises the receiving side of snapshots.
	importMutex iolock.Mutex
	// wasStagedFound means that Open has found the staged store. importMutex guards it.
	wasStagedFound bool
	// importSegmentByte is the start of the segment that received the last import, and nextSegmentByte the predicted
	// start of the following one.
	importSegmentByte, nextSegmentByte atomic.Uint64

	// stateMutex is held while a slice is applied and written, and guards the next five fields.
	stateMutex iolock.Mutex
	state      apply.State
	primary    *store.Store
	// isAhead means that state covers entries whose write was abandoned, so it must not be captured.
	isAhead bool
	// lastStateHash caches the result of computeStateHash.
	lastStateHash apply.StateSample
	kept          keptFrames

	// logTable.mutex guards the rest.
	isOpen, isDeleted bool
	// isSuspended keeps new slices and checkpoints from starting.
	isSuspended bool
	// isOpening, isApplying and isCheckpointing mean that a goroutine is working on the log.
	isOpening, isApplying, isCheckpointing bool
	isInApplyQueue, isInSyncQueue          bool
	needsCheckpoint, hasPriority           bool
	// batch is the sync batch that has the log, or nil.
	batch *store.SyncBatch
	// isUrgent is the argument of SetUrgent.
	isUrgent     bool
	tasks        []task
	durableIndex uint64
	// durableEnd is the end of the last checkpoint that Open, a sync batch or an install has had.
	durableEnd store.Position
	// isInMaintenanceQueue lasts until the end of the log's turn, and needsMaintenance asks for another.
	isInMaintenanceQueue, needsMaintenance bool
	// committedFirstOffset comes from AnnounceTrim or AnnounceSourceTrim, or is 0.
	committedFirstOffset uint64
	// sourceTrimTerm is SourceTrim.Term if AnnounceSourceTrim was the last to set committedFirstOffset, and otherwise 0.
	sourceTrimTerm uint64
	// stalledTrim is the last request for removeTrimmedSegments. needsStalledTrim means that no checkpoint has taken it.
	stalledTrim      stalledTrim
	needsStalledTrim bool
	// dirtyBytes estimates the backlog that the next checkpoint frees.
	dirtyBytes uint64
	// importedBytes counts all imported bytes, syncedImportBytes those that are durable, and
	// requestedImportBytes those for which a sync was requested.
	importedBytes, syncedImportBytes, requestedImportBytes uint64
	// checkpointErr is the cause of the last retryCheckpoint since waitForUnsyncedBytes began.
	checkpointErr error
	// installResult is nil until FinishInstall.
	installResult *bool
}

func (l *appliedLog) publishView(source *store.Store, state *apply.State) {
	l.view.Store(&view{
		store: source, index: state.Index, term: state.Term, firstOffset: state.GetFirstOffset(),
		extent: state.Extent, recordsHash: state.RecordsHash, samples: state.Samples, isUpgraded: state.Sequencer.IsUpgraded(),
		uploadedByte: state.Sequencer.UploadedByte(), unsavedKeyOffset: state.Sequencer.FindFirstUnsavedKeyOffset(),
	})
}

func (l *appliedLog) reportApplied(index uint64) {
	l.reportMutex.Lock()
	defer l.reportMutex.Unlock()
	l.reportedIndex = max(l.reportedIndex, index)
	l.listener.OnApplied(l.id, index)
}

// reportCheckpoint leaves out the slices of an incomplete task, of which the listener does not know yet.
func (l *appliedLog) reportCheckpoint(index uint64) {
	l.reportMutex.Lock()
	defer l.reportMutex.Unlock()
	l.listener.OnCheckpoint(l.id, min(index, l.reportedIndex))
}

func (l *appliedLog) isIdle() bool { return !l.isOpening && !l.isApplying && !l.isCheckpointing }

// closeStores drops the buffered frames, which the WAL has.
func (l *appliedLog) closeStores() {
	l.importMutex.Lock()
	defer l.importMutex.Unlock()
	for _, opened := range []*store.Store{l.primary, l.staged.Load()} {
		if opened != nil {
			opened.Close()
		}
	}
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.kept.setRole(nil, false)
}

// Open registers the given replica of log id at checkpoint, which has index 0 and no state for a new replica.
// It does not block, and tasks may be submitted at once. done receives the live idempotency keys, oldest
// first, before any call of listener. On an error the log is not open.
func (e *Engine) Open(
	id ids.LogID, replicaID ids.ReplicaID, checkpoint checkpoint.Checkpoint, listener Listener,
	done func(keys []sequencer.Key, err error),
) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isStopped || e.logs[id] != nil {
		go done(nil, fmt.Errorf("open log %d: the log is open already or the engine has stopped", id))
		return
	}
	log := &appliedLog{
		id: id, replica: replicaID, listener: listener, isOpening: true, isSuspended: true,
		durableIndex: checkpoint.Index, reportedIndex: checkpoint.Index,
	}
	e.logs[id] = log
	e.goroutines.Go(func() {
		keys, err := e.openStores(log, checkpoint)
		if err != nil {
			log.closeStores()
		}
		e.mutex.Lock()
		log.isOpening = false
		log.isOpen = err == nil
		log.durableEnd = log.state.Extent.End
		if err != nil && !log.isDeleted {
			e.markDeleted(log)
			delete(e.logs, id)
		}
		e.logChanged.Broadcast()
		e.mutex.Unlock()
		if err == nil {
			e.beginMissingHistory(log)
		}
		done(keys, err)
		e.resume(log)
	})
}

func (e *Engine) openStores(log *appliedLog, checkpoint checkpoint.Checkpoint) (keys []sequencer.Key, err error) {
	e.openSlots <- struct{}{}
	defer func() { <-e.openSlots }()
	e.orphanMutex.RLock()
	defer e.orphanMutex.RUnlock()
	// No other goroutine uses the log before it is open, apart from closeStores.
	log.importMutex.Lock()
	defer log.importMutex.Unlock()

	state := &log.state
	*state, err = apply.DecodeState(checkpoint)
	if err != nil {
		return nil, err
	}
	starts := e.directory.ListStores(log.id)
	if len(checkpoint.Store) == 0 {
		state.Generation = e.chooseFirstGeneration(log.id, starts)
	}
	name := store.Name{Log: log.id, Generation: state.Generation}
	log.primary, err = e.directory.OpenCheckpoint(name, state.Extent, state.GetFirstOffset(), state.LastBlock, state.FirstFrameHash)
	state.LastBlock = nil
	if err != nil {
		return nil, err
	}
	delete(starts, state.Generation)
	if err := e.openStagedStore(log, starts); err != nil {
		return nil, err
	}
	if !state.NeedsKeyFile() {
		e.logRemovalError(log, e.directory.RemoveKeyFile(log.id))
	}
	log.publishView(log.primary, state)
	log.trimExpiredRange()
	e.logRemovalError(log, e.removeObsoletePieces(log))
	return state.LoadKeys(log.primary)
}

// chooseFirstGeneration returns the store for a replica without a checkpoint: one that holds the beginning
// of the stream, left by a crash or by an earlier replica of the log, or else an unused one.
func (e *Engine) chooseFirstGeneration(id ids.LogID, starts map[uint64]store.Position) uint64 {
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(starts))) {
		if starts[generation].Byte == 0 {
			return generation
		}
	}
	return e.directory.FindUnusedGeneration(id)
}

// findLongestStore returns the generation in starts whose store ends last, of those that begin at or after minByte, and the newest of
// equal ones. A later start shows nothing, because a refill moves it back.
func (e *Engine) findLongestStore(id ids.LogID, starts map[uint64]store.Position, minByte uint64) (longest uint64, isFound bool) {
	var longestEndByte uint64
	for _, generation := range slices.Sorted(maps.Keys(starts)) {
		endByte := starts[generation].Byte
		if endByte < minByte {
			continue
		}
		// An unreadable store ends where it begins.
		if extent, err := e.directory.FindExtent(store.Name{Log: id, Generation: generation}); err == nil {
			endByte = extent.End.Byte
		}
		if endByte >= longestEndByte {
			longest, longestEndByte, isFound = generation, endByte, true
		}
	}
	return longest, isFound
}

// openStagedStore opens the store that ends last, unless the primary one has all that it may have, and drops the others.
func (e *Engine) openStagedStore(log *appliedLog, starts map[uint64]store.Position) error {
	longest, isFound := e.findLongestStore(log.id, starts, log.primary.Extent().Start.Byte)
	for generation, start := range starts {
		name := store.Name{Log: log.id, Generation: generation}
		if !isFound || generation != longest {
			if err := e.dropStore(name, dropUnknown); err != nil {
				return err
			}
			continue
		}
		staged, err := e.directory.Open(name, store.Extent{Start: start, End: start})
		if err != nil {
			return err
		}
		log.staged.Store(staged)
		log.wasStagedFound = true
	}
	endByte := log.primary.Extent().End.Byte
	if staged := log.staged.Load(); staged != nil && staged.Extent().End.Byte <= endByte && !staged.MayKeepFramesAfter(endByte) {
		return e.replaceStaged(log, nil)
	}
	return nil
}

// markDeleted requires e.mutex.
func (e *Engine) markDeleted(log *appliedLog) {
	e.delay.removeTasks(len(log.tasks))
	log.isDeleted = true
	log.tasks = nil
	e.logChanged.Broadcast()
}

// Delete stops log id, writes the WAL record that deletes the given replica, drops the files and calls
// done. It does not block, and the log need not be open.
// The log may be opened again once done is called.
func (e *Engine) Delete(id ids.LogID, replicaID ids.ReplicaID, done func(error)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	log := e.logs[id]
	if e.isStopped || (log != nil && log.isDeleted) {
		go done(fmt.Errorf("delete log %d: %w", id, ErrUnknownLog))
		return
	}
	if log == nil {
		log = &appliedLog{id: id}
		e.logs[id] = log
	}
	e.markDeleted(log)
	e.goroutines.Go(func() { done(e.deleteLog(log, replicaID)) })
}

// closeWhenIdle closes the stores of a log that is marked as deleted, once no goroutine works on it.
func (e *Engine) closeWhenIdle(log *appliedLog) error {
	e.mutex.Lock()
	for !log.isIdle() && !e.isStopped {
		e.logChanged.Wait()
	}
	isStopped := e.isStopped
	e.mutex.Unlock()
	if isStopped {
		return fmt.Errorf("close log %d: %w", log.id, ErrUnknownLog)
	}
	log.closeStores()
	return nil
}

func (e *Engine) deleteLog(log *appliedLog, replicaID ids.ReplicaID) error {
	if err := e.closeWhenIdle(log); err != nil {
		return err
	}
	batch := wal.NewBatch()
	batch.AddDelete(log.id, replicaID)
	err := e.options.WAL.Write(batch)
	if err == nil {
		err = e.removeFiles(log.id)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.logs, log.id)
	return err
}

func (e *Engine) removeFiles(id ids.LogID) (err error) {
	for generation := range e.directory.ListStores(id) {
		err = errors.Join(err, e.dropStore(store.Name{Log: id, Generation: generation}, dropCopied))
	}
	return errors.Join(err, e.directory.RemoveKeyFile(id), e.directory.RemovePieces(id, nil))
}

// RemoveOrphans drops the files of logs that are not open: inherited or held ones, and those of an interrupted Delete. Call
// it once the node has opened every replica that it should host. It blocks on disk.
func (e *Engine) RemoveOrphans() (err error) {
	for _, id := range slices.Concat(e.directory.ListLogs(), e.directory.ListKeyFileLogs(), e.directory.ListPieceLogs()) {
		e.orphanMutex.Lock()
		e.mutex.Lock()
		isOrphan := e.logs[id] == nil && !e.isStopped
		e.mutex.Unlock()
		if isOrphan {
			err = errors.Join(err, e.removeFiles(id))
		}
		e.orphanMutex.Unlock()
	}
	return err
}
