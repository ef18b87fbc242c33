package wal

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// createLaterWrite returns a last frame of three blocks, with entry 1 of log 1, after earlierCount obsolete frames.
func createLaterWrite(t *testing.T, earlierCount int, isReopened bool) lastWrite {
	fileSystem := vfs.NewMemFS()
	options := Options{FS: fileSystem, Directory: testDirectory, MaxSegmentBytes: 64 << 10}
	w, _ := openWAL(t, options)
	for count := 0; count < earlierCount || w.index.segments[len(w.index.segments)-1].usedBytes > 16<<10; count++ {
		batch := NewBatch()
		batch.SetValue("key", []byte("value"))
		batch.AddEntries(2, testReplica, makeEntries(1, 1, 4500))
		require.NoError(t, w.Write(batch))
		time.Sleep(sealDelay / 2)
		synctest.Wait()
	}
	if isReopened {
		require.NoError(t, w.Close())
		w, _ = openWAL(t, options)
	}
	last := NewBatch()
	last.AddEntries(1, testReplica, makeEntries(1, 1, 10_000))
	return captureLastWrite(t, w, fileSystem, last)
}

func TestWriteWithoutItsTrailerDiffersFromAnErasure(t *testing.T) {
	for name, test := range map[string]struct {
		earlierCount int
		isReopened   bool
	}{"pre-written": {7, false}, "recycled": {100, false}, "reopened": {100, true}} {
		synctest.Test(t, func(t *testing.T) {
			write := createLaterWrite(t, test.earlierCount, test.isReopened)
			const sectorsPerBlock = vfs.BlockBytes / vfs.SectorBytes
			for keptBlocks := range 1 << ((write.end - write.start) / vfs.BlockBytes) {
				torn := write.tearWrite(t, func(i int) bool { return keptBlocks>>(i/sectorsPerBlock)&1 == 1 })
				for range 2 {
					recovered := reopenWAL(t, torn)
					require.False(t, recovered.IsRollbackPossible, "%s keptBlocks=%b", name, keptBlocks)
					if state := recovered.Logs[1]; state != nil {
						require.Zero(t, state.VoteFloor, "%s keptBlocks=%b", name, keptBlocks)
					}
				}
			}
			for kind, damage := range damageKinds {
				for offset := write.start; offset < write.trailerEnd; offset += vfs.BlockBytes {
					damaged := write.after.CrashClone(nil)
					damage(t, damaged, write.path, offset, write.trailerEnd-offset)
					recovered := reopenWAL(t, damaged)
					state := recovered.Logs[1]
					isAccounted := state != nil && (len(state.Entries) == 1 || state.VoteFloor.Index == 1)
					require.True(t, isAccounted || recovered.IsRollbackPossible, "%s %s offset=%d", name, kind, offset)
				}
			}
		})
	}
}

func TestTornWriteInASpareOfTheLastProcessIsNoRollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		options := Options{FS: fileSystem, Directory: testDirectory, MaxSegmentBytes: 1 << 20}
		w, _ := openWAL(t, options)
		writeRandomEntry := func(index uint64, sizeBytes int) {
			entries := makeEntries(index, 1, sizeBytes)
			_, _ = rand.Read(entries[0].Data) // It never fails.
			batch := NewBatch()
			batch.AddEntries(1, testReplica, entries)
			require.NoError(t, w.Write(batch))
			time.Sleep(sealDelay / 2)
		}
		getActiveSequence := func() uint32 {
			synctest.Wait()
			return w.index.segments[len(w.index.segments)-1].sequence
		}
		// Large frames leave no former header near the torn write, which would prove the tear by itself.
		for index := range uint64(60) {
			writeRandomEntry(index+1, 100_000)
		}
		// This replaces all entries, which frees more files than Open scans.
		writeRandomEntry(1, 1)
		time.Sleep(time.Minute)
		require.NoError(t, w.Close())
		formerFileCount := len(readFiles(t, fileSystem))
		w, _ = openWAL(t, options)
		for range 8 {
			for formerSequence := getActiveSequence(); getActiveSequence() == formerSequence; {
				writeRandomEntry(1, 20_000)
			}
			last := NewBatch()
			last.SetValue("key", nil)
			write := captureLastWrite(t, w, fileSystem, last)
			torn := write.tearWrite(t, func(sectorIndex int) bool { return sectorIndex < vfs.BlockBytes/vfs.SectorBytes })
			reopened, recovered := openWAL(t, newTestOptions(torn))
			require.NoError(t, reopened.Close())
			require.False(t, recovered.IsRollbackPossible, "path=%s", write.path)
		}
		require.Equal(t, formerFileCount, len(readFiles(t, fileSystem)), "the spares must be reused")
	})
}

// A replay reads a segment only up to its last frame, which is near its start if the next frame did not fit.
func TestOpenRecordsEveryBlockOfEveryFile(t *testing.T) {
	const segmentBytes = 2 * scanWindowBytes
	synctest.Test(t, func(t *testing.T) {
		options := Options{FS: vfs.NewMemFS(), Directory: testDirectory, MaxSegmentBytes: segmentBytes}
		w, _ := openWAL(t, options)
		for index, sizeBytes := range []int{segmentBytes * 7 / 8, segmentBytes / 4, segmentBytes * 7 / 8} {
			time.Sleep(time.Minute)
			batch := NewBatch()
			batch.AddEntries(1, testReplica, makeEntries(uint64(index+1), 1, sizeBytes))
			require.NoError(t, w.Write(batch))
		}
		require.NoError(t, w.Close())
		w, _ = openWAL(t, options)
		require.NoError(t, w.Close())
		require.Len(t, w.index.segments, 3)
		for _, s := range w.index.segments {
			data, err := vfs.ReadFile(options.FS, s.path)
			require.NoError(t, err)
			for offset := int64(0); offset < s.capacityBytes; offset += vfs.BlockBytes {
				require.Equal(t, computeBlockChecksum(data[offset:][:vfs.BlockBytes]), s.getBlockChecksum(offset),
					"path=%s offset=%d", s.path, offset)
			}
		}
	})
}
