package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalFollowsTheLatency(t *testing.T) {
	var pacer batchPacer
	var attempts attemptTable
	var now time.Duration
	for _, phase := range []struct{ latency, configured, expected time.Duration }{
		{time.Millisecond, DefaultBatchInterval, DefaultBatchInterval},
		{23 * time.Millisecond, DefaultBatchInterval, 10 * time.Millisecond},
		{time.Second, DefaultBatchInterval, maxAdaptedInterval},
		{time.Second, maxBatchInterval, maxBatchInterval},
		{time.Second, 0, 0},
		{time.Millisecond, DefaultBatchInterval, DefaultBatchInterval},
	} {
		for range 60 {
			requestID := attempts.add(attempt{pending: &pendingAppend{}})
			pacer.recordSend(requestID, now)
			pacer.recordResponse(&attempts, now) // A heartbeat is no sample.
			now += phase.latency
			attempts.remove(requestID)
			pacer.recordResponse(&attempts, now)
		}
		require.InDelta(t, phase.expected, pacer.computeInterval(phase.configured), 20_000, "%+v", phase)
	}
}
