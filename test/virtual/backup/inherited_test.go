package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// setLimit restarts node with another --local-history-bytes.
func setLimit(node *virtual.Node, localBytes config.ByteSize) {
	node.Stop()
	node.Settings.LocalHistoryBytes = localBytes
	node.Start()
}

func TestInheritedStoreChecksItsObjectsBeforeItsRemoval(t *testing.T) {
	for name, nodeCount := range map[string]int{"the new replica begins later": 3, "the replica has been replaced": 4} {
		t.Run(name, func(t *testing.T) {
			runWithEviction(t, virtual.Options{NodeCount: nodeCount}, 0, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, "log")
				node := c.FindReplicas("log")[2]
				setLimit(node, keepAllBytes)
				appendHistory(t, c, "log", 3)
				time.Sleep(2 * maxLoss)
				node.Stop()
				time.Sleep(time.Second)
				appendHistory(t, c, "log", 6)
				expected := readRecords(t, c, "log")
				damageSegmentObject(t, c, "log", 1)
				removeWAL(t, node)
				node.Settings.LocalHistoryBytes = 0
				node.Start()
				time.Sleep(3 * maxLoss)
				c.WaitUntil("the inherited store is removed", func(context.Context) error {
					if path, _ := node.FindStoredValue(expected[75].Value); path != "" {
						return fmt.Errorf("path=%s", path)
					}
					return nil
				})
				collectAfter(c, 0) // The restart empties the caches.
				requireQueries(t, c, "log", expected)
			})
		})
	}
}

func TestTailKeepsTheInheritedSegmentsAfterALostOne(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.SegmentBytes = 64 * config.KiB }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 3)
		expected, node := readRecords(t, c, "log")[30:], c.Nodes[2]
		_, err := c.FindLeader("log").Admin.TrimLog(t.Context(), &weirv1.TrimLogRequest{Name: "log", BeforeOffset: expected[0].Offset})
		require.NoError(t, err)
		time.Sleep(2 * maxLoss)
		node.Stop()
		lostPath, _ := node.FindStoredValue(expected[40].Value)
		require.NoError(t, node.Disk.RemoveFile(lostPath))
		laterPath, _ := node.FindStoredValue(expected[80].Value)
		removeWAL(t, node)
		var isRemoved atomic.Bool
		node.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpRemove && filepath.Base(path) == filepath.Base(laterPath) {
				isRemoved.Store(true)
			}
			return nil
		})
		node.Start()
		time.Sleep(maxLoss)
		c.WaitUntilHealthy()
		require.False(t, isRemoved.Load(), "the node has removed %s", laterPath)
		require.Equal(t, expected, readRecords(t, c, "log"))
		c.VerifyReplicas()
	})
}

// An operator erases a decommissioned node.
func TestMoveOfAnIdleRestoredLogArchivesNothing(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 4}, 0, func(t *testing.T, c *virtual.Cluster) {
		restartWithLimit(c, keepAllBytes)
		c.CreateLogs(3, "log")
		for _, names := range [][2]string{{"log", "first"}, {"first", "second"}} {
			appendHistory(t, c, names[0], 1)
			verifyBackup(t, c)
			restore(t, c, &weirv1.RestoreRequest{Log: names[0], NewName: names[1]})
		}
		time.Sleep(time.Minute)
		replicas := c.FindReplicas("second")
		target := c.ListOthers(replicas...)[0]
		for _, node := range c.ListOthers(replicas[2]) {
			setLimit(node, 0)
		}
		time.Sleep(time.Minute)
		c.WaitUntilHealthy()
		_, err := c.Admin().DrainNode(t.Context(), &weirv1.DrainNodeRequest{Node: replicas[2].Name})
		require.NoError(t, err)
		_, err = c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: "second", FromNode: replicas[2].Name, ToNode: target.Name})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotContains(t, c.FindReplicas("second"), replicas[2])
		status, err := replicas[2].Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.Empty(t, status.Status.Archives)
	})
}

func TestDecommissioningWaitsForTheCheckOfItsObjects(t *testing.T) {
	for _, syncDelay := range []time.Duration{0, 500 * time.Millisecond} {
		t.Run(fmt.Sprint("syncDelay=", syncDelay), func(t *testing.T) { testDecommissioningWithADamagedObject(t, syncDelay) })
	}
}

func testDecommissioningWithADamagedObject(t *testing.T, syncDelay time.Duration) {
	runWithEviction(t, virtual.Options{NodeCount: 4}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		node := c.FindReplicas("log")[2]
		setLimit(node, keepAllBytes)
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		damageSegmentObject(t, c, "log", 1)
		c.ObjectStore.SetFault(rejectSegmentWrites)
		if syncDelay > 0 {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: syncDelay})
		}
		_, err := c.Admin().DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: node.Name})
		require.NoError(t, err)
		checkRemoval := func(ctx context.Context) error {
			response, err := c.ListOthers(node)[0].Admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
			if err == nil && len(response.Nodes) > 3 {
				err = fmt.Errorf("nodeCount=%d", len(response.Nodes))
			}
			return err
		}
		require.Error(t, virtual.Retry(t.Context(), time.Minute, checkRemoval))
		require.False(t, slices.Contains(c.FindReplicas("log"), node))
		c.ObjectStore.SetFault(storetest.Forward)
		c.WaitUntil("the node is removed", checkRemoval)
		node.Stop()
		requireQueries(t, c, "log", expected)
	})
}
