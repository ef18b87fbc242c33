package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// A transfer runs as follows. None of its calls is subject to the apply throttle.
//
//	from := receiver.ImportPosition()
//	checkpoint, end := source.Snapshot()
//	for from.Byte < end.Byte { from = receiver.Import(source.Export(from)) }
//	receiver.Install(checkpoint)
const (
	// importSyncBytes is the amount of imported bytes after which a background sync starts.
	importSyncBytes = 16 << 20
	// maxUnsyncedImportBytes bounds the progress of one log that a power loss can undo.
	maxUnsyncedImportBytes = 64 << 20
)

// importer receives a snapshot's bytes and installs its state. An install has these steps:
//
//  1. The transfer calls Install, which waits until the imported bytes are durable, and suspends the log.
//  2. Listener.OnSnapshotReady passes the checkpoint to the replica's shard.
//  3. If Raft accepts it, the replica writes a snapshot record to the WAL.
//  4. The shard calls FinishInstall with Raft's decision, for which Install has waited.
//  5. Install adopts an accepted state, and resumes the log.
type importer struct {
	*logTable
	applier      *applier
	checkpointer *checkpointer
}

// receive calls operation under the log's importMutex.
func (im *importer) receive(id ids.LogID, operation func(*appliedLog) error) error {
	log, err := im.getLog(id)
	if err != nil {
		return err
	}
	log.importMutex.Lock()
	defer log.importMutex.Unlock()
	if err := im.checkOpen(log); err != nil {
		return err
	}
	return translateError(operation(log))
}

// getImportStore returns the store that reaches furthest. It requires importMutex, which Install holds
// while it replaces primary.
func (l *appliedLog) getImportStore() *store.Store {
	if staged := l.staged.Load(); staged != nil && staged.Extent().End.Byte > l.primary.Extent().End.Byte {
		return staged
	}
	return l.primary
}

// chooseStagedName returns a name for a new staged store of log. It requires importMutex.
func (im *importer) chooseStagedName(log *appliedLog) store.Name {
	name := log.primary.Name()
	if staged := log.staged.Load(); staged != nil {
		name.Generation = max(name.Generation, staged.Name().Generation)
	}
	name.Generation = max(name.Generation+1, im.directory.FindUnusedGeneration(log.id))
	return name
}

// ImportPosition returns the end of the receiver's verified bytes. It survives restarts.
func (im *importer) ImportPosition(id ids.LogID) (position store.Position, err error) {
	err = im.receive(id, func(log *appliedLog) error {
		log.wasTruncated.Store(false)
		position = log.getImportStore().Extent().End
		return nil
	})
	return position, err
}

// Import verifies and stores chunk, and returns the new ImportPosition. It does not retain chunk.Frames, but
// may overwrite their whole capacity. It syncs in the background, together with checkpoints, and blocks while too many
// bytes are unsynced.
func (im *importer) Import(ctx context.Context, id ids.LogID, chunk store.Chunk) (position store.Position, err error) {
	end, err := chunk.Verify()
	if err != nil {
		return position, err
	}
	err = im.receive(id, func(log *appliedLog) error {
		target, err := im.prepareImport(log, chunk.Start)
		if err != nil {
			return err
		}
		if err := target.Import(chunk, end); err != nil {
			return err
		}
		log.importSegmentByte.Store(target.SegmentStartByte())
		position = target.Extent().End
		return im.countImport(ctx, log, uint64(len(chunk.Frames)))
	})
	return position, err
}

// PredictFileOffset returns the likely file offset of the chunk at streamByte, by which the caller can align it for
// store.Store.Import. The caller names its chunks in order, and may be ahead of their imports. It does not block.
func (im *importer) PredictFileOffset(id ids.LogID, streamByte uint64) uint64 {
	log, err := im.getLog(id)
	if err != nil {
		return 0
	}
	segmentByte := log.importSegmentByte.Load()
	if streamByte-segmentByte < im.directory.SegmentBytes() {
		return streamByte - segmentByte
	}
	// The first chunk beyond a full segment begins the next one.
	if nextByte := log.nextSegmentByte.Load(); nextByte > segmentByte && nextByte <= streamByte {
		return streamByte - nextByte
	}
	log.nextSegmentByte.Store(streamByte)
	return 0
}

// prepareImport returns the store for frames from position start. A gap means that the source has trimmed.
func (im *importer) prepareImport(log *appliedLog, start store.Position) (*store.Store, error) {
	target := log.getImportStore()
	if start.Byte <= target.Extent().End.Byte {
		return target, nil
	}
	if log.wasTruncated.Load() {
		return nil, fmt.Errorf("%w: the bytes before position %+v were dropped during the transfer",
			store.ErrDiverged, start)
	}
	staged, err := im.directory.Open(im.chooseStagedName(log), store.Extent{Start: start, End: start})
	if err != nil {
		return nil, err
	}
	im.logRemovalError(log, im.replaceStaged(log, staged))
	return staged, nil
}

