package engine

// Applied entries overwrite unlinked runs without the check of an import, and a checkpoint ends that check too. A log that
// was opened without a checkpoint therefore copies its runs before its applied index first advances. A copy serves the
// repairs of other replicas until a checkpoint covers its end.

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// pendingRuns is the state of preserveUnlinkedRuns.
type pendingRuns struct {
	// needsCopy is set by an Open of files without a checkpoint.
	needsCopy atomic.Bool
	// mutex is held during a copy, and guards runs. It follows importMutex in the lock order.
	mutex iolock.Mutex
	// runs is not empty after a failed copy.
	runs []store.Run
}

// cancelCopy waits for a copy in progress, and prevents later ones.
func (p *pendingRuns) cancelCopy() {
	if p.needsCopy.Load() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.needsCopy.Store(false)
		p.runs = nil
	}
}

// preserveUnlinkedRuns copies the runs of log, unless an earlier call has succeeded. The caller is the log's apply worker, or
// has suspended it.
func (t *logTable) preserveUnlinkedRuns(log *appliedLog) error {
	pending := &log.pendingRuns
	if !pending.needsCopy.Load() {
		return nil
	}
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if !pending.needsCopy.Load() {
		return nil
	}
	isFirstAttempt := len(pending.runs) == 0
	if isFirstAttempt {
		runs, err := log.primary.ListUnlinkedRuns()
		if staged := log.staged.Load(); staged != nil && err == nil {
			var stagedRuns []store.Run
			stagedRuns, err = staged.ListUnlinkedRuns()
			runs = append(runs, stagedRuns...)
		}
		if err != nil {
			return err
		}
		pending.runs = runs
	}
	// Expired records need no copy, so a trim can still free a full disk.
	t.mutex.Lock()
	firstOffset := log.committedFirstOffset
	t.mutex.Unlock()
	pending.runs = dropRunsBefore(pending.runs, firstOffset)
	if len(pending.runs) > 0 {
		if err := t.directory.WriteRunCopies(pending.runs); err != nil {
			if isFirstAttempt {
				t.options.Logger.Warn("apply is stalled until the intact frames after damage are copied", "log", log.id, "error", err)
			}
			return err
		}
	}
	pending.needsCopy.Store(false)
	pending.runs = nil
	return nil
}

// dropRunsBefore removes the runs that have no record from fromOffset on.
func dropRunsBefore(runs []store.Run, fromOffset uint64) []store.Run {
	return slices.DeleteFunc(runs, func(run store.Run) bool { return run.End.Offset <= fromOffset })
}

// DiscardRunCopies removes the run copies of the open log id, and prevents new ones. The caller has archived the result of
// FindUnlinkedRecords.
func (e *Engine) DiscardRunCopies(id ids.LogID) error {
	return e.receive(id, func(log *appliedLog) error {
		log.pendingRuns.cancelCopy()
		e.logRemovalError(log, e.directory.RemoveRunCopies(id, math.MaxUint64))
		return nil
	})
}
