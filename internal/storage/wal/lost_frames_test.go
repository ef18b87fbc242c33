package wal

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func openLargeWAL(t *testing.T) (*WAL, *vfs.MemFS) {
	fileSystem := vfs.NewMemFS()
	w, _ := openWAL(t, Options{FS: fileSystem, Directory: testDirectory, MaxSegmentBytes: 256 << 10})
	return w, fileSystem
}

func TestDamageToSeveralLastFramesAfterPowerLossIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fileSystem := openLargeWAL(t)
		first := captureLastWrite(t, w, fileSystem, makeEntryBatch(1, 1, 1, 5000))
		require.NoError(t, w.Write(makeEntryBatch(1, 2, 1, 100)))
		last := captureLastWrite(t, w, fileSystem, makeEntryBatch(1, 3, 1, 100))
		for kind, damage := range damageKinds {
			for start := first.start; start <= last.start; start += vfs.SectorBytes {
				damaged := last.after.CrashClone(nil)
				damage(t, damaged, last.path, start, last.trailerEnd-start)
				require.True(t, reopenWAL(t, damaged).IsRollbackPossible, "%s start=%d", kind, start)
			}
		}
	})
}

func TestRestoreWithNewModificationTimesIsDetected(t *testing.T) {
	markerPath := filepath.Join(testDirectory, endMarkerFileName)
	synctest.Test(t, func(t *testing.T) {
		w, fileSystem := openLargeWAL(t)
		segmentPath := w.index.segments[0].path
		var copies []map[string][]byte
		for index := uint64(1); index <= 3; index++ {
			copies = append(copies, readFiles(t, fileSystem))
			require.NoError(t, w.Write(makeEntryBatch(1, index, 1, 100)))
		}
		crashed := fileSystem.CrashClone(nil)
		time.Sleep(time.Second)
		for segmentIndex, segmentCopy := range copies {
			// A copy of a running WAL can have an older marker, or none.
			for _, markerCopy := range append([]map[string][]byte{nil}, copies[:segmentIndex+1]...) {
				restored := crashed.CrashClone(nil)
				replaceContents(t, restored, segmentPath, segmentCopy[segmentPath])
				replaceContents(t, restored, markerPath, markerCopy[markerPath])
				require.True(t, reopenWAL(t, restored).IsRollbackPossible, "segmentIndex=%d", segmentIndex)
			}
		}
	})
}

func TestInterruptedWriteAfterIdleTimeOrStallIsNoRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fileSystem := openLargeWAL(t)
		synctest.Wait()
		crashes := make(chan *vfs.MemFS, 1000)
		stalls := make(chan time.Duration, 1)
		fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OpSync && len(stalls) > 0 {
				time.Sleep(<-stalls)
			}
			crashes <- fileSystem.CrashClone(nil)
			return nil
		})
		for index, idleTime := range []time.Duration{time.Hour, sealDelay / 2, sealDelay, time.Second, time.Hour} {
			time.Sleep(idleTime)
			require.NoError(t, w.Write(makeEntryBatch(1, uint64(index+1), 1, 100)))
		}
		stalls <- time.Minute
		require.NoError(t, w.Write(makeEntryBatch(1, 6, 1, 100)))
		fileSystem.SetHook(nil)
		crashes <- fileSystem.CrashClone(nil)
		close(crashes)
		for crashed := range crashes {
			require.False(t, reopenWAL(t, crashed).IsRollbackPossible)
		}
	})
}

func TestUncertainLastWriteOpensOnAFullDiskWithoutSpares(t *testing.T) {
	write := createLastWrite(t)
	synctest.Test(t, func(t *testing.T) {
		full := write.after
		for path := range readFiles(t, full) {
			if _, isSegment := parseSegmentName(filepath.Base(path)); isSegment && path != write.path {
				require.NoError(t, full.Remove(path))
			}
		}
		require.NoError(t, full.FlipBit(write.path, int64(write.start+1000)))
		require.NoError(t, full.SyncAll("/"))
		crashes := make(chan *vfs.MemFS, 1000)
		full.SetHook(func(operation vfs.Operation, path string) error {
			_, isSegment := parseSegmentName(filepath.Base(path))
			if operation == vfs.OpWrite && isSegment && path != write.path {
				return vfs.ErrNoSpace
			}
			for seed := uint64(0); operation == vfs.OpSync && seed < 50; seed++ {
				crashes <- full.CrashCloneGarbled(rand.New(rand.NewPCG(seed, 0)))
			}
			return nil
		})
		recovered := reopenWAL(t, full)
		require.Equal(t, VoteFloor{Term: 1, Index: 2}, recovered.Logs[1].VoteFloor)
		require.Len(t, recovered.Logs[2].Entries, 2)
		close(crashes)
		for crashed := range crashes {
			if !reopenWAL(t, crashed).IsRollbackPossible {
				requireLastWriteAccounted(t, crashed, "after a power loss during the recovery")
			}
		}
	})
}
