package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestBlockLevelCopyDeletesNoEvictedRecordOfItsStoppedOriginal(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		waitForEviction(t, c, "log", readRecords(t, c, "log")[50].Offset)
		original := c.Nodes[0]
		original.Stop()

		copied := c.StartSuccessor()
		copied.Destroy()
		copied.Nodes[0].Disk = original.Disk.Clone()
		copied.Nodes[0].Start()
		copied.WaitUntil("the copy has deleted the log", func(ctx context.Context) error {
			_, err := copied.Admin().DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: "log"})
			return err
		})
		time.Sleep(maxLoss)
		collectAfter(copied, 2*config.DefaultRestoreWindow)
		copied.Destroy()

		original.Start()
		time.Sleep(maxLoss)
		require.Zero(t, describeLog(t, c, "log").FirstOffset)
		_, err := c.Client.Read(t.Context(), "log", client.AtOffset(0), 1)
		knownbug.ExpectFailure(t, "block-level-copy", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestHeldStoreServesTheRecordsOfAnObjectThatItCannotReplace(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 2}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		from := c.FindLeader("log")
		to := c.ListOthers(from)[0]
		setLimit(from, keepAllBytes)
		appendHistory(t, c, "log", 4)
		time.Sleep(maxLoss)
		segmentFileCount := countSegmentFiles(from)
		expected := readRecords(t, c, "log")
		damageSegmentObject(t, c, "log", 1)
		c.ObjectStore.SetFault(rejectWrites)
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: "log", FromNode: from.Name, ToNode: to.Name})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		require.Equal(t, []string{to.Name}, virtual.ListNames(c.FindReplicas("log")...))
		require.GreaterOrEqual(t, countSegmentFiles(from), segmentFileCount)
		_, err = c.Client.Read(t.Context(), "log", client.AtOffset(expected[66].Offset), 1)
		knownbug.ExpectFailure(t, "held-reads", func(t require.TestingT) { require.NoError(t, err) })
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		requireQueries(t, c, "log", expected)
	})
}

func TestStatusKeepsADamagedObjectThroughARestart(t *testing.T) {
	const problem = "on neither this node's disk nor in an intact object"
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 4)
		waitForEviction(t, c, "log", readRecords(t, c, "log")[150].Offset)
		damageSegmentObject(t, c, "log", 1)
		restartWithLimit(c, 0)
		time.Sleep(3*time.Minute + maxLoss)
		require.Contains(t, getStatus(t, c).String(), problem)
		restartWithLimit(c, 0)
		time.Sleep(maxLoss)
		status := getStatus(t, c).String()
		knownbug.ExpectFailure(t, "forgotten-audit", func(t require.TestingT) { require.Contains(t, status, problem) })
	})
}

func TestEvictedReplicaIsNoHistoryCopyWithoutAStore(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		waitForEviction(t, c, "log", readRecords(t, c, "log")[50].Offset)
		c.Nodes[0].Settings.ObjectStore = config.ObjectStore{URL: "none", RestoreWindow: config.DefaultRestoreWindow}
		collectAfter(c, 0)
		_, err := c.Client.Read(t.Context(), "log", client.AtOffset(0), 1)
		require.Error(t, err)
		copyCount := describeLog(t, c, "log").MinHistoryCopies
		knownbug.ExpectFailure(t, "evicted-copy-count", func(t require.TestingT) { require.Zero(t, copyCount) })
	})
}
