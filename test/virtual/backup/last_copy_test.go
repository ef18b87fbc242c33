package backup

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// damageSegmentObject flips a bit in the frames of the object of log at index, oldest first.
func damageSegmentObject(t *testing.T, c *virtual.Cluster, log string, index int) {
	key := listSegmentObjects(t, c, log)[index]
	damaged := c.ObjectStore.CopyObjects()[key]
	damaged[len(damaged)/3] ^= 1
	c.ObjectStore.SetObject(key, damaged)
}

// The new replica checks only a listing, which does not show the damage.
func TestMovedReplicaChecksItsObjectsBeforeItsRemoval(t *testing.T) {
	runWithEviction(t, virtual.Options{}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		damageSegmentObject(t, c, "log", 1)
		c.ObjectStore.SetFault(rejectWrites)
		from := c.FindLeader("log")
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: "log", FromNode: from.Name, ToNode: c.ListOthers(from)[0].Name})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		c.WaitUntil("the move has ended", func(context.Context) error {
			if count := countSegmentFiles(from); count > 5 {
				return fmt.Errorf("segmentFileCount=%d", count)
			}
			return nil
		})
		requireQueries(t, c, "log", expected)
	})
}

func TestReturningReplicaChecksItsObjectsBeforeItSkipsRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		node := c.Nodes[2]
		node.Stop()
		node.Settings.LocalHistoryBytes = keepAllBytes
		node.Start()
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 3)
		node.Stop()
		time.Sleep(time.Second)
		appendHistory(t, c, "log", 3)
		expected := readRecords(t, c, "log")
		// The restart drops the entries, so that only a snapshot can follow.
		for _, other := range c.Nodes[:2] {
			other.Stop()
			other.Start()
		}
		time.Sleep(3 * maxLoss)
		damageSegmentObject(t, c, "log", 1)

		c.ObjectStore.SetFault(storetest.Reject(http.StatusServiceUnavailable, "SlowDown"))
		node.Start()
		time.Sleep(2 * maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		requireIntactObjects(t, c, node, expected)
	})
}

// requireIntactObjects reads expected without holder, the only node that keeps uploaded history.
func requireIntactObjects(t *testing.T, c *virtual.Cluster, holder *virtual.Node, expected []client.StoredRecord) {
	time.Sleep(2 * maxLoss)
	c.WaitUntilHealthy()
	for _, replica := range describeLog(t, c, "log").Replicas {
		if replica.Node != holder.Name {
			require.GreaterOrEqual(t, replica.FirstOffset+replica.EvictedOffsetCount, expected[4*roundRecordCount].Offset, "node=%s", replica.Node)
		}
	}
	collectAfter(c, 0) // The restart empties the caches.
	holder.Stop()
	time.Sleep(time.Second)
	requireQueries(t, c, "log", expected)
}

// skipLogEntries isolates node until only a snapshot that begins after its records can bring it up to date.
func skipLogEntries(t *testing.T, c *virtual.Cluster, node *virtual.Node) {
	c.Isolate(node)
	time.Sleep(time.Second)
	appendHistory(t, c, "log", 3)
	for _, other := range c.ListOthers(node) {
		other.Stop()
		other.Start()
	}
	time.Sleep(3 * maxLoss)
}

// The objects that an interrupted check has read are not those of the history that follows a forced recovery.
func TestReturningReplicaChecksAllObjectsOfANewHistory(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		node, others := c.Nodes[2], c.Nodes[:2]
		node.Stop()
		node.Settings.LocalHistoryBytes = keepAllBytes
		node.Start()
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 4)
		time.Sleep(maxLoss)
		unreadableKey := listSegmentObjects(t, c, "log")[3]
		skipLogEntries(t, c, node)
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			fault := storetest.Fault(storetest.Forward)
			if strings.HasSuffix(request.URL.Path, path.Base(unreadableKey)) {
				fault = storetest.Reject(http.StatusServiceUnavailable, "SlowDown")
			}
			fault(writer, request, upstream)
		})
		c.Network.Heal()
		time.Sleep(2 * maxLoss)

		for _, other := range others {
			other.Stop()
		}
		for _, name := range []string{"_catalog", "log"} {
			time.Sleep(maxLoss)
			c.WaitUntil("the log is recovered", func(ctx context.Context) error {
				_, err := c.Admin().RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: name, FromNode: node.Name, Confirm: true})
				return err
			})
		}
		c.ObjectStore.SetFault(storetest.Forward)
		formerObjects := listSegmentObjects(t, c, "log")
		for _, other := range others {
			other.Disk = disk.New()
			other.Start()
		}
		c.WaitUntilHealthy()
		time.Sleep(3 * maxLoss)
		require.Len(t, c.FindReplicas("log"), 3)
		skipLogEntries(t, c, node)
		expected := readRecords(t, c, "log")
		damageSegmentObject(t, c, "log", len(formerObjects))
		c.Network.Heal()
		requireIntactObjects(t, c, node, expected)
	})
}

