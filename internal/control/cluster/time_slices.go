package cluster

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

// The controller shares its node, and possibly one core, with replicas. It pauses for slicePause after each
// sliceDuration of computation.
const (
	sliceDuration = 2 * time.Millisecond
	slicePause    = 4 * sliceDuration
)

// timeSlicer divides one goroutine's computation into slices.
type timeSlicer struct {
	sliceStartTime time.Time
	// pausedDuration is the sum of the pauses in the present call of runSliced.
	pausedDuration time.Duration
}

// runSliced calls compute, which should call yield often, and returns its duration without the pauses.
func (t *timeSlicer) runSliced(compute func()) time.Duration {
	startTime := time.Now()
	*t = timeSlicer{sliceStartTime: startTime}
	compute()
	return time.Since(startTime) - t.pausedDuration
}

// yield pauses if the slice has ended.
func (t *timeSlicer) yield(ctx context.Context) {
	now := time.Now()
	if now.Sub(t.sliceStartTime) < sliceDuration {
		return
	}
	timer.Wait(ctx, slicePause)
	t.sliceStartTime = time.Now()
	t.pausedDuration += t.sliceStartTime.Sub(now)
}
