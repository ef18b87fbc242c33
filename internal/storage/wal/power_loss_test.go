package wal

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// unwrittenExtentFS reports that the file at path is unwritten from offset on.
type unwrittenExtentFS struct {
	vfs.FS
	path   string
	offset int64
}

type unwrittenExtentFile struct {
	vfs.File
	offset int64
}

func (f unwrittenExtentFS) Open(path string, flags vfs.Flags) (vfs.File, error) {
	file, err := f.FS.Open(path, flags)
	if err == nil && path == f.path {
		file = unwrittenExtentFile{file, f.offset}
	}
	return file, err
}

func (f unwrittenExtentFile) FindUnwrittenOffset(start int64) (int64, bool) {
	return max(start, f.offset), true
}

func TestWriteThatEndsInAnUnwrittenExtentIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fileSystem := openLargeWAL(t)
		require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 100)))
		write := captureLastWrite(t, w, fileSystem, makeEntryBatch(1, 2, 1, 10_000))
		isInFirstBlock := func(sectorIndex int) bool { return sectorIndex < vfs.BlockBytes/vfs.SectorBytes }
		require.True(t, reopenWAL(t, write.tearWrite(t, isInFirstBlock)).IsRollbackPossible,
			"written zeros may be an erasure")

		torn := write.tearWrite(t, isInFirstBlock)
		for _, restarted := range []vfs.FS{unwrittenExtentFS{torn, write.path, int64(write.start + vfs.BlockBytes)}, torn} {
			recovered := reopenWAL(t, restarted)
			require.False(t, recovered.IsRollbackPossible)
			require.Len(t, recovered.Logs[1].Entries, 1)
			require.Zero(t, recovered.Logs[1].VoteFloor)
		}
	})
}

func TestPowerLossAmongSlowFsyncsIsNoRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fileSystem := openLargeWAL(t)
		synctest.Wait()
		crashes := make(chan *vfs.MemFS, 1000)
		fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
			crashes <- fileSystem.CrashClone(nil)
			if operation == vfs.OpSync {
				time.Sleep(2 * maxWriteLag)
			}
			return nil
		})
		for index := uint64(1); index <= 4; index++ {
			require.NoError(t, w.Write(makeEntryBatch(1, index, 1, 100)))
		}
		require.NoError(t, w.Close())
		close(crashes)
		suspectCount := 0
		for crashed := range crashes {
			if reopenWAL(t, crashed).IsRollbackPossible {
				suspectCount++
			}
		}
		require.Zero(t, suspectCount)
	})
}

func TestTornReplacementOfAnUncertainWriteKeepsTheLoss(t *testing.T) {
	write := createLastWrite(t)
	synctest.Test(t, func(t *testing.T) {
		isSpare := func(path string) bool {
			_, isSegment := parseSegmentName(filepath.Base(path))
			return isSegment && path != write.path
		}
		full := write.after
		for path := range readFiles(t, full) {
			if isSpare(path) {
				require.NoError(t, full.Remove(path))
			}
		}
		require.NoError(t, full.FlipBit(write.path, int64(write.start+1000)))
		require.NoError(t, full.SyncAll("/"))
		var torn *vfs.MemFS
		full.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpWrite && isSpare(path) {
				return vfs.ErrNoSpace
			}
			if operation == vfs.OpWrite && path == write.path && torn == nil {
				torn = full.CrashClone(nil)
			}
			return nil
		})
		reopenWAL(t, full)
		overwriteBytes(t, torn, write.path, write.start, readFiles(t, full)[write.path][write.start:][:vfs.SectorBytes])
		require.True(t, reopenWAL(t, torn).IsRollbackPossible)
	})
}
