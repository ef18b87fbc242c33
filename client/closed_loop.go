package client

// This file tells whether the application submits appends only in reaction to results. Its rate is then inversely
// proportional to the latency, and it must not wait for a node's batch period. See journal/batch-periods.md.

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// reactionTime is the time after a response within which a submission can be a reaction to it. All other time is quiet.
	reactionTime = 500 * time.Microsecond
	// A verdict is made once an open loop would have had expectedQuietCount submissions in quiet time. A closed loop has
	// at most maxQuietCount, which a Poisson process does in 1 of 2,000 verdicts.
	expectedQuietCount, maxQuietCount = 12, 2
	// verdictLifetime ends a verdict that cannot be renewed, because the responses leave no quiet time.
	verdictLifetime = 10 * time.Second
)

// closedLoopDetector compares the share of submissions in quiet time with the share of that time. The zero value
// assumes an open loop. It is safe for concurrent use.
type closedLoopDetector struct {
	// responseTime and expiryTime are of type time.Duration. The loop is closed until expiryTime.
	responseTime, expiryTime atomic.Int64
	// submissionCount, quietCount and quietTime describe the time since startTime.
	submissionCount, quietCount atomic.Int64
	// firstQuietTime is the time.Duration of the first submission in quiet time since the last response, or 0.
	firstQuietTime atomic.Int64

	mutex                sync.Mutex
	startTime, quietTime time.Duration
}

func (d *closedLoopDetector) isDetected(now time.Duration) bool {
	return now < time.Duration(d.expiryTime.Load())
}

func (d *closedLoopDetector) recordSubmission(now time.Duration) {
	d.submissionCount.Add(1)
	if now-time.Duration(d.responseTime.Load()) > reactionTime {
		d.quietCount.Add(1)
		d.firstQuietTime.CompareAndSwap(0, int64(now))
	}
}

// recordResponse must precede the delivery of the response's results.
func (d *closedLoopDetector) recordResponse(now time.Duration) {
	quietTime := now - time.Duration(d.responseTime.Swap(int64(now))) - reactionTime
	firstQuietTime := time.Duration(d.firstQuietTime.Swap(0))
	if quietTime <= 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if firstQuietTime != 0 {
		// The application may have paused until then, and a burst that follows a pause would look like a closed loop.
		pause := min(max(quietTime-(now-firstQuietTime), 0), quietTime)
		d.startTime += pause
		quietTime -= pause
	}
	d.quietTime += quietTime
	expectedCount := float64(d.submissionCount.Load()) * float64(d.quietTime) / float64(now-d.startTime)
	if expectedCount < expectedQuietCount {
		return
	}
	expiryTime := now
	if float64(d.quietCount.Swap(0)) <= expectedCount*maxQuietCount/expectedQuietCount {
		expiryTime += verdictLifetime
	}
	d.expiryTime.Store(int64(expiryTime))
	d.submissionCount.Store(0)
	d.startTime = now
	d.quietTime = 0
}
