package wal

import (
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
