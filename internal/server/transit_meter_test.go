package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatenessIsEvidenceOnlyAfterATimelyPeriod(t *testing.T) {
	const shortDelay, longDelay = time.Millisecond, 100 * time.Millisecond
	var meter transitMeter
	sendTime, now := time.Hour, time.Hour
	// A stream keeps its order, so a higher delay begins with a gap between two arrivals.
	receiveAppend := func(delay, queueDelay time.Duration) (isEvidence bool) {
		sendTime += 10 * time.Millisecond
		now = max(now, sendTime+delay)
		return meter.recordArrival(now, now-sendTime, queueDelay)
	}
	receiveFor := func(duration, delay time.Duration) (isEvidence bool) {
		for endTime := sendTime + duration; sendTime < endTime; {
			isEvidence = receiveAppend(delay, 0)
		}
		return isEvidence
	}
	receiveFor(100*time.Millisecond, shortDelay)
	require.False(t, receiveFor(200*time.Millisecond, longDelay), "a publisher that fills its link at once")
	require.True(t, receiveFor(time.Minute, shortDelay))
	require.True(t, receiveFor(1500*time.Millisecond, longDelay), "a new delay")
	require.False(t, receiveFor(time.Second, longDelay), "a delay that has outlasted a verdict")
	require.True(t, receiveFor(time.Minute, shortDelay))
	require.False(t, receiveAppend(time.Second, time.Second/2), "a wait behind other clients")
	require.False(t, receiveFor(200*time.Millisecond, time.Second), "the backlog of that wait")
	require.True(t, receiveFor(time.Minute, shortDelay))
	sendTime -= longDelay
	require.False(t, receiveAppend(longDelay, 0), "a delayed reading of the node's clock")
	require.False(t, receiveFor(200*time.Millisecond, longDelay), "the later send times from that reading")
}
