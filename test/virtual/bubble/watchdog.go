package bubble

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// The clock has stopped if virtualTickInterval does not pass within stoppedClockTimeout of real time.
	virtualTickInterval = 100 * time.Millisecond
	stoppedClockTimeout = 2 * time.Minute
)

// clockWatchdog turns a virtual clock that has stopped into a panic with every goroutine's stack.
type clockWatchdog struct {
	hasTicked atomic.Bool
	stop      context.CancelFunc
}

// startClockWatchdog must be called outside the bubble.
func startClockWatchdog(testName string) *clockWatchdog {
	ctx, cancel := context.WithCancel(context.Background())
	w := &clockWatchdog{stop: cancel}
	go func() {
		for timer.Wait(ctx, stoppedClockTimeout) {
			if !w.hasTicked.Swap(false) {
				debug.SetTraceback("all")
				panic(fmt.Sprintf("%s: virtual time has stopped for %v: a goroutine spins, or waits for a sync.Mutex "+
					"whose holder waits for time; see package iolock", testName, stoppedClockTimeout))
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
