package wal

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// replaceContents changes a file and keeps its inode.
func replaceContents(t *testing.T, fileSystem vfs.FS, path string, data []byte) {
	file, err := fileSystem.Open(path, vfs.Truncate)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

// stopKinds end a process and return its files.
var stopKinds = map[string]func(*testing.T, *WAL, *vfs.MemFS){
	"clean stop": func(t *testing.T, w *WAL, _ *vfs.MemFS) { require.NoError(t, w.Close()) },
	"kill":       func(t *testing.T, _ *WAL, fileSystem *vfs.MemFS) { require.NoError(t, fileSystem.SyncAll("/")) },
	"power loss": func(*testing.T, *WAL, *vfs.MemFS) { time.Sleep(2 * endMarkerSyncInterval) },
}

// The test removes each file, truncates it, makes it unreadable and puts back each of its earlier contents. Open must
// report corruption or have lost nothing, and the end marker alone must never be the cause.
func TestLossOfAnyOneFileIsDetected(t *testing.T) {
	for name, stop := range stopKinds {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := vfs.NewMemFS()
				w, _ := openWAL(t, newTestOptions(fileSystem))
				expected := newModel()
				random := rand.New(rand.NewPCG(8, 8))
				var copies []map[string][]byte
				for range 24 {
					synctest.Wait()
					copies = append(copies, readFiles(t, fileSystem))
					expected = writeRandomBatches(t, w, expected, random, 1)
				}
				// The identity holds all of this batch, so that no damage leads to a vote floor.
				last := NewBatch()
				last.DeleteValue(batchNumberKey)
				delete(expected.values, batchNumberKey)
				require.NoError(t, w.Write(last))
				stop(t, w, fileSystem)
				stopped := fileSystem.CrashClone(nil)
				_, recovered := openWAL(t, newTestOptions(stopped.CrashClone(nil)))
				require.Equal(t, name == "clean stop", recovered.IsCleanStop)
				require.False(t, recovered.HasBadEndMarker)
				for path := range readFiles(t, stopped) {
					damageWholeFile(t, stopped, path, copies, expected)
				}
			})
		})
	}
}

func damageWholeFile(t *testing.T, stopped *vfs.MemFS, path string, copies []map[string][]byte, expected model) {
	data := readFiles(t, stopped)[path]
	damages := []func(*vfs.MemFS){
		func(damaged *vfs.MemFS) { require.NoError(t, damaged.Remove(path)) },
		func(damaged *vfs.MemFS) { damageKinds["EIO"](t, damaged, path, 0, len(data)) },
	}
	for offset := 0; offset < len(data); offset += vfs.BlockBytes {
		damages = append(damages,
			func(damaged *vfs.MemFS) { replaceContents(t, damaged, path, data[:offset]) },
			func(damaged *vfs.MemFS) { damageKinds["EIO"](t, damaged, path, offset, 1) })
	}
	for _, files := range copies {
		damages = append(damages, func(damaged *vfs.MemFS) { replaceContents(t, damaged, path, files[path]) })
	}
	for _, damage := range damages {
		damaged := stopped.CrashClone(nil)
		damage(damaged)
		isReported := isCorruptionReported(t, damaged, expected)
		require.False(t, isReported && filepath.Base(path) == endMarkerFileName)
	}
}

func TestRemovalOfNewestSegmentIsDetectedRightAfterPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, Options{FS: fileSystem, Directory: testDirectory, MaxSegmentBytes: testSegmentBytes})
		random := rand.New(rand.NewPCG(9, 9))
		for index := uint64(1); index <= 20; index++ {
			require.NoError(t, w.Write(makeEntryBatch(1, index, 1, 5000)))
			synctest.Wait()
			crashed := fileSystem.CrashCloneGarbled(random)
			require.NoError(t, crashed.Remove(w.index.segments[len(w.index.segments)-1].path))
			_, _, err := Open(newTestOptions(crashed))
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func TestBadEndMarkerIsReportedAndReplaced(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	path := filepath.Join(testDirectory, endMarkerFileName)
	w, _ := openWAL(t, newTestOptions(fileSystem))
	older, err := vfs.ReadFile(fileSystem, path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(
		w.Write(makeEntryBatch(1, 1, 1, 26_000)), w.Write(makeEntryBatch(1, 2, 1, 5000)), w.Close()))
	for _, contents := range [][]byte{older, nil} {
		replaceContents(t, fileSystem, path, contents)
		require.True(t, reopenWAL(t, fileSystem).HasBadEndMarker)
		require.False(t, reopenWAL(t, fileSystem).HasBadEndMarker)
	}
}
