package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// The disk cannot read each log once in a round, beside its writes.
func TestUploadsOfManyLogsKeepUpOnABusyDisk(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		const duration = 30 * time.Second
		verifyBackup(t, c)
		waitForResult := c.StartLoad(loadgen.Config{Logs: 600, Replicas: 1, Rate: 200, RecordBytes: 2000, Duration: duration})
		c.Nodes[0].Disk.SetSpeed(disk.Speed{SyncLatency: 20 * time.Millisecond, OperationsPerSecond: 150})
		for range duration / time.Second {
			time.Sleep(time.Second)
			require.Less(t, getStatus(t, c).OldestPendingSeconds, maxLoss.Seconds())
		}
		waitForResult()
		verifyBackup(t, c)
	})
}
