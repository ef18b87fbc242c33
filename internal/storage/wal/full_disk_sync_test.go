package wal

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

func TestWritesResumeAfterAnFsyncWithoutSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		options := newTestOptions(fileSystem)
		options.OnFatal = func(error) {}
		w, _ := openWAL(t, options)
		defer func() { _ = w.Close() }()
		synctest.Wait()
		var syncCount atomic.Int32
		fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OpSync && syncCount.Add(1) == 1 {
				return vfs.ErrNoSpace
			}
			return nil
		})
		err := w.Write(makeEntryBatch(1, 1, 1, 10))
		require.Positive(t, syncCount.Load())
		knownbug.ExpectFailure(t, "storage-6", func(t require.TestingT) { require.NoError(t, err) })
	})
}
