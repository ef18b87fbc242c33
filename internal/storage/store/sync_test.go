package store

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// createDirtyBatch returns a batch that is large enough for a syncfs.
func createDirtyBatch(t *testing.T, fs vfs.FS) (*SyncBatch, []*Store) {
	t.Helper()
	directory, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, minSharedSyncFiles)
	batch := directory.NewSyncBatch()
	for _, s := range stores {
		newModel(1, 10).writeFrames(t, s, 0, 10)
		require.NoError(t, batch.Add(s))
	}
	return batch, stores
}

// Like the syncfs of Linux before 5.8, that of MemFS succeeds although the fsync of a file would fail.
func TestSharedSyncReportsWritebackErrorOfEveryFile(t *testing.T) {
	for failedIndex := range minSharedSyncFiles {
		fs := vfs.NewMemFS()
		batch, stores := createDirtyBatch(t, fs)
		fs.SetHook(func(_ vfs.Operation, path string) error {
			if path == stores[failedIndex].getActive().data.path {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, batch.Sync(), syscall.EIO, "failedIndex=%d", failedIndex)
	}
}

func TestErrorOfSyncfsCountsOnlyIfTheFsyncOfAFileConfirmsIt(t *testing.T) {
	for _, isOwnError := range []bool{false, true} {
		fs := vfs.NewMemFS()
		batch, stores := createDirtyBatch(t, fs)
		syncedCount := 0
		fs.SetHook(func(operation vfs.Operation, path string) error {
			if path == testPath || (isOwnError && path == stores[1].getActive().data.path) {
				return syscall.EIO
			}
			if operation == vfs.OpSync && filepath.Ext(path) == dataSuffix {
				syncedCount++
			}
			return nil
		})
		if err := batch.Sync(); isOwnError {
			require.ErrorIs(t, err, syscall.EIO)
		} else {
			require.NoError(t, err)
			require.Equal(t, len(stores), syncedCount)
		}
	}
}

// Linux forgets a writeback error when it drops the inode, which it may do once the last handle is closed.
func TestSyncReportsWritebackErrorOfADisplacedHandle(t *testing.T) {
	for _, storeCount := range []int{minSharedSyncFiles - 1, minSharedSyncFiles} {
		fs := vfs.NewMemFS()
		directory, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20, MaxOpenFiles: 1}, storeCount)
		batch := directory.NewSyncBatch()
		for index, s := range stores {
			newModel(1, 10).writeFrames(t, s, 0, 10)
			require.NoError(t, batch.Add(s))
			if index == 0 {
				fs.SetHook(func(_ vfs.Operation, path string) error {
					if path == s.getActive().data.path {
						return syscall.EIO
					}
					return nil
				})
			}
		}
		fs.SetHook(nil)
		require.ErrorIs(t, batch.Sync(), syscall.EIO, "storeCount=%d", storeCount)
	}
}

// MemFS and FaultFS have no device cache, so no crash test notices a missing flush.
func TestSharedSyncEndsWithDeviceFlush(t *testing.T) {
	fs := vfs.NewMemFS()
	batch, _ := createDirtyBatch(t, fs)
	var syncedSuffixes []string
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpSync {
			syncedSuffixes = append(syncedSuffixes, filepath.Ext(path))
		}
		return nil
	})
	require.NoError(t, batch.Sync())
	require.Equal(t, []string{filepath.Ext(testPath), dataSuffix}, syncedSuffixes)
}
