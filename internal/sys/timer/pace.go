package timer

import (
	"context"
	"time"
)

const (
	// Tick is the resolution of a load generator's schedule. Waking for every operation would cost more CPU time
	// than the operation itself. The wait for the tick counts as latency.
	Tick = 250 * time.Microsecond
	// runtimeTimerError bounds how late a timer of the Go runtime fires in an idle process.
	runtimeTimerError = 2 * time.Millisecond
)

// Wait waits for duration on a timer of the Go runtime, or until ctx ends. It reports whether ctx is still live.
func Wait(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// WaitUntil returns true at wakeTime, or false if ctx ends first. It notices the end of ctx up to 2 ms late.
func WaitUntil(ctx context.Context, wakeTime time.Time) bool {
	if !Wait(ctx, time.Until(wakeTime.Add(-runtimeTimerError))) {
		return false
	}
	Sleep(time.Until(wakeTime))
	return ctx.Err() == nil
}

// WaitForTick is WaitUntil for the first multiple of Tick after startTime that is not before dueTime. An open-loop
// generator calls it when its next operation is not yet due.
func WaitForTick(ctx context.Context, startTime time.Time, dueTime time.Duration) bool {
	return WaitUntil(ctx, startTime.Add((dueTime + Tick - 1).Truncate(Tick)))
}
