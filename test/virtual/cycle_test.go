package virtual

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	cycleLinkDelay, cycleSyncLatency = time.Millisecond, 500 * time.Microsecond
	// cyclePeriod is the period of a node with one core at cycleLoadRate.
	cycleLoadRate, cyclePeriod = 7500, 2 * time.Millisecond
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
		var mutex sync.Mutex
		var intervals []time.Duration
		previousTime := time.Now()
		c.Nodes[0].ObserveWrites(func(write disk.Write) {
			if strings.Contains(write.Path, "/wal/") && !strings.HasSuffix(write.Path, "end-marker") {
				mutex.Lock()
				defer mutex.Unlock()
				intervals = append(intervals, time.Since(previousTime))
				previousTime = time.Now()
			}
		})
		load := loadgen.Config{Logs: 6, Rate: cycleLoadRate, Duration: time.Second, RecordBytes: 16, Verify: true}
		waitForResult := c.StartLoad(load)
		time.Sleep(900 * time.Millisecond)
		const sampleCount = 150
		mutex.Lock()
		sample := slices.Sorted(slices.Values(intervals[len(intervals)-sampleCount:]))
		mutex.Unlock()
		// The median ignores the writes that no shard makes, such as those of checkpoints.
		require.Greater(t, sample[sampleCount/2], cyclePeriod*9/10)
		// The median has no upper bound: a cycle without entries for this node writes nothing, and one that ends without
		// a new input delays the next by cycleSyncLatency.
		periodicCount := len(slices.DeleteFunc(sample, func(interval time.Duration) bool {
			return (interval - cyclePeriod).Abs() > cyclePeriod/20
		}))
		require.Greater(t, periodicCount, sampleCount/10)
		result := waitForResult()
		require.NoError(t, result.CheckCorrectness())
		require.Zero(t, result.CountMissed())

		time.Sleep(time.Second) // The client's batch period outlasts the load by half a second.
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
