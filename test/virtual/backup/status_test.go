package backup

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// getBackupProblems returns the health of the cluster, and the nodes that have a problem with the cause "backup".
func getBackupProblems(t *testing.T, c *virtual.Cluster) (health string, nodes []string) {
	status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(t, err)
	for _, problem := range status.Problems {
		if problem.Cause == "backup" {
			nodes = append(nodes, problem.Node)
		}
	}
	return status.Health, nodes
}

func restartWithStore(node *virtual.Node, url string) {
	node.Terminate()
	node.Settings.ObjectStore.URL = url
	node.Start()
}

func TestNodeThatUploadsNothingIsReportedAndConfirmsNoDeletion(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		leader := c.FindLeader("log")
		restartWithStore(leader, config.NoObjectStore)
		c.FindLeader("log")
		appendValues(t, c, "log", 10, 20, 100)
		time.Sleep(2 * maxLoss)
		_, nodes := getBackupProblems(t, c)
		require.Equal(t, []string{leader.Name}, nodes)
		require.Greater(t, getStatus(t, c).OldestPendingSeconds, maxLoss.Seconds())

		for _, node := range []*virtual.Node{leader, c.ListOthers(leader)[0]} {
			_, err := node.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log"})
			require.ErrorContains(t, err, "--skip-upload", "deletion through %s", node.Name)
		}
		restartWithStore(leader, virtual.ObjectStoreURL)
		c.WaitUntil("the log is undeleted", func(ctx context.Context) error {
			_, err := c.Admin().UndeleteLog(ctx, &weirv1.UndeleteLogRequest{Name: "log"})
			return err
		})
		require.Len(t, readValues(t, c, "log"), 20)
	})
}

func TestRollingRestartEndsTheBackup(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		for index, node := range c.Nodes {
			restartWithStore(node, config.NoObjectStore)
			c.FindLeader("log")
			appendValues(t, c, "log", index, index+1, 100)
			time.Sleep(2 * maxLoss)
			c.WaitUntilHealthy()
		}
		_, nodes := getBackupProblems(t, c)
		require.Empty(t, nodes)
		_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log"})
		require.NoError(t, err)
	})
}

func TestRollingRestartTurnsTheBackupOn(t *testing.T) {
	withoutStore := func(settings *config.Node) { settings.ObjectStore.URL = "" }
	runWithBackup(t, virtual.Options{Configure: withoutStore}, func(t *testing.T, c *virtual.Cluster) {
		logs := []string{"a", "b", "c"}
		c.CreateLogs(1, logs...)
		for _, log := range logs {
			appendValues(t, c, log, 0, 2, 100)
		}
		time.Sleep(2 * time.Minute)
		for _, node := range c.Nodes {
			restartWithStore(node, virtual.ObjectStoreURL)
			time.Sleep(maxLoss)
			c.WaitUntilHealthy()
		}
		verifyBackup(t, c)

		// A node that loses the setting afterwards is a fault.
		leader := c.FindLeader("a")
		restartWithStore(leader, "")
		c.FindLeader("a")
		appendValues(t, c, "a", 2, 3, 100)
		time.Sleep(2 * maxLoss)
		health, _ := getBackupProblems(t, c)
		require.Equal(t, "degraded", health)
	})
}

func TestClusterIsDegradedOnceTheBackupBreaksItsPromise(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		c.ObjectStore.SetFault(storetest.Hang)
		appendValues(t, c, "log", 0, 1, 100)
		time.Sleep(maxLoss + 3*time.Second)
		health, nodes := getBackupProblems(t, c)
		require.Equal(t, "degraded", health)
		require.Equal(t, []string{"n1"}, nodes)
	})
}

