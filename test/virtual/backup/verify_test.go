package backup

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// withEarlySegmentObjects uploads a segment object for each 64 KiB, and evicts nothing.
var withEarlySegmentObjects = virtual.Options{NodeCount: 1, Configure: func(settings *config.Node) { settings.LocalHistoryBytes = config.GiB }}

// listObjectNames returns the keys of selectObjects in order.
func listObjectNames(c *virtual.Cluster, part string) []string {
	return slices.Sorted(maps.Keys(selectObjects(c, part)))
}

func requireVerificationFailure(t *testing.T, c *virtual.Cluster, expected string) {
	response, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
	require.Contains(t, fmt.Sprint(response.GetFailures(), err), expected)
}

// The tail objects have a copy of each record, which no read of an evicted record uses.
func TestVerificationFailsForEachPartOfASegmentObjectThatAReaderNeeds(t *testing.T) {
	runWithBackup(t, withEarlySegmentObjects, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		for round := range 2 {
			for batch := range 20 {
				records := make([]client.Record, 1000)
				for index := range records {
					records[index].Key = fmt.Append(nil, round, "/", batch, "/", index)
				}
				_, err := c.Client.AppendBatch(t.Context(), "log", client.Batch{Records: records})
				require.NoError(t, err)
			}
			time.Sleep(maxLoss)
		}
		verifyBackup(t, c)
		names := listObjectNames(c, "/segments/")
		oldest := names[len(names)-1]
		content := c.ObjectStore.CopyObjects()[oldest]
		c.ObjectStore.SetFault(rejectWrites)
		for position := 0; position < len(content); position += len(content) / 10 {
			damaged := slices.Clone(content)
			damaged[position] ^= 1
			c.ObjectStore.SetObject(oldest, damaged)
			requireVerificationFailure(t, c, "/segments/")
		}
		c.ObjectStore.SetObject(oldest, nil)
		requireVerificationFailure(t, c, "gap")
		c.ObjectStore.SetObject(oldest, content)
		verifyBackup(t, c)
	})
}

func TestRestoreTakesALostSegmentObjectFromTailObjects(t *testing.T) {
	runWithBackup(t, withEarlySegmentObjects, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		for round := range 3 {
			appendValues(t, c, "log", round*50, round*50+50, 2000)
			time.Sleep(maxLoss)
		}
		expected := readValues(t, c, "log")
		c.Destroy()
		names := listObjectNames(c, "/segments/")
		require.Len(t, names, 3)
		c.ObjectStore.SetObject(names[2], nil)
		successor := c.StartSuccessor()
		require.Empty(t, restore(t, successor, &weirv1.RestoreRequest{}).Warnings)
		require.Equal(t, expected, readValues(t, successor, "log"))
		verifyBackup(t, successor)
	})
}

func TestVerificationFailsWithoutTheIdentityOfTheStore(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		c.ObjectStore.SetObject(listObjectNames(c, "/identity")[0], nil)
		requireVerificationFailure(t, c, "no identity")
	})
}

func TestLostCatalogObjectFailsTheVerificationUntilItIsUploadedAgain(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", &weirv1.LogSettings{RetentionMs: 3_600_000})
		verifyBackup(t, c)
		_, err := c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "log", RetentionMs: new(uint64(0))})
		require.NoError(t, err)
		verifyBackup(t, c)
		c.ObjectStore.SetFault(rejectWrites)
		c.ObjectStore.SetObject(listObjectNames(c, "/catalogs/")[0], nil)
		requireVerificationFailure(t, c, "catalog object is outdated")
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(2 * maxLoss)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
		require.Zero(t, describeLog(t, c, "copy").Settings.RetentionMs)

		verifyBackup(t, c)
		c.ObjectStore.SetObject(listObjectNames(c, "/catalogs/")[0], []byte("damaged"))
		verifyBackup(t, c)
	})
}

func TestVerificationFindsALostCursorAndHasItUploadedAgain(t *testing.T) {
	for name, replacement := range map[string][]byte{"lost": nil, "damaged": []byte("damaged")} {
		t.Run(name, func(t *testing.T) {
			runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(1, "log")
				appendValues(t, c, "log", 0, 10, 100)
				verifyBackup(t, c)
				require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", 7))
				time.Sleep(maxLoss)
				c.ObjectStore.SetObject(listObjectNames(c, "/tails/")[1], replacement)
				requireVerificationFailure(t, c, "lacks the checkpoint")
				time.Sleep(maxLoss)
				verifyBackup(t, c)
				restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "copy"})
				requireCursor(t, c, "copy", 7)
			})
		})
	}
}
