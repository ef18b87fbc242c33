package backup

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// storeCheckTime is longer than the interval at which a node checks the identity of its store.
const storeCheckTime = 70 * time.Second

func TestBackupResumesInAStoreThatHasLostObjects(t *testing.T) {
	for name, lost := range map[string]string{"Identity": "/identity", "Marker": "/clusters/", "Everything": "/"} {
		t.Run(name, func(t *testing.T) {
			runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, "idle")
				createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 100_000})
				appendValues(t, c, "idle", 0, 10, 100)
				appendValues(t, c, "log", 0, 100, 2000)
				verifyBackup(t, c)
				time.Sleep(3 * maxLoss)
				deleteObjects(c, lost)
				collectAfter(c, 0)
				objects := c.ObjectStore.CopyObjects()
				appendValues(t, c, "log", 100, 200, 2000)
				time.Sleep(maxLoss)
				require.Equal(t, objects, c.ObjectStore.CopyObjects())
				require.LessOrEqual(t, describeLog(t, c, "log").FirstOffset, uint64(100))

				response, err := c.Admin().InitBackup(t.Context(), &weirv1.InitBackupRequest{})
				require.NoError(t, err)
				require.Equal(t, name == "Everything", response.IsNew)
				c.WaitUntil("retention resumes", func(context.Context) error {
					if firstOffset := describeLog(t, c, "log").FirstOffset; firstOffset <= 100 {
						return fmt.Errorf("firstOffset=%d", firstOffset)
					}
					return nil
				})
				// A restarted leader replaces the tail objects of its former process after a minute.
				time.Sleep(time.Minute + maxLoss)
				idleValues, values := readValues(t, c, "idle"), readValues(t, c, "log")
				c.Destroy()
				successor := c.StartSuccessor()
				restored, err := tryRestore(t, successor, &weirv1.RestoreRequest{})
				require.NoError(t, err)
				require.Zero(t, restored.FailureCount, "%v", restored)
				require.Equal(t, idleValues, readValues(t, successor, "idle"))
				require.Subset(t, readValues(t, successor, "log"), values)
			})
		})
	}
}

func TestUploadAfterAnInitializationIsPendingAndSurvivesARestart(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
		logs := []string{"idle", "trimmed", "empty"}
		c.CreateLogs(3, "idle", "empty")
		createLog(t, c, "trimmed", &weirv1.LogSettings{RetentionBytes: 100_000})
		appendValues(t, c, "idle", 0, 10, 100)
		appendValues(t, c, "trimmed", 0, 100, 2000)
		verifyBackup(t, c)
		collectAfter(c, 0) // The restarted leaders replace their tail objects by segment objects.
		time.Sleep(time.Minute + 3*maxLoss)
		deleteObjects(c, "/")
		time.Sleep(storeCheckTime)
		c.ObjectStore.SetFault(failUploads("/segments/"))
		_, err := c.Admin().InitBackup(t.Context(), &weirv1.InitBackupRequest{})
		require.NoError(t, err)
		collectAfter(c, 0)
		firstOffset := describeLog(t, c, "trimmed").FirstOffset
		appendValues(t, c, "trimmed", 100, 200, 2000)
		time.Sleep(2 * maxLoss)
		require.Zero(t, describeLog(t, c, "idle").UploadedOffset)
		require.Equal(t, firstOffset, describeLog(t, c, "trimmed").FirstOffset)
		require.Greater(t, getStatus(t, c).OldestPendingSeconds, maxLoss.Seconds())
		plan, err := c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: "idle", NewName: "copy"})
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(plan.Warnings), "the store had lost its objects")

		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(4 * maxLoss)
		require.EqualValues(t, 10, describeLog(t, c, "idle").UploadedOffset)
		require.Greater(t, describeLog(t, c, "trimmed").FirstOffset, firstOffset)
		require.Zero(t, getStatus(t, c).OldestPendingSeconds)
		expected := map[string]map[uint64]string{}
		for _, log := range logs {
			expected[log] = readValues(t, c, log)
		}
		c.Destroy()
		successor := c.StartSuccessor()
		require.Empty(t, restore(t, successor, &weirv1.RestoreRequest{}).Warnings)
		for _, log := range logs {
			require.Equal(t, expected[log], readValues(t, successor, log))
		}
	})
}

