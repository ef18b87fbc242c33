package backup

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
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

const (
	// backlogRecordCount records exceed the 60 MiB up to which tail objects take a backlog.
	backlogRecordCount = 170
	backlogValueBytes  = 400_000
)

// runWithBacklog uses the default size of segments.
func runWithBacklog(t *testing.T, options virtual.Options, url string, test func(*testing.T, *virtual.Cluster)) {
	options.Configure = func(settings *config.Node) { settings.SegmentBytes, settings.ObjectStore.URL = 64*config.MiB, url }
	runWithBackup(t, options, test)
}

func appendLargeValues(t *testing.T, c *virtual.Cluster, log string, count int, interval time.Duration) {
	for number := range count {
		nextTime := time.Now().Add(interval)
		_, err := c.Client.Append(t.Context(), log, client.Record{Value: []byte(createValue(log, number, backlogValueBytes))})
		require.NoError(t, err)
		time.Sleep(time.Until(nextTime))
	}
}

// delayPuts lets each PUT of an object in directory take duration.
func delayPuts(c *virtual.Cluster, directory string, duration time.Duration) {
	injectFault(c, directory, func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		if request.Method == http.MethodPut {
			time.Sleep(duration)
		}
		storetest.Forward(writer, request, upstream)
	})
}

func planRestoredEnd(t *testing.T, c *virtual.Cluster, log string) uint64 {
	plan, err := c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: log, NewName: "copy"})
	require.NoError(t, err)
	return plan.Logs[0].NextOffset
}

// The log gets 8 MB/s, and one object of 800 KB at a time would carry 5.3 MB/s.
func TestBusyLogIsUploadedConcurrently(t *testing.T) {
	runWithBacklog(t, virtual.Options{NodeCount: 1}, virtual.ObjectStoreURL, func(t *testing.T, c *virtual.Cluster) {
		const interval = 50 * time.Millisecond
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		delayPuts(c, "/backups/", 150*time.Millisecond)
		appendLargeValues(t, c, "log", 600, interval)
		description := describeLog(t, c, "log")
		injectFault(c, "/backups/", rejectWrites)
		restoredEnd := planRestoredEnd(t, c, "log")
		require.GreaterOrEqual(t, restoredEnd, description.UploadedOffset)
		require.Less(t, time.Duration(description.NextOffset-restoredEnd)*interval, maxLoss)
	})
}

// The outage leaves a backlog while the segment objects are far behind.
func TestBusyLogCatchesUpWithoutItsSegmentObjects(t *testing.T) {
	runWithBacklog(t, virtual.Options{NodeCount: 1}, virtual.ObjectStoreURL, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		injectFault(c, "/segments/", rejectWrites)
		appendLargeValues(t, c, "log", backlogRecordCount, 20*time.Millisecond)
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(rejectWrites)
		appendLargeValues(t, c, "log", backlogRecordCount, 0)
		injectFault(c, "/segments/", rejectWrites)
		time.Sleep(2 * maxLoss)
		require.EqualValues(t, 2*backlogRecordCount, planRestoredEnd(t, c, "log"))
	})
}

func TestUploadedOffsetCountsOnlyWhatARestoreReturns(t *testing.T) {
	runWithBacklog(t, virtual.Options{NodeCount: 1}, virtual.ObjectStoreURL, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 1, 100)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		startTime := time.Now()
		appendLargeValues(t, c, "log", backlogRecordCount, 0)
		time.Sleep(maxLoss)
		var putCount atomic.Int64
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/backups/") && putCount.Add(1) > 20 {
				rejectWrites(writer, request, upstream)
			} else {
				storetest.Forward(writer, request, upstream)
			}
		})
		time.Sleep(2 * maxLoss)
		require.NotEmpty(t, listSegmentObjects(t, c, "log"))
		require.Equal(t, planRestoredEnd(t, c, "log"), describeLog(t, c, "log").UploadedOffset)
		require.InDelta(t, time.Since(startTime).Seconds(), getStatus(t, c).OldestPendingSeconds, 1)
		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)
	})
}

// restoreUnderLoad destroys c under load. It returns the restored values of log, and the number of lost ones that were older than maxLoss.
func restoreUnderLoad(t *testing.T, c *virtual.Cluster, log string) (values map[uint64]string, lostCount int) {
	stop := startWriters(t, c, log)
	time.Sleep(2 * maxLoss)
	acknowledgements, _ := stop()
	c.Destroy()
	lossTime := time.Now()
	c.ObjectStore.SetFault(storetest.Forward)
	successor := c.StartSuccessor()
	restore(t, successor, &weirv1.RestoreRequest{})
	values = readValues(t, successor, log)
	require.Greater(t, lossTime.Sub(acknowledgements[0].time), maxLoss)
	for _, a := range acknowledgements {
		if lossTime.Sub(a.time) > maxLoss && a.value != values[a.offset] {
			lostCount++
		}
	}
	return values, lostCount
}

func TestNewRecordsDoNotWaitForTheFirstUploadOfTheHistory(t *testing.T) {
	runWithBacklog(t, virtual.Options{NodeCount: 1}, "", func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendLargeValues(t, c, "log", backlogRecordCount, 0)
		delayPuts(c, "/backups/", time.Second)
		restartWithStore(c.Nodes[0], virtual.ObjectStoreURL)
		require.Zero(t, describeLog(t, c, "log").UploadedOffset)
		_, lostCount := restoreUnderLoad(t, c, "log")
		require.Zero(t, lostCount)
	})
}

func TestRecoveredLogIsRestoredWholeWhileItsHistoryIsCopied(t *testing.T) {
	runWithBacklog(t, virtual.Options{NodeCount: 5}, virtual.ObjectStoreURL, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendLargeValues(t, c, "log", backlogRecordCount, 20*time.Millisecond)
		time.Sleep(2 * maxLoss)
		appendLargeValues(t, c, "log", 3, 0)
		c.VerifyReplicas()
		history := readValues(t, c, "log")
		delayPuts(c, "/segments/", 2*time.Second)
		replicas := c.FindReplicas("log")
		replicas[0].LosePower()
		replicas[1].LosePower()
		c.WaitUntil("the log is recovered", func(ctx context.Context) (err error) {
			for _, isConfirmed := range []bool{false, true} {
				_, err = c.Admin().RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: "log", Confirm: isConfirmed})
			}
			return err
		})
		replicas[0].Start()
		replicas[1].Start()
		values, lostCount := restoreUnderLoad(t, c, "log")
		require.Zero(t, lostCount)
		for offset, value := range history {
			require.True(t, value == values[offset], "offset=%d", offset)
		}
	})
}

// The new records are in tail objects, but a restore ends before the gap.
func TestNewRecordsAreRestoredWhileTheBacklogOfAnOutageIsUploaded(t *testing.T) {
	runWithBacklog(t, virtual.Options{NodeCount: 1}, virtual.ObjectStoreURL, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendLargeValues(t, c, "log", 1, 0)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		appendLargeValues(t, c, "log", backlogRecordCount, 0)
		delayPuts(c, "/backups/", 2*time.Second)
		values, lostCount := restoreUnderLoad(t, c, "log")
		require.Contains(t, values, uint64(0))
		knownbug.ExpectFailure(t, "backup-lag", func(check require.TestingT) { require.Zero(check, lostCount) })
	})
}
