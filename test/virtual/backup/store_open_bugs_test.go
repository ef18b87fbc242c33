package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestDeletionOfALogFreesAFullStore(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		createSoleReplica(t, c, &weirv1.LogSettings{RetentionBytes: 200_000})
		appendValues(t, c, "log", 0, 60, 2000)
		verifyBackup(t, c)
		time.Sleep(maxLoss)
		directory := formatSegmentDirectory(t, c, "log")
		require.NotEmpty(t, selectObjects(c, directory))
		c.ObjectStore.SetFault(rejectWrites)
		_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log", SkipUpload: true})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		collectAfter(c, 2*config.DefaultRestoreWindow)
		objectCount := len(selectObjects(c, directory))
		knownbug.ExpectFailure(t, "bucket-9", func(t require.TestingT) { require.Zero(t, objectCount) })
	})
}

// The cluster is lost after the first checkpoint of its backup, and before the key object.
func TestRestoreAtTheStartOfABackupTakesKeyedAppends(t *testing.T) {
	withoutStore := func(settings *config.Node) { settings.ObjectStore.URL = "" }
	runWithBackup(t, virtual.Options{NodeCount: 1, Configure: withoutStore}, func(t *testing.T, c *virtual.Cluster) {
		createSoleReplica(t, c, &weirv1.LogSettings{RetentionMs: 3000})
		appendValues(t, c, "log", 0, 1, 100)
		time.Sleep(30 * time.Second)
		require.Positive(t, describeLog(t, c, "log").FirstOffset)
		injectFault(c, "/keys/", rejectWrites)
		restartWithStore(c.Nodes[0], virtual.ObjectStoreURL)
		c.WaitUntil("the store has a checkpoint", func(context.Context) error {
			if len(selectObjects(c, "/tails/"))+len(selectObjects(c, "/segments/")) == 0 {
				return errors.New("no tail or segment object")
			}
			return nil
		})
		time.Sleep(time.Second)
		c.Destroy()
		c.ObjectStore.SetFault(storetest.Forward)
		successor := c.StartSuccessor()
		require.Contains(t, fmt.Sprint(restore(t, successor, &weirv1.RestoreRequest{}).Warnings), "may lose idempotency keys")
		_, err := appendKeyed(t.Context(), successor, "log", "new key")
		knownbug.ExpectFailure(t, "restore-key-gap", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestRecordsThatARollbackHasDiscardedLeaveTheStore(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 200_000})
		appendValues(t, c, "log", 0, 60, 2000)
		verifyBackup(t, c)
		directory, oldest := formatSegmentDirectory(t, c, "log"), copyDisks(t, c)
		for range 2 {
			rollBack(t, c, copyDisks(t, c), "log")
		}
		appendValues(t, c, "log", 100, 160, 2000)
		time.Sleep(maxLoss)
		formerObjects := selectObjects(c, directory)
		require.NotEmpty(t, formerObjects)

		rollBack(t, c, oldest, "log")
		for round := range 4 {
			appendValues(t, c, "log", 200+round*60, 260+round*60, 2000)
			time.Sleep(maxLoss)
		}
		objectCount := len(selectObjects(c, directory))
		collectAfter(c, 2*config.DefaultRestoreWindow)
		releaseFormerHistory(t, c)
		collectAfter(c, 2*config.DefaultRestoreWindow)
		var remainingKeys []string
		for key := range selectObjects(c, directory) {
			if formerObjects[key] != nil {
				remainingKeys = append(remainingKeys, key)
			}
		}
		require.Less(t, len(selectObjects(c, directory)), objectCount, "the records of the present history expire")
		knownbug.ExpectFailure(t, "undeleted-history", func(t require.TestingT) { require.Empty(t, remainingKeys) })
	})
}

func createSoleReplica(t *testing.T, c *virtual.Cluster, settings *weirv1.LogSettings) {
	_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"log"}, ReplicaCount: 1, Settings: settings})
	require.NoError(t, err)
}
