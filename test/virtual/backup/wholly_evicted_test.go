package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// evictWholeLog creates "log", and returns its leader and its records once only the object store has them.
func evictWholeLog(t *testing.T, c *virtual.Cluster, replicaCount int) (*virtual.Node, []client.StoredRecord) {
	c.CreateLogs(replicaCount, "log")
	_, err := appendKeyed(t.Context(), c, "log", "first")
	require.NoError(t, err)
	appendHistory(t, c, "log", 1)
	require.NoError(t, c.Client.SetCursor(t.Context(), "log", "reader", 7))
	// This record fills its segment.
	_, err = c.Client.Append(t.Context(), "log", client.Record{Value: make([]byte, 100_000)})
	require.NoError(t, err)
	expected := readRecords(t, c, "log")
	waitForEviction(t, c, "log", uint64(len(expected)))
	return c.FindLeader("log"), expected
}

func TestRecoveryWithoutAWALKeepsTheCursorsOfEvictedSeals(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		node, expected := evictWholeLog(t, c, 1)
		appendValues(t, c, "log", 0, 1, 100)
		time.Sleep(2 * maxLoss)
		node.Stop()
		removeWAL(t, node)
		node.Start()
		time.Sleep(2 * maxLoss)
		_, err := c.Admin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "log", Confirm: true})
		require.NoError(t, err)
		time.Sleep(2 * maxLoss)
		c.Client = c.NewClient("later")
		require.Len(t, readRecords(t, c, "log"), len(expected)+1)
		cursor, err := c.Client.GetCursor(t.Context(), "log", "reader")
		require.NoError(t, err)
		require.EqualValues(t, 7, cursor.Offset)
	})
}

func TestRecoveryWithoutAWALFindsALogThatIsOnlyInTheStore(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *virtual.Cluster, *virtual.Node){
		"at once": func(*testing.T, *virtual.Cluster, *virtual.Node) {},
		"after an upgrade from a directory without the marker": func(t *testing.T, _ *virtual.Cluster, node *virtual.Node) {
			node.Stop()
			for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
				if info, err := node.Disk.Files().Stat(path); err == nil && info.Size == 0 && strings.HasSuffix(path, ".seg") {
					require.NoError(t, node.Disk.RemoveFile(path))
				}
			}
			node.Start()
			time.Sleep(maxLoss)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
				node, expected := evictWholeLog(t, c, 1)
				prepare(t, c, node)
				node.Stop()
				removeWAL(t, node)
				node.Start()
				time.Sleep(2 * maxLoss)
				request := &weirv1.RecoverLogRequest{Log: "log", Confirm: true}
				c.ObjectStore.SetFault(storetest.Hang)
				_, err := c.Admin().RecoverLog(t.Context(), request)
				require.ErrorContains(t, err, "object store")
				c.ObjectStore.SetFault(storetest.Forward)
				time.Sleep(time.Minute)
				_, err = c.Admin().RecoverLog(t.Context(), request)
				require.NoError(t, err)
				time.Sleep(2 * maxLoss)
				c.Client = c.NewClient("later")
				require.Equal(t, expected, readRecords(t, c, "log"))
				cursor, err := c.Client.GetCursor(t.Context(), "log", "reader")
				require.NoError(t, err)
				require.EqualValues(t, 7, cursor.Offset)
				repeat, err := appendKeyed(t.Context(), c, "log", "first")
				require.NoError(t, err)
				require.True(t, repeat.Duplicate)

				appendHistory(t, c, "log", 1)
				restartWithLimit(c, 0)
				time.Sleep(time.Minute)
				records := readRecords(t, c, "log")
				require.Len(t, records, len(expected)+roundRecordCount)
				require.Equal(t, expected, records[:len(expected)])
				verifyBackup(t, c)
			})
		})
	}
}

