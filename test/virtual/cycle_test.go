package virtual

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	cycleSyncLatency = 500 * time.Microsecond
	// cycleLoadRate makes a node with one core busy.
	cycleLoadRate = 7500
)

// runOnSingleCores runs test on three nodes with one core each, which are linkDelay from each other and from the client.
func runOnSingleCores(t *testing.T, linkDelay time.Duration, test func(*testing.T, *Cluster)) {
	t.Parallel()
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, node := range c.Nodes {
			node.Stop()
			node.ThreadCount = 1
			node.Disk.SetSpeed(disk.Speed{SyncLatency: cycleSyncLatency})
		}
		c.Network.SetLinks(append(ListNames(c.Nodes...), ClientHost), ListNames(c.Nodes...), network.Conditions{Delay: linkDelay})
		for _, node := range c.Nodes {
			node.Start()
		}
		c.WaitUntilHealthy()
		time.Sleep(2 * time.Second) // The nodes measure their round trips.
		test(t, c)
	})
}

func TestNodeMakesOneGroupCommitPerPeriodOnlyUnderLoad(t *testing.T) {
	for _, test := range []struct {
		linkDelay, period time.Duration
		rate              int
	}{
		{50 * time.Microsecond, 4 * time.Millisecond, 1250},
		{50 * time.Microsecond, 8 * time.Millisecond, cycleLoadRate},
		{time.Millisecond, 8 * time.Millisecond, cycleLoadRate},
	} {
		t.Run(fmt.Sprintf("delay=%v,rate=%d", test.linkDelay, test.rate), func(t *testing.T) {
			runOnSingleCores(t, test.linkDelay, func(t *testing.T, c *Cluster) {
				var mutex sync.Mutex
				var intervals []time.Duration
				previousTime := time.Now()
				c.Nodes[0].ObserveWrites(func(write disk.Write) {
					// Larger writes prepare a spare segment.
					const maxFrameBytes = 32 << 10
					if strings.Contains(write.Path, "/wal/segment") && len(write.Data) <= maxFrameBytes {
						mutex.Lock()
						defer mutex.Unlock()
						intervals = append(intervals, time.Since(previousTime))
						previousTime = time.Now()
					}
				})
				load := loadgen.Config{Logs: 6, Rate: test.rate, Duration: time.Second, RecordBytes: 16, Verify: true}
				waitForResult := c.StartLoad(load)
				time.Sleep(900 * time.Millisecond)
				const sampleCount = 60
				mutex.Lock()
				sample := slices.Sorted(slices.Values(intervals[len(intervals)-sampleCount:]))
				mutex.Unlock()
				// The median ignores the writes that no shard makes, such as those of checkpoints.
				require.InEpsilon(t, test.period, sample[sampleCount/2], 0.05)
				result := waitForResult()
				require.NoError(t, result.CheckCorrectness())
				require.Zero(t, result.CountMissed())
				require.Less(t, result.P99Ms, 2.1*test.period.Seconds()*1000)

				time.Sleep(time.Second)
				load.Rate = 20
				load.Verify = false
				// The generator's schedule takes up to 0.25 ms.
				expected := 4*test.linkDelay + cycleSyncLatency + 150*time.Microsecond
				require.InDelta(t, expected.Seconds()*1000, c.StartLoad(load)().P50Ms, 0.3)
			})
		})
	}
}

// The rate of 2 callers is above that at which the nodes batch an open loop, and that of 16 makes them busy.
func TestCallersThatWaitForEachResultKeepTheirLatency(t *testing.T) {
	const linkDelay = 50 * time.Microsecond
	runOnSingleCores(t, linkDelay, func(t *testing.T, c *Cluster) {
		for _, callerCount := range []int{1, 2, 16} {
			load := loadgen.Config{Logs: 6, Publishers: callerCount, Duration: time.Second, RecordBytes: 16}
			// An append takes up to 1.5 ms. A client can need a few periods to detect its closed loop.
			require.Greater(t, c.StartLoad(load)().Acknowledged, int64(550*callerCount), "callerCount=%d", callerCount)
		}
	})
}

func TestCyclesDoNotWaitForTheLeadersStalledDisk(t *testing.T) {
	runOnSingleCores(t, time.Millisecond, func(t *testing.T, c *Cluster) {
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

// These callers leave no quiet time, so their client detects the closed loop only once the nodes have begun to batch.
func TestManyCallersThatWaitForEachResultEndTheBatchingQuickly(t *testing.T) {
	runOnSingleCores(t, 50*time.Microsecond, func(t *testing.T, c *Cluster) {
		result := c.StartLoad(loadgen.Config{Logs: 24, Publishers: 32, Duration: 2 * time.Second, RecordBytes: 16})()
		require.Less(t, result.P99Ms, 0.5*weirv1.MaxBatchPeriod.Seconds()*1000)
	})
}
