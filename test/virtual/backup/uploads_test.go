package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

func injectRandomFaults(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	faults := []storetest.Fault{
		storetest.Reject(http.StatusConflict, "ConditionalRequestConflict"), storetest.Reject(http.StatusServiceUnavailable, "SlowDown"),
		storetest.RejectAfterEffect(http.StatusInternalServerError, "InternalError"), storetest.LoseResponse, storetest.LoseRequest,
		storetest.CorruptRequest, storetest.Hang, storetest.Forward, storetest.Forward,
	}
	faults[rand.IntN(len(faults))](writer, request, upstream)
}

func TestFailingStoreCostsNoAppendAndNoRecord(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "short", &weirv1.LogSettings{RetentionBytes: 10_000})
		c.CreateLogs(3, "long")
		verifyBackup(t, c)
		c.ObjectStore.SetFault(storetest.Hang)
		startTime := time.Now()
		stop := startWriters(t, c, "short", "long")
		time.Sleep(30 * time.Second)
		c.FindLeader("long").Terminate()
		for _, node := range c.Nodes {
			node.Start()
		}
		time.Sleep(time.Minute)
		status := getStatus(t, c)
		require.InDelta(t, time.Since(startTime).Seconds(), status.OldestPendingSeconds, 1)
		require.EqualValues(t, 2, status.PendingLogCount)
		require.True(t, slices.ContainsFunc(status.Nodes, func(node *weirv1.NodeBackupStatus) bool { return node.Error != "" }))
		require.Zero(t, describeLog(t, c, "short").FirstOffset, "retention has outrun the backup")

		c.ObjectStore.SetFault(injectRandomFaults)
		time.Sleep(time.Minute)
		acknowledgements, failedCount := stop()
		require.Zero(t, failedCount)
		c.ObjectStore.SetFault(storetest.Forward)
		verifyBackup(t, c)
		waitForTrim(t, c, "short")
		require.Zero(t, getStatus(t, c).PendingLogCount)

		restore(t, c, &weirv1.RestoreRequest{Log: "long", NewName: "long-copy"})
		// Retention has long removed these records from the log.
		restore(t, c, &weirv1.RestoreRequest{Log: "short", NewName: "short-copy", ToTimeUnixNanos: startTime.Add(time.Second).UnixNano()})
		values := map[string]map[uint64]string{"long": readValues(t, c, "long-copy"), "short": readValues(t, c, "short-copy")}
		for _, a := range acknowledgements {
			if a.log == "long" || a.time.Sub(startTime) < time.Second {
				require.Equal(t, a.value, values[a.log][a.offset])
			}
		}
	})
}

func TestIdleLogsCostNoUploadAndNoEntry(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log", "empty")
		appendValues(t, c, "log", 0, 10, 10)
		verifyBackup(t, c)
		time.Sleep(maxLoss)
		objects, before := c.ObjectStore.CopyObjects(), describeLog(t, c, "log")
		require.EqualValues(t, 10, before.UploadedOffset)
		time.Sleep(30 * time.Second)
		require.Equal(t, before.Replicas[0].CommitIndex, describeLog(t, c, "log").Replicas[0].CommitIndex)
		_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: "log", ToNode: c.FindReplicas("log")[1].Name})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		require.Equal(t, objects, c.ObjectStore.CopyObjects())
	})
}

func TestNodeWithWrongSettingsWritesNothing(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		verifyBackup(t, c)
		node := c.Nodes[2]
		other := storetest.OpenDirectory(t, vfs.OS, t.TempDir(), objectstore.Create)
		_, err := objectstore.CreateIdentity(t.Context(), other)
		require.NoError(t, err)
		c.ObjectStore.SetObject("weir/other/objects/identity", storetest.ReadObject(t, other, objectstore.IdentityName))
		correct := node.Settings.ObjectStore
		for expectedError, change := range map[string]func(*config.ObjectStore){
			"has no identity":             func(s *config.ObjectStore) { s.URL += "/empty" },
			"has the identity":            func(s *config.ObjectStore) { s.URL += "/other" },
			"object store does not exist": func(s *config.ObjectStore) { s.URL = "s3://other-bucket" },
			"encrypted with another key":  func(s *config.ObjectStore) { s.KeyFile = virtual.WriteKeyFile(t, "b") },
			"no key is configured":        func(s *config.ObjectStore) { s.KeyFile = "" },
			"without --object-store":      func(s *config.ObjectStore) { s.URL = "" },
			"with --object-store=none":    func(s *config.ObjectStore) { s.URL = config.NoObjectStore },
		} {
			node.Terminate()
			time.Sleep(maxLoss)
			objects := c.ObjectStore.CopyObjects()
			node.Settings.ObjectStore = correct
			change(&node.Settings.ObjectStore)
			node.Start()
			time.Sleep(maxLoss)
			require.Contains(t, getStatus(t, c).Nodes[2].Error, expectedError)
			require.Equal(t, objects, c.ObjectStore.CopyObjects())
		}
		for _, node := range c.Nodes {
			node.Kill()
			node.Settings.ObjectStore.URL = config.NoObjectStore
			node.Start()
		}
		time.Sleep(maxLoss)
		require.False(t, getStatus(t, c).Enabled)
	})
}

