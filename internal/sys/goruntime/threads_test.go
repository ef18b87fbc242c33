package goruntime

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThreadCountFollowsTheLoad(t *testing.T) {
	repeatSample := func(usedCores float64, count int) []float64 { return slices.Repeat([]float64{usedCores}, count) }
	for _, test := range []struct {
		name                        string
		initialCount, expectedCount int
		samples                     []float64
	}{
		{"a short pause keeps the threads", 8, 8, repeatSample(0, samplesPerDecrease-1)},
		{"an idle process has the minimum", 8, minThreads, repeatSample(0, samplesPerDecrease)},
		{"a moderate load keeps idle threads", 8, 5, repeatSample(2.5, 10*samplesPerDecrease)},
		{"one saturated sample restores all threads", minThreads, 8, []float64{2.2}},
		{
			"a load between the thresholds changes nothing", minThreads, minThreads,
			repeatSample(1.9, 10*samplesPerDecrease),
		},
		{
			"saturation restarts the wait for a decrease", 8, 8,
			slices.Repeat(append(repeatSample(0, samplesPerDecrease-1), 7), 3),
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			governor := threadGovernor{count: test.initialCount, maxCount: 8}
			for _, usedCores := range test.samples {
				governor.addSample(usedCores)
			}
			require.Equal(t, test.expectedCount, governor.count)
		})
	}
}

func TestGovernorChangesGOMAXPROCSUnlessTheVariableIsSet(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * maxDefaultThreads))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	waitForCount := func(expectedCount int) {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == expectedCount }, time.Minute, threadSampleInterval)
	}
	t.Setenv("GOMAXPROCS", "16")
	require.Equal(t, 2*maxDefaultThreads, StartThreadGovernor(ctx))
	t.Setenv("GOMAXPROCS", "")
	require.Equal(t, maxDefaultThreads, StartThreadGovernor(ctx))
	waitForCount(minThreads)
	cancel()
	waitForCount(maxDefaultThreads)
}
