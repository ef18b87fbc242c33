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

func TestTimersWaitForTheAnsweringCycleForOnePeriodAtMost(t *testing.T) {
	const never = time.Hour
	clock := newCycleClock(time.Now())
	defer clock.alarm.Close()
	now := time.Second
	runIteration := func(phase cyclePhase, period time.Duration) (isTimerDue bool) {
		now += time.Millisecond
		if phase != betweenCycles {
			clock.duePhase = phase
			clock.dueTime.Store(int64(now))
		}
		clock.beginIteration(now, period, 0)
		clock.endIteration()
		require.LessOrEqual(t, clock.computeDeadline(now, now-testPeriod, never, never), now)
		return clock.computeDeadline(now, now, never, never) <= now
	}
	require.False(t, runIteration(sendingCycle, testPeriod))
	require.False(t, runIteration(writingCycle, testPeriod))
	require.False(t, runIteration(betweenCycles, testPeriod))
	require.True(t, runIteration(answeringCycle, testPeriod))
	require.True(t, runIteration(betweenCycles, testPeriod))
	require.False(t, runIteration(sendingCycle, testPeriod))
	require.True(t, runIteration(betweenCycles, 0))
}
