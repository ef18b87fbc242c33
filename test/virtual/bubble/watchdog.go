package bubble

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// The clock has stopped if virtualTickInterval does not pass while the bubble is charged stoppedClockTimeout.
	virtualTickInterval = 100 * time.Millisecond
	stoppedClockTimeout = 2 * time.Minute
	samplesPerTimeout   = 24
)

// bubbleCount is the number of bubbles that share the processors of this process.
var bubbleCount atomic.Int64

// clockWatchdog reports a virtual clock that has stopped.
type clockWatchdog struct {
	hasTicked atomic.Bool
	stop      context.CancelFunc
}

// loadSample is the activity of this process during period.
type loadSample struct {
	period, cpuTime time.Duration
	bubbleCount     int64
	// isIdle means that no goroutine but the caller could run at the end of the period.
	isIdle bool
}

// computeCharge returns the part of the period in which one bubble did not wait for a processor. A deadlocked bubble is
// charged the whole period once the process is idle, and a spinning one once it has a core to itself.
func (s loadSample) computeCharge() time.Duration {
	if s.isIdle {
		return s.period
	}
	return min(s.period, s.cpuTime/time.Duration(max(s.bubbleCount, 1)))
}

func isProcessIdle() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() <= 1
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startClockWatchdog calls reportStop if the bubble is charged timeout without a tick. It must be called outside the bubble.
func startClockWatchdog(timeout time.Duration, reportStop func()) *clockWatchdog {
	ctx, cancel := context.WithCancel(context.Background())
	w := &clockWatchdog{stop: cancel}
	go func() {
		bubbleCount.Add(1)
		defer bubbleCount.Add(-1)
		period := timeout / samplesPerTimeout
		var charge time.Duration
		for startCPUTime := readCPUTime(); timer.Wait(ctx, period); startCPUTime = readCPUTime() {
			if w.hasTicked.Swap(false) {
				charge = 0
				continue
			}
			sample := loadSample{
				period: period, cpuTime: readCPUTime() - startCPUTime, bubbleCount: bubbleCount.Load(), isIdle: isProcessIdle(),
			}
			charge += sample.computeCharge()
			if charge >= timeout {
				reportStop()
				return
			}
		}
	}()
	return w
}

// startTicking must be called inside the bubble.
func (w *clockWatchdog) startTicking() (stopTicking func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for timer.Wait(ctx, virtualTickInterval) {
			w.hasTicked.Store(true)
		}
	}()
	return cancel
}
