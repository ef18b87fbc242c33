package engine

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestTrimRemovesSegmentsWhileAnotherLogCannotFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		h := newHistory(t, 1, 200)
		n := startReplica(t, fs, h, h.getLastIndex())
		n.checkpoint(testLog)
		n.open(testLog + 1)
		firstPath := storePath + "/" + listFiles(t, fs)[0]
		var hasFlushFailed atomic.Bool
		fs.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpWrite && strings.HasPrefix(path, storePath) {
				hasFlushFailed.Store(true)
				return vfs.ErrNoSpace
			}
			return nil
		})
		defer time.Sleep(time.Second) // The flusher ends after the close of its store.
		defer n.close()
		n.Submit(testLog+1, h.getTask(0, 200))
		time.Sleep(time.Second)
		require.True(t, hasFlushFailed.Load())

		h.addTrim(t)
		n.applyUpTo(testLog, h, h.getLastIndex())
		n.waitForTrim()
		_, err := fs.Stat(firstPath)
		require.ErrorContains(t, err, "not exist")
	})
}
