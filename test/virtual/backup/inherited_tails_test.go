package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLostTailOfAFormerLeaderIsReplacedWhileTheHistoryIsCopied(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		injectFault(c, "/segments/", rejectWrites)
		logs := []string{"first", "second", "third"}
		for _, log := range logs {
			restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: log})
		}
		time.Sleep(maxLoss)
		formerTails := selectObjects(c, "/tails/")
		for _, log := range logs {
			appendValues(t, c, log, 10, 20, 100)
		}
		time.Sleep(maxLoss)
		for key := range selectObjects(c, "/tails/") {
			if formerTails[key] == nil {
				c.ObjectStore.SetObject(key, nil)
			}
		}
		collectAfter(c, 0) // It restarts the node.
		c.ObjectStore.SetFault(rejectWrites)
		time.Sleep(2 * time.Minute)
		injectFault(c, "/segments/", rejectWrites)
		time.Sleep(3 * time.Minute)
		require.Less(t, len(selectObjects(c, "/tails/"))-len(formerTails), len(logs), "the logs must share their tail objects")
		for _, log := range logs {
			require.Equal(t, describeLog(t, c, log).UploadedOffset, planRestoredEnd(t, c, log))
			name := fmt.Sprint(log, "-copy")
			require.Empty(t, restore(t, c, &weirv1.RestoreRequest{Log: log, NewName: name}).Warnings)
			require.Equal(t, readValues(t, c, log), readValues(t, c, name))
		}
	})
}