func TestUploadAfterAnInitializationEndsWithoutTheEvictedRecords(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 4)
		time.Sleep(3 * maxLoss)
		deleteObjects(c, "/")
		time.Sleep(storeCheckTime)
		_, err := c.Admin().InitBackup(t.Context(), &weirv1.InitBackupRequest{})
		require.NoError(t, err)
		appendValues(t, c, "log", 0, 1, 100)
		time.Sleep(3 * maxLoss)
		description := describeLog(t, c, "log")
		require.Equal(t, description.NextOffset, description.UploadedOffset)
		require.Contains(t, getStatus(t, c).String(), "neither this node's disk nor in an intact object")
	})
}

func TestRetentionKeepsRecordsWhoseObjectsAreLost(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 100_000})
		appendValues(t, c, "log", 0, 100, 2000)
		verifyBackup(t, c)
		time.Sleep(3 * maxLoss)
		objects := c.ObjectStore.CopyObjects()
		deleteObjects(c, "/")
		time.Sleep(storeCheckTime)
		require.Contains(t, getStatus(t, c).Nodes[0].Error, "has no identity")
		firstOffset := describeLog(t, c, "log").FirstOffset
		appendValues(t, c, "log", 100, 200, 2000)
		time.Sleep(maxLoss)
		require.Equal(t, firstOffset, describeLog(t, c, "log").FirstOffset)

		c.ObjectStore.SetFault(storetest.Reject(http.StatusServiceUnavailable, "SlowDown"))
		time.Sleep(storeCheckTime)
		require.Equal(t, firstOffset, describeLog(t, c, "log").FirstOffset, "an outage must not end the wait")

		// The leaders are elected before their first check ends.
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			time.Sleep(5 * time.Second)
			storetest.Forward(writer, request, upstream)
		})
		collectAfter(c, 0)
		require.Equal(t, firstOffset, describeLog(t, c, "log").FirstOffset, "a restart must not end the wait")

		// A mount returns. The log is idle, and its uploads fail, so no entry makes its leader plan again.
		injectFault(c, "/backups/", rejectWrites)
		time.Sleep(maxLoss)
		for key, content := range objects {
			c.ObjectStore.SetObject(key, content)
		}
		time.Sleep(3 * maxLoss)
		require.Greater(t, describeLog(t, c, "log").FirstOffset, firstOffset)
	})
}

func TestInitializationRefusesAnotherStore(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		requireRefusal := func(expected string) {
			objects := c.ObjectStore.CopyObjects()
			_, err := weirv1.NewAdminServiceClient(c.Nodes[0].Connect("operator")).InitBackup(t.Context(), &weirv1.InitBackupRequest{})
			require.ErrorContains(t, err, expected)
			require.Equal(t, objects, c.ObjectStore.CopyObjects())
		}
		restartWith := func(settings config.ObjectStore) {
			c.Nodes[0].Terminate()
			c.Nodes[0].Settings.ObjectStore = settings
			c.Nodes[0].Start()
			time.Sleep(2 * maxLoss)
		}
		correct := c.Nodes[0].Settings.ObjectStore
		wrongURL, wrongKey := correct, correct
		wrongURL.URL, wrongKey.KeyFile = correct.URL+"/empty", virtual.WriteKeyFile(t, "b")
		restartWith(wrongURL)
		requireRefusal("still uses the cluster's store")
		deleteObjects(c, "/clusters/")
		restartWith(wrongKey)
		requireRefusal("encrypted with another key")

		restartWith(correct)
		deleteObjects(c, "/")
		time.Sleep(storeCheckTime)
		c.ObjectStore.SetObject("weir/objects/clusters/other", []byte("marker"))
		requireRefusal("which is not this cluster's")
	})
}

func TestFullStoreIsCollected(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		directories := map[string]string{}
		for _, log := range []string{"obsolete", "recent"} {
			c.CreateLogs(1, log)
			appendValues(t, c, log, 0, 10, 100)
			verifyBackup(t, c)
			directories[log] = formatSegmentDirectory(t, c, log)
			_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: log})
			require.NoError(t, err)
			time.Sleep(maxLoss)
			require.NotEmpty(t, selectObjects(c, directories[log]))
			if log == "obsolete" {
				c.ObjectStore.AgeObjects(config.DefaultRestoreWindow + time.Hour)
			}
		}
		c.ObjectStore.SetFault(rejectWrites)
		collectAfter(c, 0)
		require.Empty(t, selectObjects(c, directories["obsolete"]))
		require.NotEmpty(t, selectObjects(c, directories["recent"]))
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(maxLoss)
		verifyBackup(t, c)
	})
}
