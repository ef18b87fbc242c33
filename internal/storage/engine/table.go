package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// logTable holds the open logs, and whatever else the parts of an Engine share.
type logTable struct {
	options     Options
	directory   *store.Directory
	goroutines  sync.WaitGroup
	frameBudget frameBudget
	// conditions lists the condition variables of all parts. Each uses mutex. It is constant after New.
	conditions []*sync.Cond

	// mutex guards the fields below, the queues of all parts and each log's scheduling state. It is never held
	// across I/O.
	mutex     sync.Mutex
	logs      map[ids.LogID]*appliedLog
	isStopped bool
	// logChanged wakes callers that wait for one log's state.
	logChanged sync.Cond
	// maintenanceQueue holds the logs that may have a segment with several files, or a group without a filter.
	maintenanceQueue logQueue
	maintenanceReady sync.Cond
	// cancelMaintenance ends the step that is running.
	cancelMaintenance context.CancelFunc
}

// stop ends all goroutines and waits, and reports whether the engine was running.
func (t *logTable) stop() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasRunning := !t.isStopped
	t.isStopped = true
	t.cancelMaintenance()
	for _, condition := range t.conditions {
		condition.Broadcast()
	}
	return wasRunning
}

// fail stops the engine after an error from which it cannot recover, and returns err.
func (t *logTable) fail(err error) error {
	if t.stop() && t.options.OnFailure != nil {
		t.options.OnFailure(err)
	}
	return err
}

// isClosed requires t.mutex.
func (t *logTable) isClosed(log *appliedLog) bool { return t.isStopped || log.isDeleted }

// waitUntil requires t.mutex. It returns once condition holds, ctx is done or log is closed.
func (t *logTable) waitUntil(ctx context.Context, log *appliedLog, condition func() bool) error {
	if !condition() {
		defer context.AfterFunc(ctx, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.logChanged.Broadcast()
		})()
	}
	for ; !t.isClosed(log); t.logChanged.Wait() {
		if condition() {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return ErrUnknownLog
}

// getLog returns the log once its files are open.
func (t *logTable) getLog(id ids.LogID) (*appliedLog, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	log := t.logs[id]
	if log == nil {
		return nil, ErrUnknownLog
	}
	return log, t.waitUntil(context.Background(), log, func() bool { return log.isOpen })
}

// findView returns nil unless the log is open. It does not block.
func (t *logTable) findView(id ids.LogID) (v *view) {
	t.updateLog(id, func(log *appliedLog) { v = log.view.Load() })
	return v
}

// updateLog calls update under t.mutex, unless the log is unknown or closed.
func (t *logTable) updateLog(id ids.LogID, update func(*appliedLog)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if log := t.logs[id]; log != nil && !t.isClosed(log) {
		update(log)
	}
}

// checkOpen returns ErrUnknownLog once log is deleted or the engine has stopped.
func (t *logTable) checkOpen(log *appliedLog) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed(log) {
		return ErrUnknownLog
	}
	return nil
}

// logRemovalError only logs, because the next Open removes the files that stay behind.
func (t *logTable) logRemovalError(log *appliedLog, err error) {
	if err != nil {
		t.options.Logger.Warn("cannot remove obsolete segments", "log", log.id, "error", err)
	}
}

// syncStore makes target durable on the caller's goroutine.
func (t *logTable) syncStore(target *store.Store) error {
	return t.syncInBatch(t.directory.NewSyncBatch(), target)
}

func (t *logTable) syncInBatch(batch *store.SyncBatch, target *store.Store) error {
	err := batch.Add(target)
	if isOutOfResources(err) {
		return err
	} else if err == nil {
		err = batch.Sync()
	}
	if err == nil {
		err = t.directory.Sync()
	}
	if err != nil && !errors.Is(err, store.ErrClosed) {
		return t.fail(fmt.Errorf("sync log %d: %w", target.Name().Log, err))
	}
	return err
}
