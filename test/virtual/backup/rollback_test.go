package backup

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRollbackOfATailKeepsEvictedRecords(t *testing.T) {
	for name, localBytes := range map[string]config.ByteSize{"some": keepAllBytes, "all": 0} {
		t.Run(name, func(t *testing.T) { testRollbackAfterEviction(t, localBytes) })
	}
}

// testRollbackAfterEviction lets the uploads reach into the survivor's missing range, but not to its end. The survivor keeps
// localBytes once it has that range.
func testRollbackAfterEviction(t *testing.T, localBytes config.ByteSize) {
	runWithEviction(t, virtual.Options{}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendHistory(t, c, "log", 4)
		expected := readRecords(t, c, "log")
		survivor := c.ListOthers(c.FindLeader("log"))[0]
		survivor.Stop()
		survivor.Settings.LocalHistoryBytes = 0
		survivor.Start()
		time.Sleep(time.Minute)
		path, _ := survivor.FindStoredValue(expected[0].Value)
		require.Empty(t, path, "the survivor has evicted nothing")
		survivor.Stop()
		survivor.Settings.LocalHistoryBytes = localBytes
		appendHistory(t, c, "log", 4)
		time.Sleep(2 * maxLoss)
		c.ObjectStore.SetFault(storetest.Hang)
		appendHistory(t, c, "log", 6)
		survivor.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpWrite && strings.Contains(path, "-40000000-") {
				return vfs.ErrNoSpace
			}
			return nil
		})
		survivor.Start()
		time.Sleep(15 * time.Second)
		require.True(t, hasFileWithSuffix(survivor, "-4.seg"), "the survivor has no missing range")
		for _, node := range c.ListOthers(survivor) {
			node.Kill()
		}
		survivor.Disk.Files().SetHook(nil)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(2 * maxLoss)
		for _, log := range []string{"_catalog", "log"} {
			_, err := survivor.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: log, Confirm: true})
			require.NoError(t, err)
		}
		for _, node := range c.ListOthers(survivor) {
			node.Start()
		}
		time.Sleep(time.Minute)
		c.Client = c.NewClient("later")
		require.Equal(t, expected, readRecords(t, c, "log"))
		appendHistory(t, c, "log", 1)
		time.Sleep(2 * maxLoss)
		require.Equal(t, expected, readRecords(t, c, "log")[:len(expected)])
		verifyBackup(t, c)
		c.VerifyReplicas()
	})
}

func hasFileWithSuffix(node *virtual.Node, suffix string) bool {
	return slices.ContainsFunc(node.Disk.ListFiles(virtual.DataDirectory), func(path string) bool { return strings.HasSuffix(path, suffix) })
}
