package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreToATimeAfterTheLastUploadWarns(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		appendValues(t, c, "log", 10, 20, 100)
		time.Sleep(time.Minute)
		plan, err := c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{
			ObjectStore: virtual.ObjectStoreURL, Log: "log", NewName: "copy", ToTimeUnixNanos: time.Now().Add(-maxLoss).UnixNano(),
		})
		require.NoError(t, err)
		require.EqualValues(t, 10, plan.Logs[0].NextOffset)
		knownbug.ExpectFailure(t, "to-time-end", func(check require.TestingT) { require.NotEmpty(check, plan.Warnings) })
	})
}

func TestRestoreToAnOldTimeHasTheCursorsOfThatTime(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", 7))
		time.Sleep(2 * maxLoss)
		toTime := time.Now()
		appendValues(t, c, "log", 10, 20, 100)
		time.Sleep(maxLoss)
		collectAfter(c, 0) // The restarted leader replaces its tail objects by a segment object.
		time.Sleep(time.Minute)
		collectAfter(c, 2*bucket.SegmentAge)
		require.Empty(t, selectObjects(c, "/tails/"))
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy", ToTimeUnixNanos: toTime.UnixNano()})
		require.Len(t, readValues(t, c, "copy"), 10)
		cursors, err := c.Client.ListCursors(t.Context(), "copy")
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "to-time-cursors", func(check require.TestingT) { require.Len(check, cursors, 1) })
	})
}

func TestRestoreFailsForALogWithAGap(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		for round := range 3 {
			appendValues(t, c, "log", round*10, round*10+10, 100)
			time.Sleep(maxLoss)
		}
		c.Destroy()
		c.ObjectStore.SetObject(listObjectNames(c, "/tails/")[0], nil)
		response, err := tryRestore(t, c.StartSuccessor(), &weirv1.RestoreRequest{})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "partial-restore", func(check require.TestingT) { require.NotZero(check, response.FailureCount) })
	})
}

func TestRetentionKeepsRecordsWhoseLossIsUnnoticed(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 100, 2000)
		verifyBackup(t, c)
		collectAfter(c, 0) // The restarted node checks its store each minute, and replaces its tail objects by a segment object.
		time.Sleep(time.Minute)
		deleteObjects(c, "/")
		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionBytes: new(uint64(100_000)), Confirm: true})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		firstOffset := describeLog(t, c, "log").FirstOffset
		knownbug.ExpectFailure(t, "confirm-9", func(check require.TestingT) { require.Zero(check, firstOffset) })
	})
}
