package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// pieceGenerationField is in the names of fetched files that are not part of their store yet.
const pieceGenerationField = "-40000000-"

// waitForRefill waits until every replica of log has its records from offset on.
func waitForRefill(t *testing.T, c *virtual.Cluster, log string, offset uint64) {
	c.WaitUntil("all replicas have the uploaded history", func(context.Context) error {
		if offsets := listFirstLocalOffsets(t, c, log); slices.Max(offsets) > offset {
			return fmt.Errorf("firstLocalOffsets=%v, expected at most %d", offsets, offset)
		}
		return nil
	})
}

func TestReplacedDisksKeepTheUploadedHistory(t *testing.T) {
	runWithEviction(t, virtual.Options{}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 5)
		expected := readRecords(t, c, "log")
		damageSegmentObject(t, c, "log", 1)
		for _, node := range c.Nodes {
			node.Stop()
			node.Disk = disk.New()
			node.Start()
			time.Sleep(2 * time.Second)
			c.WaitUntilHealthy()
		}
		require.Equal(t, expected[0].Offset, slices.Max(listFirstLocalOffsets(t, c, "log")))
		c.ObjectStore.SetFault(rejectSegmentReads)
		requireQueries(t, c, "log", expected)
		c.VerifyReplicas()
	})
}

func TestEvictedHistoryReturnsUpToTheLimit(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 8)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[350].Offset)

		c.ObjectStore.SetFault(rejectSegmentReads)
		restartWithLimit(c, 900*config.KiB)
		time.Sleep(maxLoss)
		require.Contains(t, getStatus(t, c).String(), "fetch")
		description := describeLog(t, c, "log")
		require.True(t, description.HasSpare)
		require.EqualValues(t, 3, description.MinHistoryCopies)
		c.ObjectStore.SetFault(storetest.Forward)
		waitForRefill(t, c, "log", expected[270].Offset)
		c.WaitUntilHealthy()
		offsets := listFirstLocalOffsets(t, c, "log")
		require.Greater(t, slices.Min(offsets), expected[170].Offset)
		for range 20 {
			time.Sleep(time.Second)
			require.Equal(t, offsets, listFirstLocalOffsets(t, c, "log"), "nothing is evicted or fetched again")
		}

		restartWithLimit(c, keepAllBytes)
		waitForRefill(t, c, "log", expected[0].Offset)
		c.ObjectStore.SetFault(rejectSegmentReads)
		requireQueries(t, c, "log", expected)
		c.Destroy()
		restartWithLimit(c, keepAllBytes)
		requireQueries(t, c, "log", expected)
		c.ObjectStore.SetFault(storetest.Forward)
		c.WaitUntilHealthy()
		c.VerifyReplicas()
	})
}

func TestRefillSurvivesAPowerLoss(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 3)
		expected, node := readRecords(t, c, "log"), c.Nodes[0]
		for number, hasLostPower := 1, true; hasLostPower; number += 7 {
			restartWithLimit(c, 0)
			waitForEviction(t, c, "log", expected[120].Offset)
			restartWithLimit(c, keepAllBytes)
			time.Sleep(time.Second)
			node.LosePowerBeforeWrite(number)
			time.Sleep(3 * time.Second)
			hasLostPower = !node.IsRunning()
			node.LosePowerBeforeWrite(0)
			node.LosePower()
			node.Start()
			waitForRefill(t, c, "log", expected[0].Offset)
			require.Equal(t, expected, readRecords(t, c, "log"), "writeNumber=%d", number)
			c.VerifyReplicas()
		}
	})
}

func TestDamagedObjectOfEvictedRecordsIsNeverHealthy(t *testing.T) {
	for name, isRead := range map[string]bool{"found by the audit": false, "found by a read": true} {
		t.Run(name, func(t *testing.T) {
			runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(1, "log")
				appendHistory(t, c, "log", 4)
				expected := readRecords(t, c, "log")
				waitForEviction(t, c, "log", expected[150].Offset)
				damageSegmentObject(t, c, "log", 1)
				restartWithLimit(c, 0)
				time.Sleep(maxLoss)
				if isRead {
					_, err := c.Client.Read(t.Context(), "log", client.AtOffset(expected[66].Offset), 1)
					require.Error(t, err)
					time.Sleep(maxLoss)
				} else {
					time.Sleep(3 * time.Minute)
				}
				for range 10 {
					require.Contains(t, getStatus(t, c).String(), "on neither this node's disk nor in an intact object")
					time.Sleep(30 * time.Second)
				}
				damageSegmentObject(t, c, "log", 1) // The same bit again.
				c.WaitUntilHealthy()
			})
		})
	}
}

func TestAuditReplacesAnEvictedObjectFromAnotherReplica(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		setLimit(c.Nodes[2], keepAllBytes)
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 9)
		expected := readRecords(t, c, "log")
		for index := range 8 {
			damageSegmentObject(t, c, "log", index)
		}
		time.Sleep(3 * time.Minute)
		c.Nodes[2].Stop()
		requireQueries(t, c, "log", expected)
	})
}

func TestShrinkingWithoutTheStoreKeepsTheUploadedHistory(t *testing.T) {
	runWithEviction(t, virtual.Options{}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		survivor := c.Nodes[0]
		setLimit(survivor, 0)
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 4)
		time.Sleep(2 * maxLoss)
		expected := readRecords(t, c, "log")
		require.Greater(t, slices.Max(listFirstLocalOffsets(t, c, "log")), expected[100].Offset)
		for _, node := range c.Nodes {
			node.Stop()
			node.Settings.ObjectStore = config.ObjectStore{URL: "none", RestoreWindow: config.DefaultRestoreWindow}
			node.Start()
		}
		// The refill fails until the change has had its time.
		survivor.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpWrite && strings.Contains(path, pieceGenerationField) {
				return vfs.ErrNoSpace
			}
			return nil
		})
		// A smaller log gives up its drained nodes first.
		for _, node := range c.ListOthers(survivor) {
			c.WaitUntil("the node is drained", func(ctx context.Context) error {
				_, err := c.Admin().DrainNode(ctx, &weirv1.DrainNodeRequest{Node: node.Name})
				return err
			})
		}
		time.Sleep(maxLoss)
		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", ReplicaCount: new(uint32(1)), Confirm: true})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		survivor.Disk.Files().SetHook(nil)
		time.Sleep(2 * maxLoss)
		require.Equal(t, []string{survivor.Name}, virtual.ListNames(c.FindReplicas("log")...))
		requireQueries(t, c, "log", expected)
	})
}
