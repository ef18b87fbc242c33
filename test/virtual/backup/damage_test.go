package backup

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreToATimeReportsAMissingObject(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		beforeCreation := time.Now()
		time.Sleep(time.Millisecond)
		c.CreateLogs(1, "log")
		var times []time.Time
		for round := range 3 {
			appendValues(t, c, "log", round*10, round*10+10, 100)
			times = append(times, time.Now())
			time.Sleep(maxLoss)
		}
		tails := selectObjects(c, "/tails/")
		keys := slices.Sorted(maps.Keys(tails))
		require.Len(t, keys, 3)
		planRestore := func(toTime time.Time) (*weirv1.RestoreResponse, error) {
			return c.Admin().Restore(t.Context(), &weirv1.RestoreRequest{
				ObjectStore: virtual.ObjectStoreURL, Log: "log", NewName: "copy", ToTimeUnixNanos: toTime.UnixNano(),
			})
		}
		for index, key := range keys[:2] {
			response, err := planRestore(times[index])
			require.NoError(t, err)
			require.Empty(t, response.Warnings)
			require.EqualValues(t, index*10+10, response.Logs[0].NextOffset)

			c.ObjectStore.SetObject(key, nil)
			response, err = planRestore(times[index])
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(response), "gap", "index=%d", index)
			c.ObjectStore.SetObject(key, tails[key])
		}
		_, err := planRestore(beforeCreation)
		require.ErrorContains(t, err, "not found")
	})
}

func TestRestoreNeedsNoIntactMarker(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		clusterID := getClusterID(t, c)
		markers := selectObjects(c, "/clusters/")
		require.Len(t, markers, 1)
		for key, content := range markers {
			for name, replacement := range map[string][]byte{"truncated": content[:len(content)/2], "missing": nil} {
				c.ObjectStore.SetObject(key, replacement)
				response := restore(t, c, &weirv1.RestoreRequest{ClusterId: clusterID, Log: "log", NewName: name})
				require.Contains(t, fmt.Sprint(response.Warnings), "clusters/")
				require.Equal(t, readValues(t, c, "log"), readValues(t, c, name))
			}
		}
	})
}

func TestLostObjectIsUploadedAgain(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		for key := range selectObjects(c, "/tails/") {
			c.ObjectStore.SetObject(key, nil)
		}
		appendValues(t, c, "log", 10, 20, 100)
		time.Sleep(time.Minute)
		require.Zero(t, getStatus(t, c).PendingLogCount)
		response, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.NoError(t, err)
		require.Empty(t, response.Failures)
	})
}

func TestDamagedRecordsFailOnlyTheirOwnReadsAfterARestore(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		// The damage is in another block of the second object than its directory.
		for round, sizeBytes := range []int{100, 45_000, 100} {
			appendValues(t, c, "log", round*10, round*10+10, sizeBytes)
			verifyBackup(t, c)
		}
		tails := selectObjects(c, "/tails/")
		key := slices.Sorted(maps.Keys(tails))[1]
		damaged := slices.Clone(tails[key])
		damaged[100] ^= 1
		c.ObjectStore.SetObject(key, damaged)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		for _, number := range []int{0, 20} {
			page, err := c.Client.Read(t.Context(), "copy", client.AtOffset(uint64(number)), 10)
			require.NoError(t, err)
			require.Len(t, page.Records, 10)
		}
		_, err := c.Client.Read(t.Context(), "copy", client.AtOffset(10), 10)
		require.ErrorContains(t, err, path.Base(key))
		time.Sleep(maxLoss)
		require.Contains(t, getStatus(t, c).Nodes[0].Error, path.Base(key))
		knownbug.ExpectFailure(t, "damaged-origin", func(check require.TestingT) {
			require.Zero(check, getStatus(t, c).Nodes[0].DependentLogCount, "the copy passes the damage")
		})
		requireKeyedAppendRefused(t, c, "copy", createValue("log", 10, 45_000))

		// Without the object, the log ends before it.
		_, err = c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "copy", SkipUpload: true})
		require.NoError(t, err)
		c.ObjectStore.SetObject(key, nil)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		require.Len(t, readValues(t, c, "copy"), 10)
	})
}
