package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeThatIsShortOfCPUTimeNamesABatchPeriod(t *testing.T) {
	for _, testCase := range []struct {
		threadCount, rate int
		latency           time.Duration
		expectedPeriodMs  uint32
	}{
		{threadCount: 2, rate: 1000, latency: 10 * time.Millisecond},
		{threadCount: 2, rate: 14_000, latency: time.Millisecond},
		{threadCount: 2, rate: 14_000, latency: 3 * time.Millisecond, expectedPeriodMs: 2},
		{threadCount: 2, rate: 14_000, latency: 10 * time.Millisecond, expectedPeriodMs: 8},
		{threadCount: 8, rate: 14_000, latency: 10 * time.Millisecond},
		{threadCount: 8, rate: 40_000, latency: 10 * time.Millisecond, expectedPeriodMs: 8},
	} {
		pacer := batchPacer{
			threadCount: testCase.threadCount,
			window:      loadSamples{appendCount: testCase.rate, latencySum: testCase.latency, latencyCount: 1},
		}
		require.Equal(t, testCase.expectedPeriodMs, pacer.computePeriodMs(time.Second), "%+v", testCase)
	}
}
