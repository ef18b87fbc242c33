package bounds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
)

// runUnderLoad calls action one second into load, which must outlast it.
func runUnderLoad(t *testing.T, c *virtual.Cluster, load loadgen.Config, action func()) *loadgen.Result {
	t.Helper()
	waitForResult := c.StartLoad(load)
	startTime := time.Now()
	time.Sleep(time.Second)
	action()
	t.Logf("elapsed=%v", time.Since(startTime))
	require.Less(t, time.Since(startTime), load.Duration, "the action outlasted the load")
	return waitForResult()
}

// requireNoMiss is runUnderLoad for a load that must miss no append.
func requireNoMiss(t *testing.T, c *virtual.Cluster, load loadgen.Config, action func()) {
	t.Helper()
	result := runUnderLoad(t, c, load, action)
	missesBySecond := map[int]int{}
	for _, interval := range result.Seconds {
		if count := int(interval.CountMissed()); count > 0 {
			missesBySecond[interval.Second] = count
		}
	}
	require.Zero(t, result.CountMissed(), "busy=%d timedOut=%d missesBySecond=%v firstError=%q",
		result.Busy, result.TimedOut, missesBySecond, result.FirstError)
}