func TestWhollyEvictedReplicasReturnWithoutTheirWALs(t *testing.T) {
	for _, lostCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("lostCount=%d", lostCount), func(t *testing.T) {
			runWithEviction(t, virtual.Options{NodeCount: 7}, 0, func(t *testing.T, c *virtual.Cluster) {
				_, expected := evictWholeLog(t, c, 3)
				lost := c.FindReplicas("log")[:lostCount]
				for _, node := range lost {
					node.Stop()
					removeWAL(t, node)
				}
				for _, node := range lost {
					node.Start()
				}
				time.Sleep(time.Minute)
				if lostCount == 3 {
					_, err := c.Admin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "log", Confirm: true})
					require.NoError(t, err)
					time.Sleep(time.Minute)
				}
				c.Client = c.NewClient("later")
				require.Equal(t, expected, readRecords(t, c, "log"))
				appendHistory(t, c, "log", 1)
				time.Sleep(time.Minute)
				require.Len(t, readRecords(t, c, "log"), len(expected)+roundRecordCount)
				require.Len(t, listFirstLocalOffsets(t, c, "log"), 3)
				verifyBackup(t, c)
			})
		})
	}
}

func TestWhollyEvictedSurvivorMayEndBeforeTheObjects(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 7}, 0, func(t *testing.T, c *virtual.Cluster) {
		leader, expected := evictWholeLog(t, c, 3)
		followers := c.FindReplicas("log")[1:]
		followers[0].Stop()
		removeWAL(t, followers[0])
		appendHistory(t, c, "log", 1)
		require.NoError(t, c.Client.SetCursor(t.Context(), "log", "reader", uint64(len(expected)+7)))
		appendHistory(t, c, "log", 1)
		leader.Stop()
		followers[1].Stop()
		followers[0].Start()
		time.Sleep(time.Minute)
		_, err := followers[0].Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "log", Confirm: true, FromNode: followers[0].Name})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		c.Client = c.NewClient("later")
		require.Equal(t, expected, readRecords(t, c, "log"))
		cursor, err := c.Client.GetCursor(t.Context(), "log", "reader")
		require.NoError(t, err)
		require.EqualValues(t, len(expected), cursor.Offset)
		appendHistory(t, c, "log", 1)
		require.Len(t, readRecords(t, c, "log"), len(expected)+roundRecordCount)
	})
}

func TestRecoveryWithoutAWALFindsALogThatIsOnlyInItsOrigin(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		expected := readRecords(t, c, "log")
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectSegmentWrites)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "restored"})
		node := c.FindLeader("restored")
		node.Stop()
		removeWAL(t, node)
		node.Start()
		time.Sleep(2 * maxLoss)
		_, err := c.Admin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "restored", Confirm: true})
		require.NoError(t, err)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		c.Client = c.NewClient("later")
		appendValues(t, c, "restored", 0, 1, 100)
		records := readRecords(t, c, "restored")
		require.Len(t, records, len(expected)+1)
		require.Equal(t, expected, records[:len(expected)])
		time.Sleep(time.Minute)
	})
}

func TestChosenSurvivorContinuesWithoutItsUnreachableObjects(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		node, expected := evictWholeLog(t, c, 1)
		node.Stop()
		removeWAL(t, node)
		node.Start()
		time.Sleep(2 * maxLoss)
		c.ObjectStore.SetFault(storetest.Hang)
		_, err := c.Admin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "log", Confirm: true, FromNode: node.Name})
		require.NoError(t, err)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(2 * maxLoss)
		c.Client = c.NewClient("later")
		appendHistory(t, c, "log", 1)
		restartWithLimit(c, 0)
		time.Sleep(time.Minute)
		records := readRecords(t, c, "log")
		require.Len(t, records, roundRecordCount)
		require.Greater(t, records[0].Offset, expected[len(expected)-1].Offset)
		verifyBackup(t, c)
	})
}

func TestArchiveWithoutAWALHasALogThatIsOnlyInTheStore(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		node, _ := evictWholeLog(t, c, 1)
		expected := readValues(t, c, "log")
		node.Stop()
		removeWAL(t, node)
		time.Sleep(maxLoss)
		_, err := c.ListOthers(node)[0].Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log", Force: true})
		require.NoError(t, err)
		node.Start()
		time.Sleep(2 * time.Minute)
		listed, values, missingCount := exportArchive(t, node, "log")
		require.Empty(t, listed.Error)
		require.Zero(t, missingCount)
		require.Equal(t, expected, values)
	})
}
