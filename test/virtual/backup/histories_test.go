package backup

import (
	"context"
	"net/http"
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

func rejectWrites(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	if request.Method == http.MethodPut {
		storetest.Reject(http.StatusServiceUnavailable, "SlowDown")(writer, request, upstream)
	} else {
		storetest.Forward(writer, request, upstream)
	}
}

// copyDisks returns a copy of the stopped cluster, and starts it again.
func copyDisks(t *testing.T, c *virtual.Cluster) (copies []*disk.Disk) {
	for _, node := range c.Nodes {
		node.Stop()
	}
	for _, node := range c.Nodes {
		copies = append(copies, disk.New())
		require.NoError(t, copies[len(copies)-1].RestoreFiles(node.Disk, false))
		node.Start()
	}
	time.Sleep(maxLoss)
	return copies
}

// rollBack restores copies, and makes the forced recoveries that they need.
func rollBack(t *testing.T, c *virtual.Cluster, copies []*disk.Disk, log string) {
	c.Destroy()
	for index, node := range c.Nodes {
		node.Disk = disk.New()
		require.NoError(t, node.Disk.RestoreFiles(copies[index], false))
		node.Start()
	}
	for _, name := range []string{"_catalog", log} {
		time.Sleep(maxLoss)
		c.WaitUntil("the log is recovered", func(ctx context.Context) (err error) {
			for _, isConfirmed := range []bool{false, true} {
				_, err = c.Admin().RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: name, Confirm: isConfirmed})
			}
			return err
		})
	}
	time.Sleep(3 * maxLoss)
}

// A copy that lacks two forced recoveries continues in a lower generation than the history that it replaces.
func TestBackupFollowsARollbackToAnEarlierGeneration(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		// Each history gets a segment object from its first 100 KB on.
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 200_000})
		appendValues(t, c, "log", 0, 60, 2000)
		verifyBackup(t, c)
		oldest := copyDisks(t, c)
		for round := range 2 {
			rollBack(t, c, copyDisks(t, c), "log")
			appendValues(t, c, "log", 100+round, 101+round, 2000)
			verifyBackup(t, c)
		}
		replaced, replacedTime := readValues(t, c, "log"), time.Now()
		page, err := c.Client.Read(t.Context(), "log", client.AtOffset(0), 1000)
		require.NoError(t, err)

		c.ObjectStore.SetFault(rejectWrites)
		rollBack(t, c, oldest, "log")
		response, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.NoError(t, err)
		require.NotZero(t, response.FailureCount, "the backup has only replaced histories")
		c.ObjectStore.SetFault(storetest.Forward)
		_, err = appendKeyed(t.Context(), c, "log", "running client")
		require.NoError(t, err)
		for _, position := range []client.Position{client.AtOffset(page.NextOffset), client.AtOffsetInGeneration(page.NextOffset, page.RecoveryGeneration)} {
			_, err = c.Client.Read(t.Context(), "log", position, 1)
			require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
		}
		appendValues(t, c, "log", 200, 205, 2000)
		verifyBackup(t, c)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "latest"})
		require.Equal(t, readValues(t, c, "log"), readValues(t, c, "latest"))
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "replaced", ToTimeUnixNanos: replacedTime.UnixNano()})
		require.Equal(t, replaced, readValues(t, c, "replaced"))

		collectAfter(c, 2*config.DefaultRestoreWindow)
		releaseFormerHistory(t, c)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "collected"})
		require.Equal(t, readValues(t, c, "log"), readValues(t, c, "collected"))

		for round := range 5 {
			appendValues(t, c, "log", 300+round*60, 360+round*60, 2000)
			time.Sleep(maxLoss)
		}
		directory := formatSegmentDirectory(t, c, "log")
		objectCount := len(selectObjects(c, directory))
		collectAfter(c, 2*config.DefaultRestoreWindow)
		require.Less(t, len(selectObjects(c, directory)), objectCount, "the records of the present history expire")
		verifyBackup(t, c)
	})
}

// No catalog object lies between the deletion and the requested time.
func TestRestoreToATimeSelectsTheLogThatThenHadTheName(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 5, 100)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		first, firstTime := readValues(t, c, "log"), time.Now()
		time.Sleep(time.Millisecond)
		_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log", SkipUpload: true})
		require.NoError(t, err)
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 10, 13, 100)
		second, secondTime := readValues(t, c, "log"), time.Now()
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)

		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "first", ToTimeUnixNanos: firstTime.UnixNano()})
		require.Equal(t, first, readValues(t, c, "first"))
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "second", ToTimeUnixNanos: secondTime.UnixNano()})
		require.Equal(t, second, readValues(t, c, "second"))

		// The next catalog object has a copy, whose records precede the requested time although the copy does not.
		time.Sleep(maxLoss)
		toTime := time.Now()
		time.Sleep(maxLoss)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "later"})
		verifyBackup(t, c)
		require.EqualValues(t, 3, restore(t, c.StartSuccessor(), &weirv1.RestoreRequest{ToTimeUnixNanos: toTime.UnixNano()}).LogCount)
	})
}
