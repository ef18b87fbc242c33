package engine

// This file joins the files of the segments in which a missing range began or ended. See store.Join.

import (
	"context"
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// joinRetryInterval is the wait after a join that has failed, as for damage or a lack of space.
const joinRetryInterval = time.Minute

// busyDiskInterval is how often a join checks Options.IsDiskBusy.
const busyDiskInterval = time.Second

// scheduleJoin requires t.mutex.
func (t *logTable) scheduleJoin(log *appliedLog) {
	log.needsJoin = true
	if !log.isInJoinQueue {
		log.isInJoinQueue = true
		t.joinQueue.push(log)
		t.joinReady.Signal()
	}
}

// takeJoinLog waits for work. It returns nil once the engine has stopped.
func (t *logTable) takeJoinLog() (log *appliedLog, durableEnd store.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.joinQueue) == 0 && !t.isStopped {
		t.joinReady.Wait()
	}
	if t.isStopped {
		return nil, durableEnd
	}
	log = t.joinQueue.pop()
	log.needsJoin = false
	return log, log.durableEnd
}

func (e *Engine) runJoiner(ctx context.Context) {
	for log, durableEnd := e.takeJoinLog(); log != nil; log, durableEnd = e.takeJoinLog() {
		if e.options.IsDiskBusy != nil && e.options.IsDiskBusy() {
			time.AfterFunc(busyDiskInterval, func() { e.finishJoin(log, true) })
			continue
		}
		isJoined, err := e.joinSegment(ctx, log, durableEnd)
		if err == nil || errors.Is(err, store.ErrTrimmed) || errors.Is(err, store.ErrClosed) {
			e.finishJoin(log, isJoined)
		} else if e.checkOpen(log) == nil {
			e.options.Logger.Debug("cannot join the files of a segment", "log", log.id, "error", err)
			time.AfterFunc(joinRetryInterval, func() { e.finishJoin(log, true) })
		}
	}
}

// finishJoin schedules log again if it may have more work.
func (t *logTable) finishJoin(log *appliedLog, needsRepeat bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	log.isInJoinQueue = false
	if (needsRepeat || log.needsJoin) && !t.isClosed(log) {
		t.scheduleJoin(log)
	}
}

func (e *Engine) joinSegment(ctx context.Context, log *appliedLog, durableEnd store.Position) (isJoined bool, err error) {
	v := log.view.Load()
	if err := e.checkConversionSpace(e.directory.SegmentBytes()); err != nil {
		return false, err
	}
	join, err := v.store.PrepareJoin(ctx, iosched.Maintenance, store.Extent{Start: v.extent.Start, End: durableEnd})
	if join == nil {
		return false, err
	}
	defer join.Abort()
	return true, e.receive(log.id, func(current *appliedLog) error {
		if current != log {
			return ErrUnknownLog
		} else if err := e.suspend(ctx, log); err != nil {
			return err
		}
		defer e.resume(log)
		if latest := log.view.Load(); latest.store != v.store || latest.extent.Start.Byte > join.Start().Byte {
			return store.ErrTrimmed
		}
		return join.Commit()
	})
}