func TestRotatedKeyNeedsBothKeysForARestore(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		restartWithKeys := func(c *virtual.Cluster, digits ...string) {
			for _, node := range c.Nodes {
				node.Terminate()
				node.Settings.ObjectStore.KeyFile = virtual.WriteKeyFile(t, digits...)
				node.Start()
				c.WaitUntilHealthy()
			}
		}
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 10, 10)
		verifyBackup(t, c)
		restartWithKeys(c, "b", "a")
		appendValues(t, c, "log", 10, 20, 10)
		verifyBackup(t, c)
		successor := c.StartSuccessor()
		_, err := tryRestore(t, successor, &weirv1.RestoreRequest{})
		require.ErrorContains(t, err, "encrypted with another key")
		restartWithKeys(successor, "a", "b")
		restore(t, successor, &weirv1.RestoreRequest{})
		require.Len(t, readValues(t, successor, "log"), 20)
	})
}

func TestVerificationFindsEachDamagedOrMissingObject(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		for round := range 3 {
			appendValues(t, c, "log", round*10, round*10+10, 2000)
			verifyBackup(t, c)
		}
		// The first failure would have the records uploaded again.
		c.ObjectStore.SetFault(rejectWrites)
		for key, content := range selectObjects(c, "/tails/") {
			damaged := slices.Clone(content)
			damaged[100] ^= 1
			for _, replacement := range [][]byte{damaged, content[:len(content)/2], nil} {
				c.ObjectStore.SetObject(key, replacement)
				response, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
				require.NoError(t, err)
				require.NotZero(t, response.FailureCount, key)
			}
			c.ObjectStore.SetObject(key, content)
		}

		// A restore stops before a gap, and says so.
		c.ObjectStore.SetObject(slices.Sorted(maps.Keys(selectObjects(c, "/tails/")))[1], nil)
		response := restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		require.Contains(t, fmt.Sprint(response.Warnings), "gap")
		require.Len(t, readValues(t, c, "copy"), 10)
	})
}

func TestBackupFollowsAForcedRecovery(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster) {
		// This retention removes nothing, but each history gets a segment object from its first 25 KB on.
		createLog(t, c, "log", &weirv1.LogSettings{RetentionBytes: 50_000})
		appendValues(t, c, "log", 0, 10, 2000)
		c.VerifyReplicas()
		replicas := c.FindReplicas("log")
		replicas[2].Stop()
		appendValues(t, c, "log", 10, 12, 1000)
		verifyBackup(t, c)
		formerTime := time.Now()
		replicas[0].LosePower()
		replicas[1].LosePower()
		replicas[2].Start()
		c.WaitUntil("the log is recovered", func(ctx context.Context) (err error) {
			for _, isConfirmed := range []bool{false, true} {
				_, err = c.Admin().RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: "log", Confirm: isConfirmed})
			}
			return err
		})
		appendValues(t, c, "log", 50, 55, 2000)
		verifyBackup(t, c)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		require.Len(t, readValues(t, c, "copy"), 15)
		require.Equal(t, readValues(t, c, "log"), readValues(t, c, "copy"))

		for _, node := range replicas {
			node.Start()
		}
		tails := selectObjects(c, "/tails/")
		collectAfter(c, config.DefaultRestoreWindow/2)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "former", ToTimeUnixNanos: formerTime.UnixNano()})
		require.Len(t, readValues(t, c, "former"), 12)
		collectAfter(c, config.DefaultRestoreWindow)
		for key := range tails {
			require.NotContains(t, c.ObjectStore.CopyObjects(), key)
		}
	})
}
