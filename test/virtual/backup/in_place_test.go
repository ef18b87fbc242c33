package backup

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// preventCopies lets the store take everything but segment objects.
func preventCopies(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	if strings.Contains(request.URL.Path, "/segments/") {
		rejectWrites(writer, request, upstream)
	} else {
		storetest.Forward(writer, request, upstream)
	}
}

func deleteObjects(c *virtual.Cluster, part string) {
	for key := range selectObjects(c, part) {
		c.ObjectStore.SetObject(key, nil)
	}
}

func waitForUploads(t *testing.T, c *virtual.Cluster) {
	time.Sleep(maxLoss)
	require.Zero(t, getStatus(t, c).PendingLogCount)
}

func TestRestoreMakesAsManyRequestsWithALongerHistory(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		var requestCounts []int64
		for _, recordCount := range []int{40, 100} {
			// The deletion puts about each record into a segment object.
			for range recordCount {
				_, err := c.Client.Append(t.Context(), "log", client.Record{Value: make([]byte, 500_000)})
				require.NoError(t, err)
			}
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
			var requestCount atomic.Int64
			c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
				if request.Method == http.MethodGet && strings.Contains(request.URL.String(), "segments") {
					requestCount.Add(1)
					assert.Empty(t, request.URL.Query().Get("continuation-token")+request.URL.Query().Get("start-after"), "a second page is listed")
				}
				preventCopies(writer, request, upstream)
			})
			undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
			requestCounts = append(requestCounts, requestCount.Load())
			c.ObjectStore.SetFault(storetest.Forward)
			require.Greater(t, len(selectObjects(c, "/segments/")), recordCount/2)
		}
		require.Less(t, requestCounts[1], int64(20))
		require.LessOrEqual(t, requestCounts[1], requestCounts[0]+4, "the copy may have begun")
	})
}

func TestClusterThatIsLostBeforeItsCopyIsRestoredFromBothBackups(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		// The first records are in segment objects, and the others only in tail objects.
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 1 << 20})
		appendValues(t, c, "log", 0, 280, 2000)
		waitForUploads(t, c)
		c.ObjectStore.SetFault(preventCopies)
		require.NotEmpty(t, selectObjects(c, "/segments/"))
		sourceObjects := map[string]map[string][]byte{}
		var recordTimes []time.Time
		for round := range 3 {
			time.Sleep(time.Millisecond)
			recordTimes = append(recordTimes, time.Now())
			appendValues(t, c, "log", 280+round*10, 290+round*10, 2000)
			waitForUploads(t, c)
			expected, clusterID := readValues(t, c, "log"), getClusterID(t, c)
			c.Destroy()
			sourceObjects[clusterID] = selectObjects(c, clusterID)
			c = c.StartSuccessor()
			restore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID})
			require.Equal(t, expected, readValues(t, c, "log"))
			require.EqualValues(t, 1, getStatus(t, c).DependentLogCount)
		}
		for round, recordTime := range recordTimes {
			page, err := c.Client.Read(t.Context(), "log", client.AtTime(recordTime), 1)
			require.NoError(t, err)
			require.Equal(t, createValue("log", 280+round*10, 2000), string(page.Records[0].Value))
		}
		for _, number := range []int{0, 285, 295, 305} {
			result, err := appendKeyed(t.Context(), c, "log", createValue("log", number, 2000))
			require.NoError(t, err)
			require.True(t, result.Duplicate, "number=%d", number)
		}
		expected := readValues(t, c, "log")
		c.FindLeader("log").Kill()
		require.Equal(t, expected, readValues(t, c, "log"))
		collectAfter(c, 0)
		c.VerifyReplicas()
		status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		require.False(t, status.HasBackup)
		verification, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(verification.Failures), "still being copied")
		// No tail object has repeated the history, so each backup is needed.
		for clusterID, objects := range sourceObjects {
			deleteObjects(c, clusterID)
			plan, err := c.Admin().Restore(t.Context(),
				&weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, ClusterId: getClusterID(t, c), Log: "log", NewName: "copy"})
			require.NoError(t, err)
			require.EqualValues(t, 1, plan.FailureCount)
			for key, content := range objects {
				c.ObjectStore.SetObject(key, content)
			}
		}

		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)
		require.Zero(t, getStatus(t, c).DependentLogCount)
		for clusterID, objects := range sourceObjects {
			require.True(t, maps.EqualFunc(objects, selectObjects(c, clusterID), func(a, b []byte) bool { return string(a) == string(b) }))
			deleteObjects(c, clusterID)
		}
		collectAfter(c, 0)
		require.Equal(t, expected, readValues(t, c, "log"))
		c.VerifyReplicas()
		c.Destroy()
		c = c.StartSuccessor()
		restore(t, c, &weirv1.RestoreRequest{})
		require.Equal(t, expected, readValues(t, c, "log"))
	})
}

