package backup

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// removeWAL removes that of a stopped node.
func removeWAL(t *testing.T, node *virtual.Node) {
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		if strings.Contains(path, "/wal/") {
			require.NoError(t, node.Disk.RemoveFile(path))
		}
	}
}

// requireRecoveryAfterRestart restarts the only replica of log, takes its WAL after one more append, and requires that a recovery
// keeps expected.
func requireRecoveryAfterRestart(t *testing.T, c *virtual.Cluster, log string, expected []client.StoredRecord) {
	node := c.FindLeader(log)
	node.Stop()
	node.Start()
	time.Sleep(maxLoss)
	appendValues(t, c, log, 0, 1, 100)
	time.Sleep(maxLoss)
	node.Stop()
	removeWAL(t, node)
	node.Start()
	time.Sleep(2 * maxLoss)
	_, err := c.Admin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: log, Confirm: true})
	require.NoError(t, err)
	time.Sleep(2 * maxLoss)
	c.Client = c.NewClient("later")
	recovered := readRecords(t, c, log)
	require.GreaterOrEqual(t, len(recovered), len(expected))
	require.Equal(t, expected, recovered[:len(expected)])
}

func TestRecoveryAfterARestartKeepsEvictedRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[150].Offset)
		requireRecoveryAfterRestart(t, c, "log", expected)
		verifyBackup(t, c)
	})
}

func TestRecoveryKeepsTheRecordsThatOnlyTheOriginHas(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		expected := readRecords(t, c, "log")
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectSegmentWrites)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "restored"})
		requireRecoveryAfterRestart(t, c, "restored", expected)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		verifyBackup(t, c)
	})
}

// exportArchive returns the values of the only archive that node has of log, and the number of offsets that it reports as missing.
func exportArchive(t *testing.T, node *virtual.Node, log string) (listed *weirv1.Archive, values map[uint64]string, missingCount uint64) {
	status, err := node.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
	require.NoError(t, err)
	for _, archive := range status.Status.Archives {
		if archive.Log == log {
			require.Nil(t, listed, "a second archive: %v", archive)
			listed = archive
		}
	}
	require.NotNil(t, listed)
	values = map[uint64]string{}
	for request := (&weirv1.ReadArchiveRequest{Node: listed.Node, Id: listed.Id}); ; {
		page, err := node.Admin.ReadArchive(t.Context(), request)
		require.NoError(t, err)
		if len(page.Records) == 0 {
			return listed, values, missingCount
		}
		missingCount += page.MissingOffsetCount
		for _, record := range page.Records {
			values[record.Offset], request.From = string(record.Value), record.Offset+1
		}
	}
}

func TestOneArchiveHasTheEvictedAndTheLocalRecords(t *testing.T) {
	for _, losesWAL := range []bool{false, true} {
		t.Run(fmt.Sprintf("losesWAL=%v", losesWAL), func(t *testing.T) {
			runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(1, "log")
				appendHistory(t, c, "log", 4)
				expected := readValues(t, c, "log")
				waitForEviction(t, c, "log", 150)
				node := c.FindLeader("log")
				time.Sleep(maxLoss)
				node.Stop()
				if losesWAL {
					removeWAL(t, node)
				}
				time.Sleep(maxLoss)
				_, err := c.ListOthers(node)[0].Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log", Force: true})
				require.NoError(t, err)
				c.ObjectStore.SetFault(storetest.Hang)
				node.Start()
				time.Sleep(2 * maxLoss)

				listed, values, missingCount := exportArchive(t, node, "log")
				require.Contains(t, listed.Error, "only in the object store")
				require.GreaterOrEqual(t, missingCount, uint64(150))
				require.Len(t, values, len(expected)-int(missingCount))

				c.ObjectStore.SetFault(storetest.Forward)
				time.Sleep(2 * time.Minute)
				listed, values, missingCount = exportArchive(t, node, "log")
				require.Equal(t, expected, values)
				require.Zero(t, missingCount)
				require.Empty(t, listed.Error)
				require.EqualValues(t, len(expected), listed.NextOffset-listed.FirstOffset-listed.SkippedOffsetCount)

				_, err = node.Admin.DeleteArchive(t.Context(), &weirv1.DeleteArchiveRequest{Node: listed.Node, Id: listed.Id})
				require.NoError(t, err)
				_, err = node.Admin.ReadArchive(t.Context(), &weirv1.ReadArchiveRequest{Node: listed.Node, Id: listed.Id, From: math.MaxUint64})
				require.ErrorContains(t, err, "archive not found")
			})
		})
	}
}