// A block-level snapshot leaves no trace, so both sides upload other records for the same offsets of one history.
func TestRollbackWithoutTraceReadsNoDiscardedRecord(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 1)
		node := c.Nodes[0]
		node.Stop()
		snapshot := node.Disk.Clone()
		node.Start()
		appendHistory(t, c, "log", 3)
		node.Stop()
		node.Disk = snapshot
		node.Start()
		c.Client = c.NewClient("later")
		var values []string
		for number := range 3 * roundRecordCount {
			values = append(values, createValue("kept", number, historyValueBytes+100))
			_, err := c.Client.Append(t.Context(), "log", client.Record{Value: []byte(values[number])})
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(2 * maxLoss)
		collectAfter(c, 0)
		var actual []string
		for _, record := range readRecords(t, c, "log")[roundRecordCount:] {
			actual = append(actual, string(record.Value))
		}
		require.Equal(t, values, actual)
		require.Contains(t, getStatus(t, c).String(), "have different records")
	})
}

// A read needs the envelope, the index and a whole block of an object, of which one segment is only a part.
func TestEvictionNoticesDamageAnywhereInAnObject(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 9)
		expected := readRecords(t, c, "log")
		for index, key := range listSegmentObjects(t, c, "log")[:8] {
			damaged := c.ObjectStore.CopyObjects()[key]
			damaged[(len(damaged)-1)*index/7] ^= 1
			c.ObjectStore.SetObject(key, damaged)
		}
		// Each limit evicts two more segments.
		for limit := 1700 * config.KiB; limit > 0; limit -= 128 * config.KiB {
			restartWithLimit(c, limit)
			time.Sleep(maxLoss)
		}
		waitForEviction(t, c, "log", expected[400].Offset)
		collectAfter(c, 0) // The restart empties the caches.
		requireQueries(t, c, "log", expected)
	})
}

func TestStatusReportsEvictedRecordsWithoutAStore(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		waitForEviction(t, c, "log", readRecords(t, c, "log")[50].Offset)
		c.Nodes[0].Settings.ObjectStore = config.ObjectStore{URL: "none", RestoreWindow: config.DefaultRestoreWindow}
		collectAfter(c, 0)
		status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		require.Contains(t, status.String(), "uploaded-history")
	})
}

func TestNeededReplicaReturnsWhileTheStoreIsDown(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		node := c.Nodes[2]
		node.Stop()
		node.Settings.LocalHistoryBytes = keepAllBytes
		node.Start()
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 3)
		skipLogEntries(t, c, node)
		c.ObjectStore.SetFault(storetest.Reject(http.StatusServiceUnavailable, "SlowDown"))
		c.Nodes[0].Kill()
		c.Network.Heal()
		appendRecord := func(ctx context.Context) error {
			_, err := c.Client.Append(ctx, "log", client.Record{})
			return err
		}
		require.NoError(t, virtual.Retry(t.Context(), 20*time.Second, appendRecord))
	})
}

func TestMoveEndsWhileTheStoreIsDown(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 2}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		require.NotEmpty(t, listSegmentObjects(t, c, "log"))
		c.ObjectStore.SetFault(storetest.Reject(http.StatusServiceUnavailable, "SlowDown"))
		from := c.FindLeader("log")
		to := c.ListOthers(from)[0]
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: "log", FromNode: from.Name, ToNode: to.Name})
		require.NoError(t, err)
		checkMove := func(context.Context) error {
			if names := virtual.ListNames(c.ListReplicas(describeLog(t, c, "log"))...); !slices.Equal(names, []string{to.Name}) {
				return fmt.Errorf("replicas=%v", names)
			}
			return nil
		}
		require.NoError(t, virtual.Retry(t.Context(), time.Minute, checkMove))
	})
}