func TestLogThatHasUploadedNothingSinceItsRestoreIsRestoredAgain(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		expected := readValues(t, c, "log")
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			if strings.Contains(request.URL.Path, "/tails/") {
				rejectWrites(writer, request, upstream)
			} else {
				preventCopies(writer, request, upstream)
			}
		})
		var lastOffset uint64
		for range 2 {
			clusterID := getClusterID(t, c)
			c.Destroy()
			c = c.StartSuccessor()
			restore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID})
			require.Equal(t, expected, readValues(t, c, "log"))
			result, err := appendKeyed(t.Context(), c, "log", "lost")
			require.NoError(t, err)
			require.Greater(t, result.Offset, lastOffset)
			lastOffset = result.Offset
			time.Sleep(maxLoss)
		}
	})
}

func TestCollectorKeepsTheOriginOfALogUntilItIsCopied(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		expected, directory := readValues(t, c, "log"), formatSegmentDirectory(t, c, "log")
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(preventCopies)
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		for range 2 {
			collectAfter(c, 2*config.DefaultRestoreWindow)
		}
		require.Equal(t, expected, readValues(t, c, "log"))
		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)
		collectAfter(c, 0)
		require.Empty(t, selectObjects(c, directory))
		require.Equal(t, expected, readValues(t, c, "log"))
	})
}

func TestClusterWithoutAStoreReadsItsSourceAndWritesNothing(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		expected := readValues(t, c, "log")
		c.Destroy()
		rehearsal := c.StartSuccessor()
		node := rehearsal.Nodes[0]
		node.Stop()
		node.Settings.ObjectStore.URL = config.NoObjectStore
		node.Start()
		rehearsal.WaitUntilHealthy()
		objects := c.ObjectStore.CopyObjects()
		require.Contains(t, fmt.Sprint(restore(t, rehearsal, &weirv1.RestoreRequest{}).Warnings), "always read")
		time.Sleep(maxLoss)
		require.Equal(t, expected, readValues(t, rehearsal, "log"))
		rehearsal.VerifyReplicas()
		require.Equal(t, objects, c.ObjectStore.CopyObjects())

		// A lost source is an error, and no empty log.
		deleteObjects(c, "/tails/")
		collectAfter(rehearsal, 0)
		ctx, cancel := context.WithTimeout(t.Context(), maxLoss)
		defer cancel()
		_, err := rehearsal.Client.Read(ctx, "log", client.AtOffset(0), 1)
		require.Error(t, err)
	})
}

func TestPlanFindsAGapAmongManyTailObjects(t *testing.T) {
	const tailCount, lostIndex = 80, 20
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		for number := range tailCount {
			appendValues(t, c, "log", number, number+1, 100)
			time.Sleep(maxLoss)
		}
		expected, clusterID := readValues(t, c, "log"), getClusterID(t, c)
		c.Destroy()
		keys := slices.Sorted(maps.Keys(selectObjects(c, "/tails/")))
		require.Len(t, keys, tailCount)
		c = c.StartSuccessor()
		restore(t, c, &weirv1.RestoreRequest{})
		require.Equal(t, expected, readValues(t, c, "log"))
		c.ObjectStore.SetObject(keys[lostIndex], nil)
		response := restore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID, Log: "log", NewName: "short"})
		require.NotEmpty(t, response.Warnings)
		require.Len(t, readValues(t, c, "short"), lostIndex)
	})
}

func TestForcedDeletionArchivesTheRecordsOfAnOrigin(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(preventCopies)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "copy", Force: true}))
		time.Sleep(2 * maxLoss)
		response, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		var recordCount uint64
		for _, archive := range response.Nodes[0].Archives {
			require.Empty(t, archive.Error)
			recordCount += archive.NextOffset - archive.FirstOffset
		}
		require.EqualValues(t, 10, recordCount)
	})
}

// A log whose records all expire seals its segment, and removes that frame before a segment object has it. Those objects
// then have a gap at the log's first offset.
func TestRestoredLogIsCopiedAcrossAGapWithoutRecords(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		createLog(t, first, "log", &weirv1.LogSettings{RetentionMs: 60_000})
		appendHistory(t, first, "log", 2)
		time.Sleep(3 * time.Minute)
		require.EqualValues(t, 2*roundRecordCount, describeLog(t, first, "log").FirstOffset)
		appendHistory(t, first, "log", 1)
		expected := readRecords(t, first, "log")
		time.Sleep(35 * time.Second) // Segment objects follow after half of the retention.
		first.Destroy()

		second := first.StartSuccessor()
		restore(t, second, &weirv1.RestoreRequest{})
		time.Sleep(maxLoss)
		verifyBackup(t, second)
		require.Equal(t, expected, readRecords(t, second, "log"))
	})
}
