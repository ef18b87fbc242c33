// Package bubble runs a test in the virtual time of testing/synctest, where the machine's load cannot cause a timeout.
package bubble

import (
	"fmt"
	"runtime/debug"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test, but panics with every goroutine's stack if the virtual clock stops.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	watchdog := startClockWatchdog(stoppedClockTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s: virtual time has stopped for %v: a goroutine spins, or waits for a sync.Mutex "+
			"whose holder waits for time; see package iolock", t.Name(), stoppedClockTimeout))
	})
	defer watchdog.stop()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(watchdog.startTicking())
		test(t)
	})
}

// RunParallel is Run after t.Parallel, which a test may not call inside the bubble.
func RunParallel(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	Run(t, test)
}
