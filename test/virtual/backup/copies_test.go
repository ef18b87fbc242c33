package backup

import (
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

var (
	catalogPattern = regexp.MustCompile(`backups/\w+/catalogs/\w+`)
	leasePattern   = regexp.MustCompile(`backups/\w+/leases/\w+`)
)

// releaseFormerHistory deletes the leases that the status names, as an operator does whose former nodes will not run again, and collects.
func releaseFormerHistory(t *testing.T, c *virtual.Cluster) {
	leases := leasePattern.FindAllString(getStatus(t, c).String(), -1)
	require.NotEmpty(t, leases, "the status names the last lease of each former history")
	for _, lease := range leases {
		deleteObjects(c, lease)
	}
	collectAfter(c, 0)
}

func rejectSegmentWrites(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	if strings.Contains(request.URL.Path, "/segments/") {
		rejectWrites(writer, request, upstream)
	} else {
		storetest.Forward(writer, request, upstream)
	}
}

// startCopy recovers a copy of the directories of c on another network, with the same object store. Both have evicted the log.
func startCopy(t *testing.T, c *virtual.Cluster) (copied *virtual.Cluster, expected []client.StoredRecord) {
	c.CreateLogs(3, "log")
	appendHistory(t, c, "log", 2)
	copies := copyDisks(t, c)
	appendHistory(t, c, "log", 2)
	expected = readRecords(t, c, "log")
	waitForEviction(t, c, "log", expected[150].Offset)
	copied = c.StartSuccessor()
	rollBack(t, copied, copies, "log")
	copied.Client = copied.NewClient("later")
	appendHistory(t, copied, "log", 1)
	return copied, expected
}

func TestStoppedCopyCausesNoDeletionInItsOriginal(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		copied, expected := startCopy(t, c)
		copied.Destroy()
		collectAfter(c, 2*config.DefaultRestoreWindow)
		require.Equal(t, expected, readRecords(t, c, "log"))

		var directory string
		for _, node := range getStatus(t, c).Nodes {
			if match := catalogPattern.FindString(node.CollectionError); match != "" {
				directory = match
			}
		}
		require.NotEmpty(t, directory, "the status names the catalog objects of the copy")
		deleteObjects(c, directory)
		collectAfter(c, 2*config.DefaultRestoreWindow)
		require.NotContains(t, getStatus(t, c).String(), "cannot delete")
		require.Equal(t, expected, readRecords(t, c, "log"))
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "restored"})
		require.Equal(t, readValues(t, c, "log"), readValues(t, c, "restored"))
	})
}

func TestRunningCopyDeletesNothingWhileItsOriginalRuns(t *testing.T) {
	for _, deletesLog := range []bool{false, true} {
		t.Run(map[bool]string{false: "replaced history", true: "deleted log"}[deletesLog], func(t *testing.T) {
			runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
				copied, expected := startCopy(t, c)
				oldestKey := listSegmentObjects(t, c, "log")[:1]
				if deletesLog {
					_, err := copied.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log"})
					require.NoError(t, err)
					time.Sleep(maxLoss)
				}
				// The original is idle, and its last use of the store is almost a window old at each pass of the copy.
				collectAfter(c, config.DefaultRestoreWindow/2)
				collectAfter(copied, config.DefaultRestoreWindow-time.Hour)
				collectAfter(c, 0)
				require.Equal(t, expected, readRecords(t, c, "log"))

				c.Destroy()
				collectAfter(copied, 2*config.DefaultRestoreWindow)
				require.NotEmpty(t, selectObjects(c, oldestKey[0]), "the original may only be stopped")
				releaseFormerHistory(t, copied)
				require.Empty(t, selectObjects(c, oldestKey[0]), "the copy has replaced its original")
			})
		})
	}
}

// The discarded history has a higher generation, and a checkpoint from before the window.
func TestRollbackKeepsTheObjectsThatItHasYetToCopy(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 3)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[100].Offset)
		oldest := copyDisks(t, c)
		for range 2 {
			rollBack(t, c, copyDisks(t, c), "log")
		}
		c.ObjectStore.SetFault(rejectSegmentWrites)
		rollBack(t, c, oldest, "log")
		collectAfter(c, 2*config.DefaultRestoreWindow)
		releaseFormerHistory(t, c)
		collectAfter(c, 0) // The restart empties the caches.
		c.ObjectStore.SetFault(storetest.Forward)
		c.Client = c.NewClient("later")
		require.Equal(t, expected, readRecords(t, c, "log"))
	})
}