func (im *importer) countImport(ctx context.Context, log *appliedLog, byteCount uint64) error {
	im.mutex.Lock()
	defer im.mutex.Unlock()
	log.importedBytes += byteCount
	if log.importedBytes-log.requestedImportBytes >= importSyncBytes {
		log.requestedImportBytes = log.importedBytes
		log.needsCheckpoint = true
		im.checkpointer.scheduleCheckpoint(log)
	}
	return im.waitForUnsyncedBytes(ctx, log, maxUnsyncedImportBytes-1)
}

// waitForUnsyncedBytes waits until at most limitBytes of the imports are unsynced. It fails with a checkpoint that finds the
// disk full, because only the next pull can announce a trim that frees it. It requires im.mutex.
func (im *importer) waitForUnsyncedBytes(ctx context.Context, log *appliedLog, limitBytes uint64) error {
	log.checkpointErr = nil
	isSynced := func() bool { return log.importedBytes-log.syncedImportBytes <= limitBytes }
	if err := im.waitUntil(ctx, log, func() bool { return isSynced() || log.checkpointErr != nil }); err != nil || isSynced() {
		return err
	}
	return fmt.Errorf("sync the imported frames of log %d: %w", log.id, log.checkpointErr)
}

// DiscardImport drops the bytes beyond the applied position.
func (im *importer) DiscardImport(id ids.LogID) error {
	return im.receive(id, func(log *appliedLog) error {
		if err := im.applier.suspend(context.Background(), log); err != nil {
			return err
		}
		defer im.applier.resume(log)
		return im.discardUnapplied(log)
	})
}

// discardUnapplied runs while the log is suspended.
func (im *importer) discardUnapplied(log *appliedLog) error {
	im.logRemovalError(log, im.replaceStaged(log, nil))
	log.wasTruncated.Store(true)
	return im.truncatePrimary(log)
}

// truncatePrimary ends the primary store at the applied position. It runs while the log is suspended.
func (im *importer) truncatePrimary(log *appliedLog) error {
	err := log.primary.Truncate(log.view.Load().extent.End)
	if err != nil && !errors.Is(err, store.ErrClosed) {
		return im.fail(fmt.Errorf("truncate log %d: %w", log.id, err))
	}
	return err
}

// Install syncs the imported bytes, hands checkpoint to Listener.OnSnapshotReady and returns after
// FinishInstall. Once the listener has been called, ctx no longer interrupts it.
func (im *importer) Install(ctx context.Context, id ids.LogID, checkpoint checkpoint.Checkpoint) error {
	return im.installCheckpoint(ctx, id, checkpoint, false, im.installWhole)
}

// InstallSalvage is Install for a result of CreateSalvageCheckpoint. A failure keeps the frames, which may be the only
// copy.
func (im *importer) InstallSalvage(ctx context.Context, id ids.LogID, checkpoint checkpoint.Checkpoint) error {
	return im.installCheckpoint(ctx, id, checkpoint, true, im.installWhole)
}

func (im *importer) installWhole(log *appliedLog, state apply.State, firstKeyOffset uint64) error {
	return im.installState(log, state, firstKeyOffset, nil)
}

// installCheckpoint calls install, which ends with installState, while the log is suspended.
func (im *importer) installCheckpoint(
	ctx context.Context, id ids.LogID, checkpoint checkpoint.Checkpoint, isSalvage bool,
	install func(log *appliedLog, state apply.State, firstKeyOffset uint64) error,
) error {
	state, err := apply.DecodeState(checkpoint)
	if err != nil {
		return err
	}
	return im.receive(id, func(log *appliedLog) error {
		if err := im.waitForImportSync(ctx, log); err != nil {
			return err
		}
		if err := im.applier.suspend(ctx, log); err != nil {
			return err
		}
		defer im.applier.resume(log)
		// The replica has the keys that it has applied, unless a forced recovery has changed which of them are live.
		var firstKeyOffset uint64
		if !isSalvage && raft.IsSameTermGeneration(log.state.Term, state.Term) {
			firstKeyOffset = log.state.Sequencer.NextOffset()
		}
		err := install(log, state, firstKeyOffset)
		if isSalvage {
			return err
		}
		// No further transfer would replace the imported bytes that are wrong.
		if errors.Is(err, store.ErrDiverged) {
			return errors.Join(err, im.discardUnapplied(log))
		}
		// Nor would it replace damaged ones, or supply the records before an inherited store.
		imported := log.getImportStore()
		lacksFirstRecords := errors.Is(err, ErrIncompleteSnapshot) &&
			!log.hasBeginningOf(imported, &state) && imported.Extent().End.Byte <= state.Extent.End.Byte
		if errors.Is(err, store.ErrCorrupt) || lacksFirstRecords {
			return &UnusableImportError{From: log.view.Load().extent.End, EndByte: state.Extent.End.Byte, cause: err}
		}
		return err
	})
}

// UnusableImportError means that Install cannot succeed before a call of DiscardImport. Some of the imported frames may
// be the only intact copy, so the caller first checks that other replicas can supply the stream from From to EndByte.
type UnusableImportError struct {
	From    store.Position
	EndByte uint64
	cause   error
}

