package backup

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreJoinsARecoveredHistoryToTheFormerOneThatItHasYetToCopy(t *testing.T) {
	options := withEarlySegmentObjects
	options.NodeCount = 5
	runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 50, 2000)
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(failUploads("/segments/"))
		recoverFromOneReplica(t, c)
		appendValues(t, c, "log", 50, 60, 100)
		earlier := recordState(t, c)
		appendValues(t, c, "log", 60, 70, 100)
		time.Sleep(maxLoss)
		expected := readValues(t, c, "log")
		c.Destroy()
		time.Sleep(maxLoss)
		c.ObjectStore.SetFault(storetest.Forward)
		successor := c.StartSuccessor()
		requireState(t, successor, earlier)
		require.Empty(t, restore(t, successor, &weirv1.RestoreRequest{}).Warnings)
		require.Equal(t, expected, readValues(t, successor, "log"))
		verifyBackup(t, successor)
	})
}

func TestLogWithoutACompleteStateIsRestoredAfterItsGap(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		for round := range 2 {
			appendValues(t, c, "log", round*10, round*10+10, 100)
			time.Sleep(maxLoss)
		}
		expected := readValues(t, c, "log")
		maps.DeleteFunc(expected, func(offset uint64, _ string) bool { return offset < 10 })
		c.Destroy()
		c.ObjectStore.SetObject(listObjectNames(c, "/tails/")[0], nil)
		successor := c.StartSuccessor()
		require.Contains(t, fmt.Sprint(restore(t, successor, &weirv1.RestoreRequest{}).Warnings), "lacks the offsets from 0 to 10")
		require.Equal(t, expected, readValues(t, successor, "log"))
		requireKeyedAppendRefused(t, successor, "log", createValue("log", 0, 100))
	})
}
