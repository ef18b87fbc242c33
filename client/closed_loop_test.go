package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosedLoopIsDetectedUntilSubmissionsIgnoreTheResponses(t *testing.T) {
	const period, periodCount = 4 * time.Millisecond, 1000
	random := rand.New(rand.NewPCG(1, 2))
	var detector closedLoopDetector
	now := time.Second
	// Each period begins with a response, and has one submission up to maxDelay later.
	countClosedPeriods := func(maxDelay time.Duration) (closedCount int) {
		for range periodCount {
			detector.recordResponse(now)
			detector.recordSubmission(now + time.Duration(random.Int64N(int64(maxDelay))))
			now += period
			if detector.isDetected(now) {
				closedCount++
			}
		}
		return closedCount
	}
	require.Zero(t, countClosedPeriods(period))
	require.Greater(t, countClosedPeriods(reactionTime), periodCount-3*expectedQuietCount)
	require.Less(t, countClosedPeriods(period), 3*expectedQuietCount)
}

func TestOpenLoopThatFollowsAPauseIsNotClosed(t *testing.T) {
	var detector closedLoopDetector
	now := time.Duration(0)
	for range 3 {
		now += time.Second
		// The responses leave no quiet time until the last.
		for range 100 {
			detector.recordSubmission(now)
			now += reactionTime / 2
			detector.recordResponse(now)
		}
		now += reactionTime + time.Microsecond
		detector.recordResponse(now)
		require.False(t, detector.isDetected(now))
	}
}
