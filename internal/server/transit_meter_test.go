package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatenessIsEvidenceOnlyAfterATimelyPeriod(t *testing.T) {
	var meter transitMeter
	now := time.Hour
	receiveFor := func(duration, delay time.Duration) (isEvidence bool) {
		const interval = 10 * time.Millisecond
		for range duration / interval {
			now += interval
			isEvidence = meter.recordArrival(now, delay, 0)
		}
		return isEvidence
	}
	receiveFor(100*time.Millisecond, time.Millisecond)
	require.False(t, receiveFor(200*time.Millisecond, time.Second), "a publisher that fills its link at once")
	require.True(t, receiveFor(time.Minute, time.Millisecond))
	require.True(t, receiveFor(1500*time.Millisecond, time.Second), "a new delay")
	require.False(t, receiveFor(time.Second, time.Second), "a delay that has outlasted a verdict")
	require.True(t, receiveFor(time.Minute, time.Millisecond))
	require.False(t, meter.recordArrival(now, time.Second, time.Second/2), "a wait behind other clients")
	require.False(t, receiveFor(200*time.Millisecond, time.Second), "the backlog of that wait")
}
