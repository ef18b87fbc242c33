package bubble

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// requireReportedStop runs stopClock in a bubble. Only the watchdog's report calls resumeClock.
func requireReportedStop(t *testing.T, stopClock, resumeClock func()) {
	watchdog := startClockWatchdog(100*time.Millisecond, resumeClock)
	defer watchdog.stop()
	fallback := time.AfterFunc(time.Minute, resumeClock)
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(watchdog.startTicking())
		time.Sleep(time.Second)
		stopClock()
	})
	require.True(t, fallback.Stop(), "the watchdog has not reported the stopped clock")
}

func TestWatchdogReportsAWaitForAMutex(t *testing.T) {
	var mutex sync.Mutex
	mutex.Lock()
	requireReportedStop(t, mutex.Lock, mutex.Unlock)
}

func TestWatchdogReportsASpinningGoroutine(t *testing.T) {
	var isReported atomic.Bool
	spin := func() {
		for !isReported.Load() {
			continue
		}
	}
	requireReportedStop(t, spin, func() { isReported.Store(true) })
}

func TestBubbleIsNotChargedItsWaitForAProcessor(t *testing.T) {
	const period = 8 * time.Second
	for sample, expected := range map[loadSample]time.Duration{
		{period: period, cpuTime: 0, bubbleCount: 8, isIdle: true}: period,
		{period: period, cpuTime: 4 * period, bubbleCount: 1}:      period,
		{period: period, cpuTime: period / 4, bubbleCount: 1}:      period / 4,
		{period: period, cpuTime: period, bubbleCount: 8}:          period / 8,
	} {
		require.Equal(t, expected, sample.computeCharge(), "%+v", sample)
	}
}
