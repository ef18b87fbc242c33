package backup

import (
	"fmt"
	"maps"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreJoinsARecoveredHistoryToTheFormerOneThatItHasYetToCopy(t *testing.T) {
	options := withEarlySegmentObjects
	options.NodeCount = 5
	runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 50, 2000)
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(failUploads("/segments/"))
		recoverFromOneReplica(t, c)
		appendValues(t, c, "log", 50, 60, 100)
		earlier := recordState(t, c)
		appendValues(t, c, "log", 60, 70, 100)
		time.Sleep(maxLoss)
		expected := readValues(t, c, "log")
		c.Destroy()
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		successor := c.StartSuccessor()
		requireState(t, successor, earlier)
		require.Empty(t, restore(t, successor, &weirv1.RestoreRequest{}).Warnings)
		require.Equal(t, expected, readValues(t, successor, "log"))
		verifyBackup(t, successor)
	})
}

func TestLogWithoutACompleteStateIsRestoredAfterItsGap(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		for round := range 2 {
			appendValues(t, c, "log", round*10, round*10+10, 100)
			time.Sleep(maxLoss)
		}
		expected := readValues(t, c, "log")
		maps.DeleteFunc(expected, func(offset uint64, _ string) bool { return offset < 10 })
		c.Destroy()
		c.ObjectStore.SetObject(listObjectNames(c, "/tails/")[0], nil)
		successor := c.StartSuccessor()
		require.Contains(t, fmt.Sprint(restore(t, successor, &weirv1.RestoreRequest{}).Warnings), "lacks the offsets from 0 to 10")
		require.Equal(t, expected, readValues(t, successor, "log"))
		for number, isDuplicate := range map[int]bool{0: false, 9: false, 10: true, 19: true} {
			result, err := appendKeyed(t.Context(), successor, "log", createValue("log", number, 100))
			require.NoError(t, err)
			require.Equal(t, isDuplicate, result.Duplicate, "number=%d", number)
			require.Equal(t, createValue("log", number, 100), readValues(t, successor, "log")[result.Offset])
		}
		verifyBackup(t, successor)
	})
}

func TestRestoreWarnsOfRecordsThatNoCheckpointFollows(t *testing.T) {
	runWithBacklog(t, virtual.Options{NodeCount: 1}, virtual.ObjectStoreURL, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 1, 100)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		appendLargeValues(t, c, "log", 20, 0)
		time.Sleep(maxLoss)
		var putCount atomic.Int64
		injectFault(c, "/tails/", func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			if request.Method == http.MethodPut && putCount.Add(1) > 3 {
				rejectWrites(writer, request, upstream)
			} else {
				storetest.Forward(writer, request, upstream)
			}
		})
		time.Sleep(maxLoss)
		plan, err := c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: "log", NewName: "copy"})
		require.NoError(t, err)
		require.EqualValues(t, 1, plan.Logs[0].NextOffset)
		require.Contains(t, fmt.Sprint(plan.Warnings), "ends at offset 1, because the upload of the records up to offset")
	})
}
