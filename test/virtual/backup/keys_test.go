package backup

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	keyedLog        = "payments"
	keyedValueCount = 40
	keyedValueBytes = 10_000
)

// storeTrimmedKeys returns once the backup has keyedLog, and retention has removed the records of its first keys.
func storeTrimmedKeys(t *testing.T, c *virtual.Cluster) {
	createLog(t, c, keyedLog, &weirv1.LogSettings{RetentionBytes: 10 * keyedValueBytes})
	appendValues(t, c, keyedLog, 0, keyedValueCount, keyedValueBytes)
	waitForTrim(t, c, keyedLog)
	time.Sleep(2 * maxLoss)
}

// requireDuplicates repeats the appends of keyedLog with the numbers below end in log.
func requireDuplicates(t *testing.T, c *virtual.Cluster, log string, end int) {
	for number := range end {
		result, err := appendKeyed(t.Context(), c, log, createValue(keyedLog, number, keyedValueBytes))
		require.NoError(t, err)
		require.True(t, result.Duplicate, "number=%d", number)
		require.EqualValues(t, number, result.Offset)
	}
}

func TestRestoreKeepsTheLiveKeyOfARemovedRecord(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, first *virtual.Cluster) {
		storeTrimmedKeys(t, first)
		// These keys are only in tail objects.
		appendValues(t, first, keyedLog, keyedValueCount, keyedValueCount+2, keyedValueBytes)
		time.Sleep(maxLoss)
		first.Destroy()

		second := first.StartSuccessor()
		require.Empty(t, restore(t, second, &weirv1.RestoreRequest{}).Warnings)
		require.Positive(t, describeLog(t, second, keyedLog).FirstOffset)
		requireDuplicates(t, second, keyedLog, keyedValueCount+2)
		second.VerifyReplicas()
		time.Sleep(time.Minute)
		secondID := getClusterID(t, second)
		second.Destroy()

		third := first.StartSuccessor()
		require.Empty(t, restore(t, third, &weirv1.RestoreRequest{ClusterId: secondID}).Warnings)
		requireDuplicates(t, third, keyedLog, keyedValueCount+2)
	})
}

func TestRestoreToATimeHasExactlyTheEarlierKeys(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		appendValues(t, c, keyedLog, keyedValueCount, keyedValueCount+2, keyedValueBytes)
		toTime := time.Now()
		time.Sleep(time.Millisecond)
		appendValues(t, c, keyedLog, keyedValueCount+2, 2*keyedValueCount, keyedValueBytes)
		time.Sleep(2 * maxLoss)
		require.Empty(t, restore(t, c, &weirv1.RestoreRequest{Log: keyedLog, NewName: "copy", ToTimeUnixNanos: toTime.UnixNano()}).Warnings)
		requireDuplicates(t, c, "copy", keyedValueCount+2)
		result, err := appendKeyed(t.Context(), c, "copy", createValue(keyedLog, keyedValueCount+2, keyedValueBytes))
		require.NoError(t, err)
		require.False(t, result.Duplicate)
	})
}

func TestRestoreWarnsOfTheKeysOfALostKeyObject(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		for name, content := range selectObjects(c, "/keys/") {
			c.ObjectStore.SetObject(name, content[:len(content)-1])
		}
		verification, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.NoError(t, err)
		require.Len(t, verification.Failures, 1)
		for name := range selectObjects(c, "/keys/") {
			c.ObjectStore.SetObject(name, nil)
		}
		verification, err = c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.NoError(t, err)
		require.Len(t, verification.Failures, 1)
		warnings := restore(t, c, &weirv1.RestoreRequest{Log: keyedLog, NewName: "copy"}).Warnings
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0], `"copy", may lose idempotency keys`)
		requireKeyedAppendRefused(t, c, "copy", createValue(keyedLog, 0, keyedValueBytes))
		forgetKeys(t, c, "copy")
		requireNewKeyStoredOnce(t, c, "copy")
	})
}

func TestRetentionWaitsForKeyObjects(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			if strings.Contains(request.URL.Path, "/keys/") {
				rejectWrites(writer, request, upstream)
			} else {
				storetest.Forward(writer, request, upstream)
			}
		})
		createLog(t, c, keyedLog, &weirv1.LogSettings{RetentionBytes: 10 * keyedValueBytes})
		appendValues(t, c, keyedLog, 0, keyedValueCount, keyedValueBytes)
		time.Sleep(time.Minute)
		require.Zero(t, describeLog(t, c, keyedLog).FirstOffset)
		require.Empty(t, restore(t, c, &weirv1.RestoreRequest{Log: keyedLog, NewName: "copy"}).Warnings)
		requireDuplicates(t, c, "copy", keyedValueCount)
		c.ObjectStore.SetFault(storetest.Forward)
		waitForTrim(t, c, keyedLog)
	})
}

func TestKeyObjectsReplaceTheKeyFilesOfAllReplicas(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		for _, node := range c.Nodes {
			node.Stop()
			for _, path := range node.Disk.ListFiles("/") {
				if strings.HasSuffix(path, ".keyindex") {
					require.NoError(t, node.Disk.RemoveFile(path))
				}
			}
		}
		for _, node := range c.Nodes {
			node.Start()
		}
		c.WaitUntil("a keyed append is answered", func(ctx context.Context) error {
			_, err := appendKeyed(ctx, c, keyedLog, "new")
			return err
		})
		requireDuplicates(t, c, keyedLog, keyedValueCount)
	})
}

func TestKeyObjectsStayUntilNoRestorableStateHasTheirKeys(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		objects := selectObjects(c, "/keys/")
		require.NotEmpty(t, objects)
		collectAfter(c, 2*config.DefaultRestoreWindow)
		require.Equal(t, objects, selectObjects(c, "/keys/"), "the keys are live")

		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: keyedLog, IdempotencyWindowMs: new(uint64(20_000)), Confirm: true})
		require.NoError(t, err)
		appendValues(t, c, keyedLog, keyedValueCount, 2*keyedValueCount, keyedValueBytes)
		time.Sleep(maxLoss)
		collectAfter(c, config.DefaultRestoreWindow-time.Hour)
		require.Subset(t, selectObjects(c, "/keys/"), objects, "a restore to a time needs them")
		collectAfter(c, time.Hour)
		for name := range objects {
			require.Empty(t, selectObjects(c, name))
		}
		require.NotEmpty(t, selectObjects(c, "/keys/"))

		_, err = c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: keyedLog})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		collectAfter(c, 2*config.DefaultRestoreWindow)
		require.Empty(t, selectObjects(c, "/keys/"))
	})
}

func TestUndeleteKeepsTheLiveKeyOfARemovedRecord(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		// Each later deletion follows at once, so the undeleted log has had no time to upload its keys by itself.
		for end := keyedValueCount + 1; end <= keyedValueCount+3; end++ {
			appendValues(t, c, keyedLog, end-1, end, keyedValueBytes)
			require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: keyedLog}))
			require.Positive(t, undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: keyedLog}).Log.FirstOffset)
			requireDuplicates(t, c, keyedLog, end)
		}
	})
}
