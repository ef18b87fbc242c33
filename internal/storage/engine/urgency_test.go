package engine

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestUrgentCheckpointPassesTheBatchesOfOtherLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		h := newHistory(t, 1, 2)
		n := startNode(t, fs)
		for i := range ids.LogID(maxConcurrentFsyncs + 1) {
			n.open(testLog + i)
			n.applyUpTo(testLog+i, h, 2)
		}
		released := make(chan struct{})
		defer close(released)
		fs.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpSync && filepath.Ext(path) == ".seg" && !strings.HasPrefix(path, storePath+"/2-") {
				<-released
			}
			return nil
		})
		for i := range ids.LogID(n.computeBatchLimit()) {
			n.RequestCheckpoint(testLog + 1 + i)
			time.Sleep(time.Second)
		}
		n.RequestCheckpoint(testLog)
		time.Sleep(time.Second)
		require.Zero(t, n.getIndex(n.checkpointed, testLog))

		n.SetUrgent(testLog, true)
		time.Sleep(time.Second)
		require.EqualValues(t, 2, n.getIndex(n.checkpointed, testLog))
	})
}

func TestUrgentLogExpeditesTheBatchThatItIsIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t, 1, 2)
		n := startNode(t, vfs.NewMemFS())
		n.open(testLog)
		n.applyUpTo(testLog, h, 2)
		require.NoError(t, n.findView(testLog).store.Flush()) // Only the sync remains.
		// A running group commit keeps the window closed, and an empty one earns no minimum share.
		scheduler, released := n.options.Scheduler, make(chan struct{})
		defer close(released)
		scheduler.SetYield(iosched.Yield{IsNeeded: true})
		go scheduler.RunCommit(0, func() error { <-released; return nil }, func() error { return nil }) //nolint:errcheck // It cannot fail.
		synctest.Wait()
		n.RequestCheckpoint(testLog)
		time.Sleep(time.Second)
		require.Zero(t, n.getIndex(n.checkpointed, testLog))

		n.SetUrgent(testLog, true)
		time.Sleep(time.Second)
		require.EqualValues(t, 2, n.getIndex(n.checkpointed, testLog))
	})
}
