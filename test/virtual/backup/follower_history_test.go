package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestUploadAfterAnInitializationWaitsForTheRecordsOfAFollower(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		follower := c.Nodes[2]
		setLimit(follower, keepAllBytes)
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 4)
		time.Sleep(3 * maxLoss)
		deleteObjects(c, "/")
		time.Sleep(storeCheckTime)
		setLimit(follower, keepAllBytes) // It loses any leadership, and its next audit is 2 minutes away.
		time.Sleep(maxLoss)
		_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: "log", ToNode: c.Nodes[0].Name})
		require.NoError(t, err)
		_, err = c.Admin().InitBackup(t.Context(), &weirv1.InitBackupRequest{})
		require.NoError(t, err)
		time.Sleep(3 * maxLoss)
		uploadedOffset := describeLog(t, c, "log").UploadedOffset
		plan, err := c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{
			ObjectStore: virtual.ObjectStoreURL, Log: "log", NewName: "copy", ToTimeUnixNanos: time.Now().UnixNano(),
		})
		require.NoError(t, err)
		isRestorable := plan.FailureCount == 0 && plan.Logs[0].FirstOffset == 0 && len(plan.Warnings) == 0
		knownbug.ExpectFailure(t, "latecheck-1", func(check require.TestingT) {
			require.True(check, uploadedOffset == 0 || isRestorable, "uploadedOffset=%d, plan: %v", uploadedOffset, plan)
		})
	})
}
