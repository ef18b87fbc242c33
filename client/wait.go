package client

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	minBackoff = time.Millisecond
	// maxBackoff is short because a failover and the retry after it must fit in one append's deadline.
	maxBackoff = 50 * time.Millisecond
)

// computeBackoff returns the delay after failureCount consecutive failures: exponential, with jitter.
func computeBackoff(failureCount int) time.Duration {
	return addJitter(min(minBackoff<<min(failureCount, 10), maxBackoff))
}

// addJitter returns a random delay in the upper half of limit.
func addJitter(limit time.Duration) time.Duration { return limit/2 + rand.N(limit/2) }

// waitForDelay returns false if ctx ends before delay has passed. Closing interrupt, which may be nil, ends
// the delay early.
func waitForDelay(ctx context.Context, delay time.Duration, interrupt <-chan struct{}) bool {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-interrupt:
		return true
	case <-ctx.Done():
		return false
	}
}

// signal wakes one goroutine. Notifications that it has not yet consumed merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns false if ctx ends first.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
