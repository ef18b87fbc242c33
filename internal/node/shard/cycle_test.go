package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testPeriod = 4 * time.Millisecond

func TestCyclesFollowEachOtherInOrder(t *testing.T) {
	clock := newCycleClock(time.Now())
	defer clock.alarm.Close()
	previous, firstTime := clock.findNextCycle(time.Second, testPeriod)
	cycleTime := firstTime
	for range answeringCycle {
		phase, nextTime := clock.findNextCycle(cycleTime, testPeriod)
		require.Equal(t, previous%answeringCycle+sendingCycle, phase)
		require.Greater(t, nextTime, cycleTime)
		previous, cycleTime = phase, nextTime
	}
	require.Equal(t, firstTime+testPeriod, cycleTime)
}

func TestWritesDoNotStarveIfTheLoopMissesEveryWritingCycle(t *testing.T) {
	clock := cycleClock{phase: sendingCycle, period: testPeriod}
	require.True(t, clock.holdWrites(time.Second, true, true))
	require.False(t, clock.holdWrites(time.Second+testPeriod, true, true))
	require.True(t, clock.holdWrites(time.Second+2*testPeriod, true, true))
}

func TestOnlyOverdueTimersCauseAnIterationOfTheirOwn(t *testing.T) {
	const now, never = time.Second, time.Hour
	clock := cycleClock{phase: writingCycle, period: testPeriod}
	require.Equal(t, now+maxBackgroundDelay, clock.computeDeadline(now, now+1, never, never))
	require.Equal(t, now+maxBackgroundDelay, clock.computeDeadline(now, never, never, never), "inputs rely on that iteration")
	require.Equal(t, now, clock.computeDeadline(now, now, never, never))
}
