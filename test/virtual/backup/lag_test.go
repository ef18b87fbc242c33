package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// measureUploadLag returns the highest age of a pending record, on a disk that cannot read each log once in a round beside its writes.
func measureUploadLag(t *testing.T, c *virtual.Cluster, recordBytes int) (maxSeconds float64) {
	const duration = 30 * time.Second
	verifyBackup(t, c)
	waitForResult := c.StartLoad(loadgen.Config{Logs: 200, Replicas: 1, Rate: 60, RecordBytes: recordBytes, Duration: duration})
	c.Nodes[0].Disk.SetSpeed(disk.Speed{SyncLatency: 60 * time.Millisecond, OperationsPerSecond: 50})
	for range duration / time.Second {
		time.Sleep(time.Second)
		maxSeconds = max(maxSeconds, getStatus(t, c).OldestPendingSeconds)
	}
	waitForResult()
	c.Nodes[0].Disk.SetSpeed(disk.DefaultSpeed)
	verifyBackup(t, c)
	return maxSeconds
}

func TestUploadsOfManyLogsKeepUpOnABusyDisk(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		require.Less(t, measureUploadLag(t, c, 14_000), maxLoss.Seconds())
	})
}

// The frames of one round take more than the 4 MiB that the node may keep.
func TestUploadsKeepUpOnABusyDiskBeyondTheirMemory(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		lagSeconds := measureUploadLag(t, c, 80_000)
		knownbug.ExpectFailure(t, "backup-lag", func(check require.TestingT) { require.Less(check, lagSeconds, maxLoss.Seconds()) })
	})
}
