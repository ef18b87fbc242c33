package backup

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// failUploads is failRequests for writes only.
func failUploads(parts ...string) storetest.Fault {
	return func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		if request.Method == http.MethodPut {
			failRequests(parts...)(writer, request, upstream)
		} else {
			storetest.Forward(writer, request, upstream)
		}
	}
}

func TestOtherNodesUploadTheCatalogThatItsLeaderCannot(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "earlier")
		verifyBackup(t, c)
		c.Network.SetLinks([]string{c.FindLeader("_catalog").Name}, []string{virtual.ObjectStoreHost}, network.Conditions{IsDropping: true})
		c.CreateLogs(3, "later")
		time.Sleep(maxLoss + time.Second)
		c.Destroy()
		require.EqualValues(t, 2, restore(t, c.StartSuccessor(), &weirv1.RestoreRequest{}).LogCount)
	})
}

func TestRestoreReportsTheLogsThatNoCatalogObjectHas(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "earlier")
		verifyBackup(t, c)
		c.ObjectStore.SetFault(failRequests("/catalogs/"))
		c.CreateLogs(1, "later")
		appendValues(t, c, "later", 0, 10, 100)
		time.Sleep(maxLoss)
		c.Destroy()
		c.ObjectStore.SetFault(storetest.Forward)
		require.Contains(t, fmt.Sprint(restore(t, c.StartSuccessor(), &weirv1.RestoreRequest{}).Warnings), "1 logs are not restored")
	})
}

func TestUndeleteReturnsTheLastLogOfANameOrFails(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		appendValues(t, c, "log", 0, 5, 100)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		appendValues(t, c, "log", 5, 20, 100)
		verifyBackup(t, c)

		// The node that has missed the deletion object restarts before the outage ends.
		c.ObjectStore.SetFault(rejectWrites)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log", SkipUpload: true}))
		_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		require.ErrorContains(t, err, "lacks the last deleted log")
		c.Nodes[0].Stop()
		c.ObjectStore.SetFault(storetest.Forward)
		c.Nodes[0].Start()
		time.Sleep(maxLoss)
		response, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "log", NewName: "copy"})
		require.NoError(t, err)
		require.False(t, response.Whole)
		require.Len(t, readValues(t, c, "copy"), 20)

		// The store never learns of this log.
		c.ObjectStore.SetFault(rejectWrites)
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 30, 31, 100)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log", SkipUpload: true}))
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(maxLoss)
		_, err = tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		require.ErrorContains(t, err, fmt.Sprint("--log-id ", response.DeletedLogId))
	})
}

func TestDeletionThatWaitsForTheStoreDelaysNoOtherChangeOfTheCatalog(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		c.ObjectStore.SetFault(storetest.Hang)
		result := make(chan error, 1)
		go func() {
			_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log", SkipUpload: true})
			result <- err
		}()
		time.Sleep(time.Second)
		startTime := time.Now()
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"other"}, ReplicaCount: 1})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Second)
		require.NoError(t, <-result)
	})
}

func TestOriginOfADeletedLogStaysForThatLogsRestoreWindow(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		appendValues(t, c, "log", 0, 10, 100)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		time.Sleep(maxLoss)
		c.ObjectStore.AgeObjects(config.DefaultRestoreWindow - time.Hour)
		c.ObjectStore.SetFault(failUploads("/segments/"))
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		time.Sleep(maxLoss)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log", SkipUpload: true}))
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		collectAfter(c, 24*time.Hour)
		_, err := tryUndelete(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		require.NoError(t, err)
		require.Len(t, readValues(t, c, "log"), 10)
	})
}

func TestRestoreDoesNotChooseBetweenAClusterAndItsSuccessor(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, first *virtual.Cluster) {
		first.CreateLogs(1, "log")
		appendValues(t, first, "log", 0, 10, 100)
		verifyBackup(t, first)
		first.Destroy()
		toTime := time.Now().UnixNano()
		time.Sleep(time.Second)
		second := first.StartSuccessor()
		restore(t, second, &weirv1.RestoreRequest{})
		verifyBackup(t, second)
		_, err := tryRestore(t, second.StartSuccessor(), &weirv1.RestoreRequest{ToTimeUnixNanos: toTime})
		require.ErrorContains(t, err, "it had no log at that time")

		require.NoError(t, tryDelete(t, second, &weirv1.DeleteLogRequest{Name: "log"}))
		time.Sleep(maxLoss)
		_, err = tryRestore(t, second, &weirv1.RestoreRequest{Log: "log"})
		require.ErrorContains(t, err, "it has deleted that log")
	})
}
