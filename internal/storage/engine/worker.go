package engine

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
)

const (
	// writeRetryInterval is the wait between attempts to write to a full disk.
	writeRetryInterval = 50 * time.Millisecond
	// maxIdleBufferBytes is the largest frame buffer that a worker keeps between slices.
	maxIdleBufferBytes = 4 * maxSliceBytes
)

// errApplyStalled means that a slice has not begun, because the disk is full.
var errApplyStalled = errors.New("apply is stalled until the write succeeds")

func (a *applier) runApplyWorker() {
	var buffer []byte
	for {
		next, ok := a.takeSlice()
		if !ok {
			return
		}
		hasTrimmed, err := a.applySlice(next, &buffer)
		if errors.Is(err, errApplyStalled) {
			a.postponeApply(next.log)
			continue
		}
		if err != nil && !errors.Is(err, ErrUnknownLog) {
			_ = a.fail(fmt.Errorf("apply log %d: %w", next.log.id, err))
		}
		a.finishSlice(next, hasTrimmed)
		if cap(buffer) > maxIdleBufferBytes {
			buffer = nil
		}
	}
}

// applySlice applies the entries of next with one write. hasTrimmed means that a checkpoint would free files.
func (a *applier) applySlice(next slice, buffer *[]byte) (hasTrimmed bool, err error) {
	log := next.log
	prefetchPayload(next.Entries, 0)
	// The wait comes before the lock, so that it blocks neither checkpoints nor snapshots.
	if slices.ContainsFunc(next.Entries, storesRecords) {
		if err := a.waitForSpace(log); err != nil {
			return false, err
		}
	}
	log.stateMutex.Lock()
	defer log.stateMutex.Unlock()
	state := &log.state
	lastIndex := next.Entries[len(next.Entries)-1].Index
	if lastIndex <= state.Index {
		return false, nil
	}
	log.isAhead = true
	before := state.Extent
	firstOffset := state.Sequencer.FirstOffset()
	frames := (*buffer)[:0]
	var loaded []raft.Entry
	for i := range next.Entries {
		prefetchPayload(next.Entries, i+1)
		entry := &next.Entries[i]
		if entry.Index <= state.Index {
			continue
		}
		data := entry.Data
		if entry.IsEvicted() {
			if len(loaded) == 0 || entry.Index > loaded[len(loaded)-1].Index {
				loaded, err = a.options.WAL.ReadEntries(log.id, entry.Index, lastIndex+1, maxSliceBytes)
				if err != nil {
					return false, a.explainLoadError(log, err)
				}
			}
			stored := &loaded[entry.Index-loaded[0].Index]
			if stored.Term != entry.Term {
				return false, fmt.Errorf("WAL entry %d has term %d, expected %d", entry.Index, stored.Term, entry.Term)
			}
			data = stored.Data
		}
		frames = state.ApplyEntry(frames, log.id, entry, data)
	}
	*buffer, state.Configuration = frames, next.Configuration
	if len(frames) > 0 {
		if err := a.writeFrames(log, store.Chunk{Start: before.End, Frames: frames}); err != nil {
			return false, err
		}
		a.appliedBytes.Add(uint64(len(frames)))
		log.kept.addChunk(store.Chunk{Start: before.End, Frames: frames, End: state.Extent.End})
	}
	log.kept.freeBefore(state.Sequencer.Uploads().GetEnd().Byte)
	if state.Sequencer.FirstOffset() != firstOffset {
		state.AdvanceStart(apply.PlanTrim(log.primary, state.Sequencer.FirstOffset(), state.Extent.End))
	}
	log.isAhead = false
	log.publishView(log.primary, state)
	log.maybeCompleteHistory()
	return state.Extent.Start != before.Start, nil
}

// prefetchPayload starts to load the payload at position, if there is one. It has left the CPU's cache since its commit.
func prefetchPayload(entries []checkpoint.CommittedEntry, position int) {
	// The CPU's own prefetcher continues after maxPrefetchedBytes.
	const maxPrefetchedBytes = 2 << 10
	if position < len(entries) {
		data := entries[position].Data
		prefetch.Slice(data[:min(len(data), maxPrefetchedBytes)])
	}
}

// waitForSpace returns once the store of log may buffer another slice, or with errApplyStalled. On a full disk, only the
// entries before a committed trim get the rest of the buffers, because that trim may free the disk.
func (a *applier) waitForSpace(log *appliedLog) error {
	err := log.primary.WaitForSpace()
	isStalled := isOutOfResources(err)
	if a.isStalled.CompareAndSwap(!isStalled, isStalled) && isStalled {
		a.options.Logger.Warn("apply is stalled until the write succeeds", "log", log.id, "error", err)
	}
	if !isStalled {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if log.committedFirstOffset > log.state.Sequencer.FirstOffset() && !log.primary.IsBufferFull() {
		return nil
	}
	return errApplyStalled
}

// postponeApply gives up a slice that has not begun, so that its worker can apply the trims of other logs.
func (a *applier) postponeApply(log *appliedLog) {
	time.AfterFunc(writeRetryInterval, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		log.requestStalledTrim()
		a.releaseLog(log)
	})
}

// storesRecords reports whether entry needs disk space. A trim does not, so it can free a full disk.
func storesRecords(entry checkpoint.CommittedEntry) bool {
	return entry.Result.Outcome == sequencer.OutcomeStored
}

func (a *applier) explainLoadError(log *appliedLog, err error) error {
	return errors.Join(a.checkOpen(log), fmt.Errorf("read evicted entries: %w", err))
}

// isOutOfResources reports whether a write that failed with err may succeed later.
func isOutOfResources(err error) bool {
	return errors.Is(err, vfs.ErrNoSpace) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EMFILE)
}

// writeFrames writes chunk, which ends at the log's applied position.
func (a *applier) writeFrames(log *appliedLog, chunk store.Chunk) error {
	err := log.primary.WriteVerified(chunk, log.state.Extent.End)
	if !errors.Is(err, store.ErrDiverged) && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	a.options.Logger.Warn("dropping unapplied bytes that contradict committed entries", "log", log.id, "error", err)
	log.wasTruncated.Store(true)
	if err := log.primary.Truncate(chunk.Start); err != nil {
		return err
	}
	return log.primary.WriteVerified(chunk, log.state.Extent.End)
}

// GetAppliedBytes returns the size of the frames that entries have added to the stores since the start.
func (a *applier) GetAppliedBytes() uint64 { return a.appliedBytes.Load() }
