package backup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// collectAfter makes the objects older by age, and restarts the cluster, whose catalog's leader then makes a pass.
func collectAfter(c *virtual.Cluster, age time.Duration) {
	c.ObjectStore.AgeObjects(age)
	for _, node := range c.Nodes {
		node.Stop()
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	time.Sleep(30 * time.Second)
}

func formatSegmentDirectory(t *testing.T, c *virtual.Cluster, log string) string {
	return fmt.Sprintf("/segments/%016x/", describeLog(t, c, log).Id)
}

func countBytes(objects map[string][]byte) (sizeBytes int) {
	for _, content := range objects {
		sizeBytes += len(content)
	}
	return sizeBytes
}

func TestTailObjectIsDeletedOnlyOnceSegmentObjectsCoverAllItsLogs(t *testing.T) {
	options := virtual.Options{NodeCount: 1, Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "old", "recent")
		setClockOffset := func(offset time.Duration) {
			faults := &weirv1.Faults{ClockOffsetNanos: new(offset.Nanoseconds())}
			_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: "n1", Faults: faults})
			require.NoError(t, err)
		}
		// The entry of an upload has the leader's clock, from which the next leader takes the age of the tail.
		setClockOffset(-bucket.SegmentAge)
		appendValues(t, c, "old", 0, 10, 100)
		verifyBackup(t, c)
		covered := selectObjects(c, "/tails/")
		setClockOffset(0)
		appendValues(t, c, "old", 10, 20, 100)
		appendValues(t, c, "recent", 0, 10, 100)
		verifyBackup(t, c)
		tails := selectObjects(c, "/tails/")
		collectAfter(c, 0)
		require.Len(t, selectObjects(c, "/segments/"), 1)
		require.Equal(t, tails, selectObjects(c, "/tails/"), "a restore to a time uses recent tail objects")
		appendValues(t, c, "old", 20, 30, 100)
		verifyBackup(t, c)
		tails = selectObjects(c, "/tails/")

		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			if strings.Contains(request.URL.Query().Get("prefix"), "/segments/") {
				storetest.Reject(http.StatusServiceUnavailable, "SlowDown")(writer, request, upstream)
			} else {
				storetest.Forward(writer, request, upstream)
			}
		})
		collectAfter(c, 2*bucket.SegmentAge)
		require.Equal(t, tails, selectObjects(c, "/tails/"), "an error permits no deletion")
		c.ObjectStore.SetFault(storetest.Forward)
		collectAfter(c, 2*config.DefaultRestoreWindow)
		for key := range covered {
			delete(tails, key)
		}
		require.NotEmpty(t, tails)
		require.Equal(t, tails, selectObjects(c, "/tails/"))
		verifyBackup(t, c)
	})
}

func TestDeletedAndExpiredRecordsStayForTheRestoreWindow(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		for _, log := range []string{"deleted", "trimmed"} {
			createLog(t, c, log, &weirv1.LogSettings{RetentionBytes: 200_000})
		}
		// The logs are older than the window, and their records are not.
		verifyBackup(t, c)
		c.ObjectStore.AgeObjects(2 * config.DefaultRestoreWindow)
		for _, log := range []string{"deleted", "trimmed"} {
			appendValues(t, c, log, 0, 60, 2000)
		}
		time.Sleep(maxLoss)
		appendValues(t, c, "deleted", 60, 61, 2000)
		toTime := time.Now()
		time.Sleep(time.Millisecond)
		for round := range 5 {
			appendValues(t, c, "trimmed", 100+round*60, 160+round*60, 2000)
			time.Sleep(maxLoss)
		}
		deletedDirectory, trimmedDirectory := formatSegmentDirectory(t, c, "deleted"), formatSegmentDirectory(t, c, "trimmed")
		_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "deleted"})
		require.NoError(t, err)
		// The last trim waits for a key file and its object. A leader that stops before it has recorded the tail object of that
		// trim leaves its successor to upload another, which stays for bucket.SegmentAge.
		time.Sleep(4 * maxLoss)
		segments, trimmedBytes := selectObjects(c, "/segments/"), countBytes(selectObjects(c, trimmedDirectory))
		require.NotEmpty(t, selectObjects(c, deletedDirectory))

		collectAfter(c, config.DefaultRestoreWindow-time.Hour)
		require.Equal(t, segments, selectObjects(c, "/segments/"))
		successor := c.StartSuccessor()
		restore(t, successor, &weirv1.RestoreRequest{ToTimeUnixNanos: toTime.UnixNano()})
		require.Len(t, readValues(t, successor, "deleted"), 61)
		require.Len(t, readValues(t, successor, "trimmed"), 60)
		successor.Destroy()

		collectAfter(c, time.Hour)
		require.Empty(t, selectObjects(c, deletedDirectory))
		require.Less(t, countBytes(selectObjects(c, trimmedDirectory)), trimmedBytes*2/3)
		require.LessOrEqual(t, len(selectObjects(c, getClusterID(t, c)+"/tails/")), 1)
		verifyBackup(t, c)
	})
}
