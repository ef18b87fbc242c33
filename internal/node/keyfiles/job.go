package keyfiles

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

// A failed job is repeated after minRetryDelay, which doubles up to maxRetryDelay.
const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 8 * time.Second
	// Fewer failures than reportedFailureCount are usual while a peer starts.
	reportedFailureCount = 5
)

// job is one kind of work on a log. Log.mutex guards it.
type job struct {
	isRunning bool
	// isRequested means that the work must begin again.
	isRequested bool
	// isFailing lasts from reportedFailureCount failures in a row until a success.
	isFailing bool
}

// startGoroutine runs work unless the log is closed. It requires l.mutex.
func (l *Log) startGoroutine(work func(ctx context.Context)) {
	if l.isClosed {
		return
	}
	if l.ctx == nil {
		l.ctx, l.cancel = context.WithCancel(context.Background())
	}
	ctx := l.ctx
	l.jobs.Go(func() { work(ctx) })
}

// requestJob makes work begin once more, and repeats it until it succeeds. It requires l.mutex.
func (l *Log) requestJob(j *job, name string, slots *semaphore.Weighted, work func(ctx context.Context, failureCount int) error) {
	j.isRequested = true
	if j.isRunning {
		return
	}
	j.isRunning = true
	l.startGoroutine(func(ctx context.Context) {
		for failureCount := 0; slots.Acquire(ctx, 1) == nil; {
			l.mutex.Lock()
			j.isRequested = false
			l.mutex.Unlock()
			err := work(ctx, failureCount)
			slots.Release(1)
			failureCount++
			if err == nil {
				failureCount = 0
			} else if failureCount == reportedFailureCount && ctx.Err() == nil {
				l.manager.config.Logger.Warn("work on key files keeps failing", "log", l.log, "work", name, "error", err)
			}
			l.mutex.Lock()
			isRepeated := err != nil || j.isRequested
			j.isRunning, j.isFailing = isRepeated, failureCount >= reportedFailureCount
			l.mutex.Unlock()
			if !isRepeated {
				return
			}
			if err != nil {
				timer.Wait(ctx, min(minRetryDelay<<min(failureCount-1, reportedFailureCount), maxRetryDelay))
			}
		}
	})
}

func (l *Log) cancelJobs() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	if l.cancel != nil {
		l.cancel()
	}
}
