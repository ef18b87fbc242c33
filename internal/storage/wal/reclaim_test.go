package wal

import (
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestIdleWALIsSmallAndWritesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, Options{FS: fileSystem, Directory: testDirectory})
		require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 10)))
		time.Sleep(time.Second)
		fileSystem.SetHook(func(operation vfs.Operation, path string) error {
			t.Errorf("unexpected operation=%s path=%s", operation, path)
			return nil
		})
		time.Sleep(time.Minute)
		fileSystem.SetHook(nil)
		require.EqualValues(t, 6<<20, w.SizeBytes())
	})
}

// Log 1 never gets a checkpoint while log 2 writes 50 times the size bound.
func TestStalledLogDoesNotPinTheWAL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions(vfs.NewMemFS())
		var requestCount atomic.Int32
		options.OnCheckpointNeeded = func(logs []ids.LogID) {
			if logs[0] == 1 || logs[len(logs)-1] == 1 {
				requestCount.Add(1)
			}
		}
		w, _ := openWAL(t, options)
		hardState := raft.HardState{Term: 3, Vote: testReplica}
		batch := NewBatch()
		batch.AddHardState(1, testReplica, hardState)
		batch.AddSnapshot(1, testReplica, 100, []byte("snapshot"), false)
		require.NoError(t, w.Write(batch))
		for index := uint64(1); index <= 1000; index++ {
			if index <= 60 {
				require.NoError(t, w.Write(makeEntryBatch(1, 100+index, 1, 1000)))
			}
			require.NoError(t, w.Write(makeEntryBatch(2, index, 1, 12_000)))
			writeCheckpoint(t, w, 2, index)
			w.Release(2, index)
			time.Sleep(10 * time.Millisecond)
			require.LessOrEqual(t, w.SizeBytes(), int64(12*testSegmentBytes))
		}
		require.Positive(t, requestCount.Load())
		require.NoError(t, w.Close())

		w, recovered := openWAL(t, options)
		require.Equal(t, hardState, recovered.Logs[1].HardState)
		entries, err := w.ReadEntries(1, 101, 200, math.MaxInt64)
		require.NoError(t, err)
		require.Equal(t, makeEntries(101, 60, 1000), entries)
	})
}

func TestWALShrinksAfterBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		for index := uint64(1); index <= 200; index++ {
			require.NoError(t, w.Write(makeEntryBatch(1, index, 1, 12_000)))
		}
		require.Greater(t, w.SizeBytes(), int64(200*12_000))
		w.Release(1, 200)
		writeCheckpoint(t, w, 1, 200)
		for range 10 {
			synctest.Wait()
			// The worst crash keeps the removals.
			require.NoError(t, fileSystem.SyncDirectory(testDirectory))
			openWAL(t, newTestOptions(fileSystem.CrashClone(nil)))
			time.Sleep(sealDelay / 2)
		}
		require.LessOrEqual(t, w.SizeBytes(), int64(8*testSegmentBytes))
	})
}

// Slow fsyncs and a constant stream of batches make copies race with truncations, deletions and newer hard states.
func TestCopiesNeverReplaceNewerRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemFS()
		fileSystem := vfs.NewFaultFS(memory)
		options := newTestOptions(fileSystem)
		options.CheckpointBytes = 1
		w, _ := openWAL(t, options)
		fileSystem.SetFaults(vfs.Faults{FsyncDelay: 10 * time.Millisecond})
		random := rand.New(rand.NewPCG(6, 6))
		expected := newModel()
		for range 60 {
			for range 50 {
				var batch *Batch
				batch, expected = expected.generateBatch(random)
				w.Submit(batch, nil)
				time.Sleep(time.Duration(random.IntN(8)) * time.Millisecond)
			}
			require.NoError(t, w.Write(NewBatch()))
			expected.releaseCheckpoints(w)
			require.NoError(t, expected.compareEntries(w))
			require.False(t, isCorruptionReported(t, memory.CrashClone(nil), expected))
		}
	})
}

// The truncation is pending when the copy of entry 1 is read, and is written in the same frame as the copy or in
// the frame before it.
func TestCopyDoesNotRestoreTruncatedEntry(t *testing.T) {
	for _, isSameFrame := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := vfs.NewFaultFS(vfs.NewMemFS())
			w, _ := openWAL(t, Options{FS: fileSystem, Directory: testDirectory})
			require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 100)))
			fileSystem.SetFaults(vfs.Faults{FsyncDelay: time.Millisecond})
			if isSameFrame {
				w.Submit(NewBatch(), nil)
				synctest.Wait()
			}
			w.Submit(makeEntryBatch(1, 1, 1, 200), nil)
			synctest.Wait()
			require.NoError(t, (&reclaimer{WAL: w}).copyForward(w.index.segments[0]))
			entries, err := w.ReadEntries(1, 1, 2, 0)
			require.NoError(t, err)
			require.Equal(t, makeEntries(1, 1, 200), entries)
		})
	}
}

func TestSegmentIsNotReusedDuringRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 10_000)))
		var readCount atomic.Int32
		fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OpRead && readCount.Add(1) == 1 {
				time.Sleep(time.Hour)
			}
			return nil
		})
		result := make(chan error)
		go func() {
			_, err := w.ReadEntries(1, 1, 2, 0)
			result <- err
		}()
		for index := uint64(2); index < 50; index++ {
			synctest.Wait()
			require.NoError(t, w.Write(makeEntryBatch(1, index, 1, 10_000)))
			writeCheckpoint(t, w, 1, index)
			w.Release(1, index)
		}
		require.NoError(t, <-result)
	})
}

// openFullWAL returns a WAL on a full disk that has just begun to use its reserve.
func openFullWAL(t *testing.T) (w *WAL, fileSystem *vfs.FaultFS, nextIndex uint64) {
	fileSystem = vfs.NewFaultFS(vfs.NewMemFS())
	w, _ = openWAL(t, newTestOptions(fileSystem))
	synctest.Wait()
	fileSystem.SetFaults(vfs.Faults{DiskFull: true})
	for nextIndex = 1; !w.IsFull(); nextIndex++ {
		require.NoError(t, w.Write(makeEntryBatch(1, nextIndex, 1, 4000)))
		synctest.Wait()
	}
	return w, fileSystem, nextIndex
}

func TestFullDiskCanVoteRestartAndDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fileSystem, _ := openFullWAL(t)
		batch := NewBatch()
		batch.AddHardState(2, testReplica, raft.HardState{Term: 7})
		require.NoError(t, w.Write(batch))
		require.NoError(t, w.Close())

		w, recovered := openWAL(t, newTestOptions(fileSystem))
		require.EqualValues(t, 7, recovered.Logs[2].HardState.Term)
		batch = NewBatch()
		batch.AddDelete(1, testReplica)
		require.NoError(t, w.Write(batch))
		time.Sleep(time.Second)
		require.False(t, w.IsFull())
		for term := range uint64(200) {
			batch = NewBatch()
			batch.AddHardState(3, testReplica, raft.HardState{Term: term})
			require.NoError(t, w.Write(batch))
			synctest.Wait()
		}
	})
}

func TestBatchWaitsForSpaceWhenReserveIsExhausted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fileSystem, nextIndex := openFullWAL(t)
		for i := range uint64(50) {
			w.Submit(makeEntryBatch(1, nextIndex+i, 1, 4000), func(err error) { require.NoError(t, err) })
		}
		time.Sleep(time.Minute)
		require.Positive(t, w.PendingBytes())
		require.True(t, w.IsFull())

		fileSystem.SetFaults(vfs.Faults{})
		time.Sleep(time.Second)
		require.Zero(t, w.PendingBytes())
		require.False(t, w.IsFull())
	})
}

func TestOverwriteThatNeedsSpaceWaitsForIt(t *testing.T) {
	for _, name := range []string{"segment-", endMarkerFileName} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := vfs.NewMemFS()
			w, _ := openWAL(t, newTestOptions(fileSystem))
			synctest.Wait()
			fileSystem.SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OpWrite && strings.Contains(path, name) {
					return vfs.ErrNoSpace
				}
				return nil
			})
			results := make(chan error, 1)
			w.Submit(makeEntryBatch(1, 1, 1, 10), func(err error) { results <- err })
			time.Sleep(time.Minute)
			require.Empty(t, results, name)
			require.True(t, w.IsFull())

			fileSystem.SetHook(nil)
			require.NoError(t, <-results)
			time.Sleep(time.Second)
			require.False(t, w.IsFull())
			_, recovered := openWAL(t, newTestOptions(fileSystem.CrashClone(nil)))
			require.Len(t, recovered.Logs[1].Entries, 1)
			require.False(t, recovered.IsRollbackPossible)
		})
	}
}

// Retiring a segment takes a frame, for which there must be room although no batch fits.
func TestReleaseUnblocksExhaustedReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _, nextIndex := openFullWAL(t)
		writeCheckpoint(t, w, 1, nextIndex-1)
		for ; w.PendingBytes() == 0; nextIndex++ {
			w.Submit(makeEntryBatch(1, nextIndex, 1, 4000), nil)
			synctest.Wait()
		}
		w.Release(1, nextIndex)
		time.Sleep(time.Second)
		require.Zero(t, w.PendingBytes())
	})
}