func TestRestoreReturnsNoCursorValueThatWasUndone(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "moved", "deleted")
		appendValues(t, c, "moved", 0, 20, 100)
		appendValues(t, c, "deleted", 0, 20, 100)
		require.NoError(t, c.Client.SetCursor(t.Context(), "moved", "ledger", 10))
		time.Sleep(2 * maxLoss)
		injectFault(c, "/tails/", storetest.RejectAfterEffect(http.StatusServiceUnavailable, "SlowDown"))
		require.NoError(t, c.Client.SetCursor(t.Context(), "moved", "ledger", 20))
		require.NoError(t, c.Client.SetCursor(t.Context(), "deleted", "ledger", 20))
		time.Sleep(maxLoss)
		require.NoError(t, c.Client.SetCursor(t.Context(), "moved", "ledger", 10))
		require.NoError(t, c.Client.DeleteCursor(t.Context(), "deleted", "ledger"))
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(2 * maxLoss)
		var cursors []string
		for _, log := range []string{"moved", "deleted"} {
			restore(t, c, &weirv1.RestoreRequest{Log: log, NewName: log + "-copy"})
			listed, err := c.Client.ListCursors(t.Context(), log+"-copy")
			require.NoError(t, err)
			for _, cursor := range listed {
				cursors = append(cursors, fmt.Sprint(log, "=", cursor.Offset))
			}
		}
		require.Equal(t, []string{"moved=10"}, cursors)
	})
}

func TestStatusCountsPendingCursorsAndKeys(t *testing.T) {
	withoutStore := func(settings *config.Node) { settings.ObjectStore.URL = "" }
	runWithBackup(t, virtual.Options{Configure: withoutStore}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		injectFault(c, "/keys/", storetest.Hang)
		for _, node := range c.Nodes {
			restartWithStore(node, virtual.ObjectStoreURL)
		}
		time.Sleep(time.Minute) // The age counts from the last change of the leader, which balancing may cause.
		description := describeLog(t, c, keyedLog)
		require.Equal(t, description.NextOffset, description.UploadedOffset)
		require.Greater(t, getStatus(t, c).OldestPendingSeconds, maxLoss.Seconds(), "keys")
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		require.Zero(t, getStatus(t, c).PendingLogCount)

		c.ObjectStore.SetFault(storetest.Hang)
		require.NoError(t, c.Client.SetCursor(t.Context(), keyedLog, "ledger", description.NextOffset))
		time.Sleep(2 * maxLoss)
		require.Greater(t, getStatus(t, c).OldestPendingSeconds, maxLoss.Seconds(), "cursor")
	})
}

func TestKeysOfManyLogsFollowTheirFirstCheckpointWithinSeconds(t *testing.T) {
	withoutStore := func(settings *config.Node) { settings.ObjectStore.URL = "" }
	runWithBackup(t, virtual.Options{NodeCount: 1, Configure: withoutStore}, func(t *testing.T, c *virtual.Cluster) {
		const logCount = 60
		for index := range logCount {
			request := &weirv1.CreateLogsRequest{Names: []string{fmt.Sprint("log-", index)}, ReplicaCount: 1, Settings: &weirv1.LogSettings{RetentionMs: 3000}}
			_, err := c.Admin().CreateLogs(t.Context(), request)
			require.NoError(t, err)
			appendValues(t, c, request.Names[0], 0, 1, 100)
		}
		time.Sleep(30 * time.Second)
		delayPuts(c, "/keys/", time.Second)
		restartWithStore(c.Nodes[0], virtual.ObjectStoreURL)
		time.Sleep(maxLoss)
		require.Len(t, selectObjects(c, "/keys/"), logCount)
	})
}

func TestRestoreReturnsNoCursorThatWasDeletedBeforeALeaderChange(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 20, 100)
		time.Sleep(maxLoss)
		collectAfter(c, 0) // The restarted leader replaces its tail objects by a segment object.
		time.Sleep(time.Minute)
		injectFault(c, "/tails/", storetest.RejectAfterEffect(http.StatusServiceUnavailable, "SlowDown"))
		require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", 20))
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(rejectWrites)
		require.NoError(t, c.Client.DeleteCursor(t.Context(), "log", "consumer"))
		c.Nodes[0].Stop()
		c.ObjectStore.SetFault(storetest.Forward)
		c.Nodes[0].Start()
		time.Sleep(2 * time.Minute)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		cursors, err := c.Client.ListCursors(t.Context(), "copy")
		require.NoError(t, err)
		require.Empty(t, cursors)
	})
}