// A block-level copy needs no forced recovery, and so has the histories of its original.
func TestBlockLevelCopyCausesNoDeletionInItsOriginal(t *testing.T) {
	const window = time.Hour
	for _, isRunning := range []bool{false, true} {
		t.Run(map[bool]string{false: "stopped after a trim", true: "running after a deletion"}[isRunning], func(t *testing.T) {
			runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
				original := c.Nodes[0]
				original.Settings.ObjectStore.RestoreWindow = window
				c.CreateLogs(1, "log")
				appendHistory(t, c, "log", 3)
				expected := readRecords(t, c, "log")
				waitForEviction(t, c, "log", expected[100].Offset)
				copied := c.StartSuccessor()
				copied.Destroy()
				original.Stop()
				copied.Nodes[0].Disk, copied.Nodes[0].Settings = original.Disk.Clone(), original.Settings
				original.Start()
				time.Sleep(maxLoss)
				copied.Nodes[0].Start()
				time.Sleep(maxLoss)

				if isRunning {
					_, err := copied.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log"})
					require.NoError(t, err)
					// The second pass of each collector follows a renewal of the leases, and the window of the deletion.
					time.Sleep(9 * time.Minute)
					c.ObjectStore.AgeObjects(window - 5*time.Minute)
					time.Sleep(2 * time.Minute)
					require.Contains(t, getStatus(t, c).String(), "at the same time")
				} else {
					_, err := copied.Admin().TrimLog(t.Context(), &weirv1.TrimLogRequest{Name: "log", BeforeOffset: expected[120].Offset})
					require.NoError(t, err)
					appendHistory(t, copied, "log", 1)
					_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionBytes: new(uint64(1 << 30)), Confirm: true})
					require.NoError(t, err)
					time.Sleep(maxLoss)
				}
				copied.Destroy()
				if !isRunning {
					collectAfter(c, 2*window)
				}
				collectAfter(c, 0) // The restart empties the caches.
				require.Equal(t, expected, readRecords(t, c, "log"))
			})
		})
	}
}

// The node still serves the log, whose archive it can begin only when it learns of the deletion.
func TestNodeThatIsCutOffKeepsTheObjectsOfADeletedLog(t *testing.T) {
	runWithEviction(t, virtual.Options{}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 3)
		expected := readRecords(t, c, "log")
		waitForEviction(t, c, "log", expected[100].Offset)
		node, keys := c.FindLeader("log"), listSegmentObjects(t, c, "log")
		c.Isolate(node)
		time.Sleep(maxLoss)
		_, err := c.ListOthers(node)[0].Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "log", Force: true})
		require.NoError(t, err)
		time.Sleep(maxLoss)
		requireObjects := func() {
			for range 3 {
				collectAfter(c, config.DefaultRestoreWindow*2/3)
			}
			require.Len(t, selectObjects(c, path.Dir(keys[0])), len(keys))
		}
		requireObjects()

		// The archive keeps them until it has its copy.
		c.ObjectStore.SetFault(rejectSegmentReads)
		c.Network.Heal()
		time.Sleep(maxLoss)
		requireObjects()
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(2 * maxLoss)
		collectAfter(c, 2*config.DefaultRestoreWindow)
		require.Empty(t, selectObjects(c, path.Dir(keys[0])))
		status, err := node.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
		require.NoError(t, err)
		var recordCount uint64
		for _, archive := range status.Status.Archives {
			require.Empty(t, archive.Error)
			recordCount += archive.NextOffset - archive.FirstOffset
		}
		require.EqualValues(t, len(expected), recordCount)
	})
}

func rejectSegmentReads(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	if request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/segments/") {
		storetest.Reject(http.StatusForbidden, "AccessDenied")(writer, request, upstream)
	} else {
		storetest.Forward(writer, request, upstream)
	}
}
