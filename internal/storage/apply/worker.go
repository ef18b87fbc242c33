package apply

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
)

const (
	// writeRetryInterval is the wait between attempts to write to a full disk.
	writeRetryInterval = 50 * time.Millisecond
	// maxPrefetchBytes is where the hardware prefetcher takes over.
	maxPrefetchBytes = 1 << 10
	// maxIdleBufferBytes is the largest frame buffer that a worker keeps between slices.
	maxIdleBufferBytes = 4 * maxSliceBytes
)

func (e *Engine) runApplyWorker() {
	var buffer []byte
	for {
		next, ok := e.takeSlice()
		if !ok {
			return
		}
		hasTrimmed, err := e.applySlice(next, &buffer)
		if err != nil && !errors.Is(err, ErrUnknownLog) {
			_ = e.fail(fmt.Errorf("apply log %d: %w", next.log.id, err))
		}
		e.finishSlice(next, hasTrimmed)
		if cap(buffer) > maxIdleBufferBytes {
			buffer = nil
		}
	}
}

// applySlice applies the entries of next with one write. hasTrimmed means that a checkpoint would free files.
func (e *Engine) applySlice(next slice, buffer *[]byte) (hasTrimmed bool, err error) {
	log := next.log
	// The wait comes before the lock, so that it blocks neither checkpoints nor snapshots.
	if err := e.waitForSpace(log); err != nil {
		return false, err
	}
	log.stateMutex.Lock()
	defer log.stateMutex.Unlock()
	state := &log.state
	lastIndex := next.Entries[len(next.Entries)-1].Index
	if lastIndex <= state.index {
		return false, nil
	}
	log.isAhead = true
	before, firstOffset := state.extent, state.sequencer.FirstOffset()
	frames := (*buffer)[:0]
	var loaded []raft.Entry
	for i := range next.Entries {
		entry := &next.Entries[i]
		if entry.Index <= state.index {
			continue
		}
		data := entry.Data
		if i+1 < len(next.Entries) {
			// The payloads have left the processor's caches since they were committed.
			following := next.Entries[i+1].Data
			prefetch.Slice(following[:min(len(following), maxPrefetchBytes)])
		}
		if entry.IsEvicted() {
			if len(loaded) == 0 || entry.Index > loaded[len(loaded)-1].Index {
				if loaded, err = e.options.WAL.ReadEntries(log.id, entry.Index, lastIndex+1, maxSliceBytes); err != nil {
					return false, e.explainLoadError(log, err)
				}
			}
			stored := &loaded[entry.Index-loaded[0].Index]
			if stored.Term != entry.Term {
				return false, fmt.Errorf("WAL entry %d has term %d, expected %d", entry.Index, stored.Term, entry.Term)
			}
			data = stored.Data
		}
		frames = state.applyEntry(frames, entry, data)
	}
	*buffer, state.configuration = frames, next.Configuration
	if len(frames) > 0 {
		if err := e.writeFrames(log, store.Chunk{Start: before.End, Frames: frames}); err != nil {
			return false, err
		}
	}
	if state.sequencer.FirstOffset() != firstOffset {
		state.extent.Start = log.primary.PlanTrim(state.sequencer.FirstOffset())
	}
	log.isAhead = false
	log.publishView(log.primary, state)
	return state.extent.Start != before.Start, nil
}

// checkOpen returns ErrUnknownLog once log is deleted or the engine has stopped.
func (e *Engine) checkOpen(log *appliedLog) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed(log) {
		return ErrUnknownLog
	}
	return nil
}

func (e *Engine) explainLoadError(log *appliedLog, err error) error {
	return errors.Join(e.checkOpen(log), fmt.Errorf("read evicted entries: %w", err))
}

// isOutOfResources reports whether a write that failed with err may succeed later.
func isOutOfResources(err error) bool {
	return errors.Is(err, vfs.ErrNoSpace) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EMFILE)
}

// waitForSpace returns once the store of log may buffer another slice. On a full disk the worker waits in place,
// because every log would fail alike.
func (e *Engine) waitForSpace(log *appliedLog) error {
	for hasWarned := false; ; hasWarned = true {
		err := log.primary.WaitForSpace()
		if !isOutOfResources(err) {
			return err
		}
		if !hasWarned {
			e.options.Logger.Warn("apply is stalled until the write succeeds", "log", log.id, "error", err)
		}
		time.Sleep(writeRetryInterval)
		if err := e.checkOpen(log); err != nil {
			return err
		}
	}
}

// writeFrames writes chunk, which ends at the log's applied position.
func (e *Engine) writeFrames(log *appliedLog, chunk store.Chunk) error {
	err := log.primary.WriteVerified(chunk, log.state.extent.End)
	if !errors.Is(err, store.ErrDiverged) && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	e.options.Logger.Warn("dropping unapplied bytes that contradict committed entries", "log", log.id, "error", err)
	log.wasTruncated.Store(true)
	if err := log.primary.Truncate(chunk.Start); err != nil {
		return err
	}
	return log.primary.WriteVerified(chunk, log.state.extent.End)
}
