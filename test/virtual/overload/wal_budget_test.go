//go:build !race

package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// With fsyncs of 250 ms, 60 MB/s exceed the 16 MiB that may wait for the WAL.
func TestLargeAppendsThatFillTheWALBudgetSpareQuietLogs(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.MemoryLimit = 256 * config.MiB }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		const setupDuration, duration = 5 * time.Second, 6 * time.Second
		startTime := time.Now().Add(setupDuration)
		busyLoad := loadgen.Config{Logs: 200, Rate: 230, RecordBytes: 260_000, Duration: duration, StartTime: startTime}
		quietLoad := loadgen.Config{Logs: 100, LogPrefix: "quiet-", Rate: 400, RecordBytes: 2048, Duration: duration}
		for index := range quietLoad.Logs {
			c.CreateLogs(3, quietLoad.FormatLogName(index))
		}
		waitForBusy := c.StartLoadFrom(c.NewClient("busy"), busyLoad)
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: 250 * time.Millisecond})
		}
		quiet := c.StartLoadFrom(c.NewClient("quiet", client.WithoutRetries()), quietLoad)()
		require.Positive(t, waitForBusy().Busy)
		t.Logf("quietMissed=%d/%d", quiet.CountMissed(), quiet.Offered)
		require.Less(t, 100*quiet.CountMissed(), quiet.Offered, quiet.FirstError)
	})
}
