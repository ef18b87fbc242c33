package wal

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/raft"
	"github.com/saltmarsh/weir/internal/vfs"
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
		w, _ := openWAL(t, newTestOptions(vfs.NewMemFS()))
		for index := uint64(1); index <= 200; index++ {
			require.NoError(t, w.Write(makeEntryBatch(1, index, 1, 12_000)))
		}
		require.Greater(t, w.SizeBytes(), int64(200*12_000))
		writeCheckpoint(t, w, 1, 200)
		w.Release(1, 200)
		time.Sleep(time.Second)
		require.LessOrEqual(t, w.SizeBytes(), int64(8*testSegmentBytes))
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
