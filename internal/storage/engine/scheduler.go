package engine

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// maxSliceBytes is the most that a log applies before the next log is served.
	maxSliceBytes = 512 << 10
	// throttleInterval is the time that one throttled slice is worth, and the burst that a throttle allows.
	throttleInterval = 20 * time.Millisecond
	// maxThrottleDebt keeps a tiny rate from overflowing a time.Duration.
	maxThrottleDebt = 24 * time.Hour
)

// Throttle is an injected limit on apply. A zero rate is no limit.
type Throttle struct {
	BytesPerSecond   float64
	EntriesPerSecond float64
	// Log restricts the limit to one log. Zero limits the sum over all logs but the catalog.
	Log ids.LogID
}

func (t Throttle) covers(id ids.LogID) bool {
	return (t.BytesPerSecond > 0 || t.EntriesPerSecond > 0) && (t.Log == id || (t.Log == 0 && id != ids.CatalogLog))
}

// getCost returns the time that the limit charges for the given work.
func (t Throttle) getCost(byteCount uint64, entryCount int) time.Duration {
	seconds := 0.0
	if t.BytesPerSecond > 0 {
		seconds = float64(byteCount) / t.BytesPerSecond
	}
	if t.EntriesPerSecond > 0 {
		seconds = math.Max(seconds, float64(entryCount)/t.EntriesPerSecond)
	}
	return time.Duration(math.Min(seconds, maxThrottleDebt.Seconds()) * float64(time.Second))
}

// task is the part of a checkpoint.ApplyTask that is not applied yet.
type task struct {
	checkpoint.ApplyTask
	submitTime time.Time
}

// slice is the prefix of a task that a worker applies in one step.
type slice struct {
	log *appliedLog
	checkpoint.ApplyTask
	byteCount uint64
}

// logQueue is a FIFO queue. A log is in it at most once, which bounds it.
type logQueue []*appliedLog

func (q *logQueue) push(log *appliedLog) { *q = append(*q, log) }

func (q *logQueue) pop() *appliedLog {
	log := (*q)[0]
	(*q)[0], *q = nil, (*q)[1:]
	return log
}

// scheduler serves logs round robin, which shares a limited apply rate max-min fairly: quiet logs keep up
// and the busiest ones fall behind. Throttled logs wait in their own queue and occupy no worker.
type scheduler struct {
	unthrottled, throttled logQueue
	throttle               Throttle
	// throttleEnd is the time until which the slices served so far have used the throttle's rate.
	throttleEnd time.Time
	timer       *time.Timer
}

// applier queues committed entries, and writes them to the stores on its workers.
type applier struct {
	*logTable
	appliedBytes atomic.Uint64
	checkpointer *checkpointer
	scheduler    scheduler
	delay        delayEstimator
	applyReady   sync.Cond
	// isStalled means that the last call of waitForSpace found the disk full.
	isStalled atomic.Bool
}

// Submit queues task without blocking; Listener.OnApplied follows. Entries that a snapshot covers are skipped.
func (a *applier) Submit(id ids.LogID, submitted checkpoint.ApplyTask) {
	if len(submitted.Entries) == 0 {
		return
	}
	now := time.Now()
	a.updateLog(id, func(log *appliedLog) {
		log.tasks = append(log.tasks, task{ApplyTask: submitted, submitTime: now})
		a.delay.addTask(now)
		a.scheduleApply(log)
	})
}

// SetThrottle replaces the injected limit.
func (a *applier) SetThrottle(throttle Throttle) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	waiting := append(a.scheduler.unthrottled, a.scheduler.throttled...)
	a.scheduler = scheduler{throttle: throttle, timer: a.scheduler.timer}
	for _, log := range waiting {
		log.isInApplyQueue = false
		a.scheduleApply(log)
	}
}

func (l *appliedLog) canApply() bool { return len(l.tasks) > 0 && !l.isSuspended && !l.isApplying }

// scheduleApply requires a.mutex.
func (a *applier) scheduleApply(log *appliedLog) {
	if log.isInApplyQueue || !log.canApply() {
		return
	}
	log.isInApplyQueue = true
	if a.scheduler.throttle.covers(log.id) {
		a.scheduler.throttled.push(log)
	} else {
		a.scheduler.unthrottled.push(log)
	}
	a.applyReady.Signal()
}