func (e *UnusableImportError) Error() string { return e.cause.Error() }

func (e *UnusableImportError) Unwrap() error { return e.cause }

// waitForImportSync makes the imported bytes durable in a batch of checkpoints. Thousands of small recoveries then
// share a few syncs, and installState usually finds nothing left to sync.
func (im *importer) waitForImportSync(ctx context.Context, log *appliedLog) error {
	im.mutex.Lock()
	defer im.mutex.Unlock()
	if log.syncedImportBytes < log.importedBytes {
		log.requestedImportBytes = log.importedBytes
		log.needsCheckpoint = true
		im.checkpointer.scheduleCheckpoint(log)
	}
	return im.waitForUnsyncedBytes(ctx, log, 0)
}

func (l *appliedLog) checkAhead(state *apply.State) error {
	if appliedIndex := l.view.Load().index; state.Index <= appliedIndex {
		return fmt.Errorf("%w: index=%d appliedIndex=%d", ErrStaleSnapshot, state.Index, appliedIndex)
	}
	return nil
}

// installState runs while the log is suspended. It passes on tail, and the keys from firstKeyOffset on.
func (im *importer) installState(log *appliedLog, state apply.State, firstKeyOffset uint64, tail *checkpoint.Tail) error {
	previous := log.view.Load()
	if err := log.checkAhead(&state); err != nil {
		return err
	}
	target, err := log.findCoveringStore(&state)
	if err != nil {
		return err
	}
	state.TrimmedOffset = 0
	state.Generation, state.Extent.Start = target.Name().Generation, apply.PlanTrim(target, state.Sequencer.FirstOffset(), state.Extent.End)
	if err := im.syncForInstall(log, target); err != nil {
		return err
	}
	keys, err := state.LoadKeysFrom(target, firstKeyOffset)
	if err != nil {
		return err
	}
	checkpoint := state.CreateCheckpoint()
	if err := apply.AttachLocalState(&checkpoint, target, state.Extent); err != nil {
		return err
	}

	// The replica may read up to the snapshot's end as soon as it has been told of it.
	log.publishView(target, &state)
	checkpoint.Tail, checkpoint.LacksHistory = tail, len(log.view.Load().listMissingRanges()) > 0
	log.listener.OnSnapshotReady(log.id, checkpoint, sequencer.KeySuffix{FirstOffset: firstKeyOffset, Keys: keys})
	if err := im.waitForInstallResult(log, state.Index, state.Extent.End); err != nil {
		log.view.Store(previous)
		return err
	}
	log.stateMutex.Lock()
	log.state = state
	log.primary = target
	log.stateMutex.Unlock()
	log.reportMutex.Lock()
	log.reportedIndex = state.Index
	log.reportMutex.Unlock()
	if target != previous.store {
		log.staged.Store(nil)
		log.wasStagedFound = false
		err = im.dropOpenStore(previous.store, dropCopied)
	}
	im.logRemovalError(log, errors.Join(err, target.EvictBefore(state.Extent.Start, state.GetFirstOffset()), im.directory.RemoveKeyFile(log.id)))
	im.logRemovalError(log, im.removeObsoletePieces(log))
	im.beginMissingHistory(log)
	return nil
}

// findCoveringStore returns the store that holds all retained records of state, apart from evicted ones.
func (l *appliedLog) findCoveringStore(state *apply.State) (*store.Store, error) {
	for _, candidate := range []*store.Store{l.primary, l.staged.Load()} {
		if candidate == nil {
			continue
		}
		if l.hasBeginningOf(candidate, state) && candidate.Extent().End.Byte >= state.Extent.End.Byte {
			return candidate, candidate.CheckPosition(state.Extent.End)
		}
	}
	return nil, fmt.Errorf("%w: firstOffset=%d end=%+v imported=%+v",
		ErrIncompleteSnapshot, state.Sequencer.FirstOffset(), state.Extent.End, l.getImportStore().Extent())
}

func (im *importer) waitForInstallResult(log *appliedLog, index uint64, end store.Position) error {
	im.mutex.Lock()
	defer im.mutex.Unlock()
	if err := im.waitUntil(context.Background(), log, func() bool { return log.installResult != nil }); err != nil {
		return err
	}
	accepted := *log.installResult
	log.installResult = nil
	if !accepted {
		return fmt.Errorf("%w: the replica refused index %d", ErrStaleSnapshot, index)
	}
	log.durableIndex, log.durableEnd = index, end
	return nil
}

// FinishInstall answers one OnSnapshotReady, exactly once and without blocking: true once the WAL snapshot
// record is durable, or false if the replica refused the snapshot.
func (im *importer) FinishInstall(id ids.LogID, accepted bool) {
	im.updateLog(id, func(log *appliedLog) {
		if log.isSuspended && log.isOpen {
			log.installResult = &accepted
			im.logChanged.Broadcast()
		}
	})
}
