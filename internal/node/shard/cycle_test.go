package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCyclePeriodFollowsTheRateAndTheRoundTrip(t *testing.T) {
	const coreCount = 2
	for name, test := range map[string]struct {
		ratePerCore         int
		roundTrip, expected time.Duration
	}{
		"low rate":       {referenceRate / 16, time.Second, 0},
		"quarter rate":   {referenceRate / 4, time.Second, referencePeriod / 2},
		"highest rate":   {referenceRate * 100, time.Second, maxPeriod},
		"short distance": {referenceRate, time.Millisecond, 2 * time.Millisecond},
		"loopback":       {referenceRate * 100, 100 * time.Microsecond, 0},
	} {
		clock := cycleClock{entryCount: coreCount * test.ratePerCore}
		clock.updatePeriod(time.Second, coreCount, test.roundTrip)
		require.Equal(t, test.expected, clock.period, name)
	}
}

func TestCyclesRunOnLoopbackWhileAppendsWaitForTheCPU(t *testing.T) {
	var clock cycleClock
	clock.recordQueueDelay(time.Second)
	clock.recordQueueDelay(0)
	clock.updatePeriod(time.Second, 1, 0)
	require.Equal(t, maxPeriod, clock.period)
	clock.updatePeriod(2*time.Second, 1, 0)
	require.Zero(t, clock.period)
}

func TestFirstInputAfterAnEmptyCycleDoesNotWait(t *testing.T) {
	clock := cycleClock{period: 4}
	for _, step := range []struct {
		now       time.Duration
		hasInputs bool
		expected  cyclePhase
	}{{1, true, cycleStart}, {4, true, insideCycle}, {5, false, outsideCycle}, {6, true, cycleStart}} {
		clock.beginIteration(step.now, step.hasInputs)
		require.Equal(t, step.expected, clock.phase, "now=%v", step.now)
		require.Equal(t, step.expected != outsideCycle, clock.isRunning.Load(), "now=%v", step.now)
	}
}

func TestOverdueTimersDoNotWaitForTheEndOfACycle(t *testing.T) {
	clock := cycleClock{period: 4}
	clock.beginIteration(10, true)
	require.EqualValues(t, 14, clock.computeDeadline(10, 11, 9))
	require.EqualValues(t, 14, clock.computeDeadline(10, 99, 99), "inputs rely on an iteration at the end")
	require.EqualValues(t, 10, clock.computeDeadline(10, 10, 99))
}
