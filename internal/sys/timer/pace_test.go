package timer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Some of many sleeps show the resolution of the timer, however busy the machine is.
func TestSleepIsPreciseAndNeverEarly(t *testing.T) {
	const duration = 100 * time.Microsecond
	preciseCount := 0
	for range 500 {
		startTime := time.Now()
		Sleep(duration)
		elapsed := time.Since(startTime)
		require.GreaterOrEqual(t, elapsed, duration)
		if elapsed < 5*duration {
			preciseCount++
		}
	}
	require.Greater(t, preciseCount, 10)
}

func TestWaitForTickRoundsUp(t *testing.T) {
	startTime := time.Now()
	require.True(t, WaitForTick(t.Context(), startTime, 30*Tick+1))
	require.GreaterOrEqual(t, time.Since(startTime), 31*Tick)
}

func TestWaitUntilEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.False(t, WaitUntil(ctx, time.Now().Add(time.Hour)))
	require.True(t, WaitUntil(t.Context(), time.Time{}))
}

func TestSleepFollowsVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		Sleep(time.Hour)
		require.Equal(t, time.Hour, time.Since(startTime))
	})
}
