package backup

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// busyDiskSpeed cannot read each of 200 logs once in a round, beside their writes.
var busyDiskSpeed = disk.Speed{SyncLatency: 60 * time.Millisecond, OperationsPerSecond: 50}

// sampleUploadLag returns the highest age of a pending record.
func sampleUploadLag(t *testing.T, c *virtual.Cluster, duration time.Duration) (maxSeconds float64) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		maxSeconds = max(maxSeconds, getStatus(t, c).OldestPendingSeconds)
	}
	return maxSeconds
}

// measureUploadLag is sampleUploadLag under load on a busy disk.
func measureUploadLag(t *testing.T, c *virtual.Cluster, recordBytes int) (maxSeconds float64) {
	const duration = 30 * time.Second
	verifyBackup(t, c)
	waitForResult := c.StartLoad(loadgen.Config{Logs: 200, Replicas: 1, Rate: 60, RecordBytes: recordBytes, Duration: duration})
	c.Nodes[0].Disk.SetSpeed(busyDiskSpeed)
	maxSeconds = sampleUploadLag(t, c, duration)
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
		require.Less(t, measureUploadLag(t, c, 80_000), maxLoss.Seconds())
	})
}

// After the outage the logs lack their frames in memory, and the disk cannot read each of them once in a round.
func TestCatchUpOnABusyDiskDelaysNoOtherUpload(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		c.ObjectStore.SetFault(storetest.Reject(http.StatusServiceUnavailable, "SlowDown"))
		waitForResult := c.StartLoad(loadgen.Config{Logs: 200, Replicas: 1, Rate: 60, RecordBytes: 14_000, Duration: 60 * time.Second})
		c.Nodes[0].Disk.SetSpeed(busyDiskSpeed)
		time.Sleep(20 * time.Second)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(5 * time.Second)
		c.CreateLogs(1, "new")
		c.WaitUntil("the overloaded disk takes an append", func(ctx context.Context) error {
			_, err := appendKeyed(ctx, c, "new", "value")
			return err
		})
		time.Sleep(maxLoss)
		require.EqualValues(t, 1, describeLog(t, c, "new").UploadedOffset)
		require.Greater(t, getStatus(t, c).OldestPendingSeconds, maxLoss.Seconds(), "the other logs have not caught up")
		waitForResult()
		c.Nodes[0].Disk.SetSpeed(disk.DefaultSpeed)
		verifyBackup(t, c)
	})
}

// The new leaders need the frames that they have kept as followers.
func TestUploadsKeepUpOnABusyDiskAfterAFailover(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		waitForResult := c.StartLoad(loadgen.Config{Logs: 600, Rate: 180, RecordBytes: 4000, Duration: 30 * time.Second})
		time.Sleep(9 * time.Second)
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(busyDiskSpeed)
		}
		c.Nodes[2].Kill()
		lagSeconds := sampleUploadLag(t, c, 20*time.Second)
		waitForResult()
		require.Less(t, lagSeconds, maxLoss.Seconds())
	})
}