// takeSlice waits for work. It returns false once the engine has stopped.
func (a *applier) takeSlice() (slice, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s := &a.scheduler
	for !a.isStopped {
		var log *appliedLog
		var throttle Throttle
		switch {
		case len(s.throttled) > 0 && !time.Now().Before(s.throttleEnd):
			log = s.throttled.pop()
			throttle = s.throttle
		case len(s.unthrottled) > 0:
			log = s.unthrottled.pop()
		default:
			a.waitForWork()
			continue
		}
		log.isInApplyQueue = false
		if !log.canApply() {
			continue
		}
		log.isApplying = true
		next := cutSlice(log, throttle)
		if cost := throttle.getCost(next.byteCount, len(next.Entries)); cost > 0 {
			if earliest := time.Now().Add(-throttleInterval); s.throttleEnd.Before(earliest) {
				s.throttleEnd = earliest
			}
			s.throttleEnd = s.throttleEnd.Add(cost)
		}
		if len(s.throttled) > 0 {
			// Another worker must serve that queue, or set its timer, in case this one blocks.
			a.applyReady.Signal()
		}
		return next, true
	}
	return slice{}, false
}

// waitForWork requires a.mutex. It also returns when the throttle allows another slice.
func (a *applier) waitForWork() {
	if s := &a.scheduler; len(s.throttled) > 0 {
		if s.timer != nil {
			s.timer.Stop()
		}
		s.timer = time.AfterFunc(time.Until(s.throttleEnd), func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.applyReady.Signal()
		})
	}
	a.applyReady.Wait()
}

// cutSlice returns the next slice of log's first task. A task's configuration is valid only from its last
// configuration entry on, so a slice never ends before that entry.
func cutSlice(log *appliedLog, throttle Throttle) slice {
	next := slice{log: log, ApplyTask: log.tasks[0].ApplyTask}
	count := 0
	byteCount := uint64(0)
	for i := range next.Entries {
		fits := byteCount < maxSliceBytes && throttle.getCost(byteCount, i) < throttleInterval
		byteCount += uint64(next.Entries[i].Size)
		if fits || next.Entries[i].Kind == raft.EntryConfig {
			count = i + 1
			next.byteCount = byteCount
		}
	}
	next.Entries = next.Entries[:count]
	return next
}

// finishSlice records that applied is done, and reports its task if that is complete.
func (a *applier) finishSlice(applied slice, needsCheckpoint bool) {
	log := applied.log
	now := time.Now()
	lastIndex := applied.Entries[len(applied.Entries)-1].Index
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed(log) {
		log.dirtyBytes += applied.byteCount + entryOverheadBytes*uint64(len(applied.Entries))
		log.needsCheckpoint = log.needsCheckpoint || needsCheckpoint
		first := &log.tasks[0]
		first.Entries = first.Entries[len(applied.Entries):]
		if len(first.Entries) == 0 {
			a.delay.completeTask(first.submitTime, now)
			count := copy(log.tasks, log.tasks[1:])
			log.tasks[count], log.tasks = task{}, log.tasks[:count]
			// isApplying stays set during the call, which keeps the log's reports in order.
			a.mutex.Unlock()
			log.reportApplied(lastIndex)
			a.mutex.Lock()
		}
	}
	a.releaseLog(log)
}

// releaseLog ends a worker's use of log, and schedules its further work. It requires a.mutex.
func (a *applier) releaseLog(log *appliedLog) {
	log.isApplying = false
	a.scheduleApply(log)
	a.checkpointer.scheduleCheckpoint(log)
	if log.isSuspended || log.isDeleted {
		a.logChanged.Broadcast()
	}
}

func (a *applier) resume(log *appliedLog) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	log.isSuspended = false
	a.scheduleApply(log)
	a.checkpointer.scheduleCheckpoint(log)
	a.logChanged.Broadcast()
}

// suspend waits until no slice or checkpoint of log is in flight. Unless it fails, the caller must resume.
func (a *applier) suspend(ctx context.Context, log *appliedLog) error {
	a.mutex.Lock()
	err := a.waitUntil(ctx, log, func() bool { return !log.isSuspended })
	if err != nil {
		a.mutex.Unlock()
		return err
	}
	log.isSuspended = true
	err = a.waitUntil(ctx, log, log.isIdle)
	a.mutex.Unlock()
	if err != nil {
		a.resume(log)
	}
	return err
}
