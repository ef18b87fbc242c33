package wal

import (
	"sync/atomic"
	"time"
)

// syncTimer measures group commits. The writer calls start and stop; any goroutine may call computeDelay.
type syncTimer struct {
	origin time.Time
	// startTime is when the group commit in progress began, as a positive time since origin, or 0.
	startTime atomic.Int64
	average   atomic.Int64
}

func (t *syncTimer) start() time.Duration {
	now := time.Since(t.origin) + 1
	t.startTime.Store(int64(now))
	return now
}

// stop returns the duration since startTime and adds it to the moving average. The average falls faster than
// it rises, so that one slow fsync does not make the disk look slow for long.
func (t *syncTimer) stop(startTime time.Duration) time.Duration {
	duration := time.Since(t.origin) + 1 - startTime
	average := t.average.Load()
	if difference := int64(duration) - average; difference > 0 {
		t.average.Store(average + difference/4)
	} else {
		t.average.Store(average + difference/2)
	}
	t.startTime.Store(0)
	return duration
}

// observe makes write count as the group commit in progress, but not toward the average. Batches wait behind it too.
func (t *syncTimer) observe(write func() error) error {
	t.start()
	defer t.startTime.Store(0)
	return write()
}

func (t *syncTimer) computeDelay() time.Duration {
	delay := time.Duration(t.average.Load())
	if startTime := t.startTime.Load(); startTime != 0 {
		delay = max(delay, time.Since(t.origin)-time.Duration(startTime))
	}
	return delay
}
