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
