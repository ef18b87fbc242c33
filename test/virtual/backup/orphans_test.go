package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// injectFault applies fault to the requests for the objects in directory, but not to their listings.
func injectFault(c *virtual.Cluster, directory string, fault storetest.Fault) {
	c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		if strings.Contains(request.URL.Path, directory) {
			fault(writer, request, upstream)
		} else {
			storetest.Forward(writer, request, upstream)
		}
	})
}

// appendWithFailedUploads returns once the store has a segment object of the new log that its leader has not recorded, and the log has
// more records. Those of the first round need objectCount objects.
func appendWithFailedUploads(t *testing.T, c *virtual.Cluster, objectCount int) (recordCount int) {
	c.CreateLogs(len(c.Nodes), "log")
	verifyBackup(t, c)
	injectFault(c, "/segments/", storetest.RejectAfterEffect(http.StatusServiceUnavailable, "SlowDown"))
	recordCount = objectCount * roundRecordCount * 2
	appendValues(t, c, "log", 0, recordCount, historyValueBytes)
	time.Sleep(30 * time.Second)
	require.NotEmpty(t, listSegmentObjects(t, c, "log"))
	appendHistory(t, c, "log", 1)
	return recordCount + roundRecordCount
}

// requireNoRedundantObject requires after a collection that each frame of log is in exactly one segment object, and that the backup is whole.
func requireNoRedundantObject(t *testing.T, c *virtual.Cluster, recordCount int) {
	time.Sleep(time.Minute)
	collectAfter(c, 8*24*time.Hour+bucket.SegmentAge)
	verifyBackup(t, c)
	require.Len(t, readRecords(t, c, "log"), recordCount)
	require.Empty(t, selectObjects(c, "/tails/"))
	var previousEnd uint64
	for _, key := range listSegmentObjects(t, c, "log") {
		var invertedEnd, startByte uint64
		_, err := fmt.Sscanf(path.Base(key), "%016x_%016x_%016x", &invertedEnd, new(uint64), &startByte)
		require.NoError(t, err)
		require.Equal(t, previousEnd, startByte, "start of %s", key)
		previousEnd = ^invertedEnd
	}
}

func TestFailedUploadLeavesNoRedundantObject(t *testing.T) {
	for _, objectCount := range []int{1, 3} {
		t.Run(fmt.Sprint("objectCount=", objectCount), func(t *testing.T) {
			runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
				recordCount := appendWithFailedUploads(t, c, objectCount)
				c.ObjectStore.SetFault(storetest.Forward)
				requireNoRedundantObject(t, c, recordCount)
			})
		})
	}
}

// A paused store processes its queued requests late, so a listing does not show their objects yet.
func TestUploadWithALateEffectLeavesNoRedundantObject(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		var mutex sync.Mutex
		var queuedRequests []func()
		injectFault(c, "/segments/", func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			body, _ := io.ReadAll(request.Body)
			queued := request.Clone(context.Background())
			queued.Body = io.NopCloser(bytes.NewReader(body))
			mutex.Lock()
			queuedRequests = append(queuedRequests, func() { upstream.ServeHTTP(httptest.NewRecorder(), queued) })
			mutex.Unlock()
			storetest.Reject(http.StatusServiceUnavailable, "SlowDown")(writer, request, upstream)
		})
		appendHistory(t, c, "log", 4)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		mutex.Lock()
		defer mutex.Unlock()
		require.NotEmpty(t, queuedRequests)
		for _, serveRequest := range queuedRequests {
			serveRequest()
		}
		requireNoRedundantObject(t, c, 4*roundRecordCount)
	})
}

func TestNewLeaderContinuesAfterAnUnrecordedObject(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		recordCount := appendWithFailedUploads(t, c, 1)
		leader := c.FindLeader("log")
		leader.Kill()
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		leader.Start()
		requireNoRedundantObject(t, c, recordCount)
	})
}

// Without eviction, no later check would notice the damage before the collector deletes the tail objects.
func TestNewLeaderReplacesADamagedUnrecordedObject(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 3 * roundRecordCount * historyValueBytes})
		verifyBackup(t, c)
		injectFault(c, "/segments/", storetest.RejectAfterEffect(http.StatusServiceUnavailable, "SlowDown"))
		appendHistory(t, c, "log", 2)
		time.Sleep(maxLoss)
		damageSegmentObject(t, c, "log", 0)
		for _, node := range c.Nodes {
			node.Stop()
		}
		c.ObjectStore.SetFault(storetest.Forward)
		for _, node := range c.Nodes {
			node.Start()
		}
		time.Sleep(30 * time.Second)
		collectAfter(c, 2*bucket.SegmentAge)
		require.Empty(t, selectObjects(c, "/tails/"))
		verifyBackup(t, c)
	})
}

func TestFailedUploadOfKeysLeavesNoRedundantObject(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, keyedLog)
		injectFault(c, "/keys/", storetest.RejectAfterEffect(http.StatusServiceUnavailable, "SlowDown"))
		for first := 0; first < keyedValueCount; first += 10 {
			appendValues(t, c, keyedLog, first, first+10, keyedValueBytes)
			time.Sleep(maxLoss)
		}
		require.NotEmpty(t, selectObjects(c, "/keys/"))
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		var previousEnd uint64
		for _, key := range slices.Sorted(maps.Keys(selectObjects(c, "/keys/"))) {
			var start, end uint64
			_, err := fmt.Sscanf(path.Base(key), "%08x_%016x_%016x_%016x", new(uint32), new(uint64), &start, &end)
			require.NoError(t, err)
			require.Equal(t, previousEnd, start, "start of %s", key)
			previousEnd = end
		}
		restore(t, c, &weirv1.RestoreRequest{Log: keyedLog, NewName: "copy"})
		requireDuplicates(t, c, "copy", keyedValueCount)
	})
}
