package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// moveLogObjects copies all objects to another prefix, deletes the tail and segment objects of the original, and returns the copy's URL.
func moveLogObjects(c *virtual.Cluster) (url string) {
	for key, content := range c.ObjectStore.CopyObjects() {
		c.ObjectStore.SetObject(strings.Replace(key, "weir/", "weir-copy/", 1), content)
		if strings.Contains(key, "/tails/") || strings.Contains(key, "/segments/") {
			c.ObjectStore.SetObject(key, nil)
		}
	}
	return virtual.ObjectStoreURL + "-copy"
}

func TestRestoreReadsACopyOfTheClustersOwnBackup(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		_, err := c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{ObjectStore: moveLogObjects(c), Log: "log", NewName: "copy", Confirm: true})
		require.NoError(t, err)
		require.Equal(t, readValues(t, c, "log"), readValues(t, c, "copy"))
	})
}

func TestCopyOfABackupHasTheOriginOfAnUndeletedLog(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		appendValues(t, c, "log", 0, 10, 100)
		require.NoError(t, tryDelete(t, c, &weirv1.DeleteLogRequest{Name: "log"}))
		c.ObjectStore.SetFault(failUploads("/segments/"))
		undeleteWhole(t, c, &weirv1.UndeleteLogRequest{Name: "log"})
		appendValues(t, c, "log", 10, 20, 100)
		time.Sleep(maxLoss)
		expected := readValues(t, c, "log")
		c.Destroy()
		c.ObjectStore.SetFault(storetest.Forward)
		url, successor := moveLogObjects(c), c.StartSuccessor()
		response, err := successor.Admin().Restore(t.Context(), &weirv1.RestoreRequest{ObjectStore: url, Confirm: true})
		require.NoError(t, err)
		require.Empty(t, response.Warnings)
		require.Equal(t, expected, readValues(t, successor, "log"))
	})
}
