package virtual

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	cycleLinkDelay, cycleSyncLatency = time.Millisecond, 500 * time.Microsecond
	// cyclePeriodMs is the period of a node with one core at cycleLoadRate.
	cycleLoadRate, cyclePeriodMs = 7500, 2
)

// runOnSingleCores runs test on three nodes whose event loops work in cycles at cycleLoadRate.
func runOnSingleCores(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Parallel()
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, node := range c.Nodes {
			node.Stop()
			node.ThreadCount = 1
			node.Disk.SetSpeed(disk.Speed{SyncLatency: cycleSyncLatency})
		}
		c.Network.SetLinks(ListNames(c.Nodes...), ListNames(c.Nodes...), network.Conditions{Delay: cycleLinkDelay})
		for _, node := range c.Nodes {
			node.Start()
		}
		c.WaitUntilHealthy()
		time.Sleep(2 * time.Second) // The nodes measure their round trips.
		test(t, c)
	})
}

func TestGroupCommitsAreSpacedOnlyUnderLoad(t *testing.T) {
	runOnSingleCores(t, func(t *testing.T, c *Cluster) {
		var commitCount atomic.Int64
		c.Nodes[0].ObserveWrites(func(write disk.Write) {
			if strings.Contains(write.Path, "/wal/") && !strings.HasSuffix(write.Path, "end-marker") {
				commitCount.Add(1)
			}
		})
		load := loadgen.Config{Logs: 6, Rate: cycleLoadRate, Duration: time.Second, RecordBytes: 16, Verify: true}
		waitForResult := c.StartLoad(load)
		const sampleMs = 500
		time.Sleep(400 * time.Millisecond)
		commitCount.Store(0)
		time.Sleep(sampleMs * time.Millisecond)
		require.InEpsilon(t, sampleMs/cyclePeriodMs, commitCount.Load(), 0.2)
		result := waitForResult()
		require.NoError(t, result.CheckCorrectness())
		require.Zero(t, result.CountMissed())

		load.Rate = 20
		load.Verify = false
		// The client's own link and batching take under 0.5 ms.
		expected := 2*cycleLinkDelay + cycleSyncLatency + 500*time.Microsecond
		require.InDelta(t, expected.Seconds()*1000, c.StartLoad(load)().P50Ms, 0.3)
	})
}

func TestCyclesDoNotWaitForTheLeadersStalledDisk(t *testing.T) {
	runOnSingleCores(t, func(t *testing.T, c *Cluster) {
		load := loadgen.Config{Logs: 1, Rate: cycleLoadRate, Duration: time.Second, RecordBytes: 16, Verify: true}
		waitForResult := c.StartLoad(load)
		leader := c.FindLeader(load.FormatLogName(0))
		time.Sleep(400 * time.Millisecond)
		leader.Disk.SetSpeed(disk.Speed{SyncLatency: 400 * time.Millisecond})
		result := waitForResult()
		require.NoError(t, result.CheckCorrectness())
		require.Zero(t, result.CountMissed())
		require.Less(t, result.MaxMs, 50.0)
	})
}
