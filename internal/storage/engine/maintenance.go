package engine

// This file runs the background work on the files of the stores, one step of one log at a time.

import (
	"context"
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// maintenanceRetryInterval is the wait after a step that has failed, as for damage or a lack of space.
const maintenanceRetryInterval = time.Minute

// busyDiskInterval is how often a waiting step checks Options.IsDiskBusy.
const busyDiskInterval = time.Second

// scheduleMaintenance requires t.mutex.
func (t *logTable) scheduleMaintenance(log *appliedLog) {
	log.needsMaintenance = true
	if !log.isInMaintenanceQueue {
		log.isInMaintenanceQueue = true
		t.maintenanceQueue.push(log)
		t.maintenanceReady.Signal()
	}
}

// takeMaintenanceLog waits for work. It returns nil once the engine has stopped.
func (t *logTable) takeMaintenanceLog() (log *appliedLog, durableEnd store.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.maintenanceQueue) == 0 && !t.isStopped {
		t.maintenanceReady.Wait()
	}
	if t.isStopped {
		return nil, durableEnd
	}
	log = t.maintenanceQueue.pop()
	log.needsMaintenance = false
	return log, log.durableEnd
}

func (e *Engine) runMaintenanceWorker(ctx context.Context) {
	for log, durableEnd := e.takeMaintenanceLog(); log != nil; log, durableEnd = e.takeMaintenanceLog() {
		if e.options.IsDiskBusy != nil && e.options.IsDiskBusy() {
			time.AfterFunc(busyDiskInterval, func() { e.finishMaintenance(log, true) })
			continue
		}
		needsRepeat, err := e.runMaintenanceStep(ctx, log, durableEnd)
		if err == nil || errors.Is(err, store.ErrTrimmed) || errors.Is(err, store.ErrClosed) {
			e.finishMaintenance(log, needsRepeat)
		} else if e.checkOpen(log) == nil {
			e.options.Logger.Debug("cannot join the files of a segment, or build a group filter", "log", log.id, "error", err)
			time.AfterFunc(maintenanceRetryInterval, func() { e.finishMaintenance(log, true) })
		}
	}
}

// finishMaintenance schedules log again if it may have more work.
func (t *logTable) finishMaintenance(log *appliedLog, needsRepeat bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	log.isInMaintenanceQueue = false
	if (needsRepeat || log.needsMaintenance) && !t.isClosed(log) {
		t.scheduleMaintenance(log)
	}
}

// runMaintenanceStep joins at most one segment, and builds at most one group filter.
func (e *Engine) runMaintenanceStep(ctx context.Context, log *appliedLog, durableEnd store.Position) (needsRepeat bool, err error) {
	if err := e.checkConversionSpace(e.directory.SegmentBytes()); err != nil {
		return false, err
	}
	isJoined, err := e.joinSegment(ctx, log, durableEnd)
	current := log.view.Load().store
	err = errors.Join(err, current.BuildGroupFilter(ctx, iosched.Maintenance))
	return isJoined || current.MayNeedGroupFilter(), err
}

// mayNeedMaintenance does not block.
func mayNeedMaintenance(s *store.Store) bool { return s.MayNeedJoin() || s.MayNeedGroupFilter() }

// requestGroupFilters schedules log id if a lookup has found one of its filters absent or invalid.
func (e *Engine) requestGroupFilters(id ids.LogID) {
	if log, err := e.getLog(id); err == nil && log.view.Load().store.MayNeedGroupFilter() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.scheduleMaintenance(log)
	}
}
