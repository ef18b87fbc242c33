package wal

import (
	"bytes"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	testDirectory    = "/data/wal"
	testSegmentBytes = 32<<10 + emptyWriteBytes
)

var testReplica = ids.NewReplicaID(1, 5)

func newTestOptions(fileSystem vfs.FS) Options {
	return Options{
		FS: fileSystem, Directory: testDirectory, MaxSegmentBytes: testSegmentBytes,
		CheckpointBytes: 2 * testSegmentBytes,
	}
}

func openWAL(t testing.TB, options Options) (*WAL, *Recovered) {
	t.Helper()
	w, recovered, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = w.Close() })
	return w, recovered
}

// makeEntries returns entries whose payload repeats the low byte of their index.
func makeEntries(first uint64, count, sizeBytes int) []raft.Entry {
	entries := make([]raft.Entry, count)
	for i := range entries {
		index := first + uint64(i)
		entries[i] = raft.Entry{
			Index: index, Term: 1, Size: uint32(sizeBytes), Data: bytes.Repeat([]byte{byte(index)}, sizeBytes),
		}
	}
	return entries
}

func makeEntryBatch(log ids.LogID, first uint64, count, sizeBytes int) *Batch {
	batch := NewBatch()
	batch.AddEntries(log, testReplica, makeEntries(first, count, sizeBytes))
	return batch
}

func writeCheckpoint(t testing.TB, w *WAL, log ids.LogID, index uint64) {
	t.Helper()
	batch := NewBatch()
	batch.AddCheckpoint(log, testReplica, index, []byte("checkpoint"))
	require.NoError(t, w.Write(batch))
}

func writeRandomBatches(t testing.TB, w *WAL, current model, random *rand.Rand, count int) model {
	t.Helper()
	for range count {
		var batch *Batch
		batch, current = current.generateBatch(random)
		require.NoError(t, w.Write(batch))
		current.releaseCheckpoints(w)
	}
	return current
}

func TestRecoversOnRealFiles(t *testing.T) {
	options := newTestOptions(vfs.OS)
	options.Directory = filepath.Join(t.TempDir(), "wal")
	random := rand.New(rand.NewPCG(1, 1))
	expected := newModel()
	for round := range 4 {
		fileSystem := vfs.NewFaultFS(vfs.OS)
		options.FS = fileSystem
		w, recovered := openWAL(t, options)
		require.Equal(t, round == 0, recovered.IsNew)
		require.False(t, recovered.IsRollbackPossible)
		require.NoError(t, expected.compareRecovered(recovered))
		expected = writeRandomBatches(t, w, expected, random, 60)
		require.NoError(t, expected.compareEntries(w))

		fileSystem.SetFaults(vfs.Faults{FsyncDelay: time.Hour})
		lost, _ := expected.generateBatch(random)
		result := make(chan error, 1)
		w.Submit(lost, func(err error) { result <- err })
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, fileSystem.PowerLoss())
		require.ErrorIs(t, <-result, vfs.ErrPowerLoss)
		_ = w.Close()
	}
}

func TestReadEntriesHonoursRangeAndLimit(t *testing.T) {
	w, _ := openWAL(t, Options{FS: vfs.NewMemFS(), Directory: testDirectory})
	require.NoError(t, w.Write(makeEntryBatch(1, 1, 300, 1000)))
	require.NoError(t, w.Write(makeEntryBatch(1, 301, 1, 1000)))
	for _, c := range []struct {
		lo, hi        uint64
		maxBytes      int64
		expectedCount int
	}{
		{1, 400, math.MaxInt64, 301}, {100, 200, math.MaxInt64, 100}, {100, 400, 202_000, 202}, {5, 400, 2999, 2},
		{5, 400, 0, 1},
	} {
		entries, err := w.ReadEntries(1, c.lo, c.hi, c.maxBytes)
		require.NoError(t, err)
		require.Equal(t, makeEntries(c.lo, c.expectedCount, 1000), entries)
	}
	_, err := w.ReadEntries(1, 302, 400, 1)
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = w.ReadEntries(2, 1, 2, 1)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestEntryStaysUntilReleasedAndCheckpointed(t *testing.T) {
	w, _ := openWAL(t, newTestOptions(vfs.NewMemFS()))
	isReadable := func(log ids.LogID) bool {
		_, err := w.ReadEntries(log, 1, 2, 1)
		return err == nil
	}
	require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 10)))
	require.NoError(t, w.Write(makeEntryBatch(2, 1, 1, 10)))
	w.Release(1, 1)
	writeCheckpoint(t, w, 2, 1)
	require.True(t, isReadable(1) && isReadable(2))
	writeCheckpoint(t, w, 1, 1)
	w.Release(2, 1)
	require.False(t, isReadable(1) || isReadable(2))
}

func TestLateCheckpointIsIgnored(t *testing.T) {
	options := newTestOptions(vfs.NewMemFS())
	w, _ := openWAL(t, options)
	batch := NewBatch()
	batch.AddSnapshot(1, testReplica, 10, []byte("snapshot"), false)
	batch.AddCheckpoint(1, testReplica, 9, []byte("older index"))
	batch.AddCheckpoint(1, testReplica-1, 20, []byte("older replica"))
	batch.AddDelete(1, testReplica-1)
	require.NoError(t, w.Write(batch))
	require.NoError(t, w.Close())
	_, recovered := openWAL(t, options)
	require.Equal(t, &LogState{
		Replica: testReplica, Checkpoint: []byte("snapshot"), CheckpointIndex: 10,
	}, recovered.Logs[1])
}

func TestBatchLargerThanSegment(t *testing.T) {
	options := newTestOptions(vfs.NewMemFS())
	w, _ := openWAL(t, options)
	require.NoError(t, w.Write(makeEntryBatch(1, 1, 9, 1<<20)))
	require.NoError(t, w.Close())
	w, _ = openWAL(t, options)
	entries, err := w.ReadEntries(1, 1, 10, math.MaxInt64)
	require.NoError(t, err)
	require.Equal(t, makeEntries(1, 9, 1<<20), entries)
}

func TestBatchesShareAnFsyncAndHungFsyncIsVisible(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewFaultFS(vfs.NewMemFS())
		w, _ := openWAL(t, newTestOptions(fileSystem))
		fileSystem.SetFaults(vfs.Faults{FsyncDelay: time.Hour})
		var order []uint64
		for index := uint64(1); index <= 5; index++ {
			w.Submit(makeEntryBatch(1, index, 1, 100), func(error) { order = append(order, index) })
			time.Sleep(time.Second)
		}
		require.InDelta(t, 5*time.Second, w.SyncDelay(), float64(time.Millisecond))
		require.EqualValues(t, 5*(100+entryHeaderBytes+recordHeaderBytes), w.PendingBytes())
		require.Zero(t, w.DurablePosition())

		fileSystem.SetFaults(vfs.Faults{})
		time.Sleep(5 * time.Second)
		synctest.Wait()
		require.Equal(t, []uint64{1, 2, 3, 4, 5}, order)
		require.EqualValues(t, 2, w.DurablePosition())
		require.Zero(t, w.PendingBytes())
		require.LessOrEqual(t, w.SyncDelay(), slowSyncDelay, "an idle WAL must notice that the disk recovered")
	})
}

func TestHungFsyncOfASealIsVisible(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewFaultFS(vfs.NewMemFS())
		w, _ := openWAL(t, newTestOptions(fileSystem))
		require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 100)))
		fileSystem.SetFaults(vfs.Faults{FsyncDelay: time.Hour})
		defer fileSystem.SetFaults(vfs.Faults{})
		time.Sleep(sealDelay + time.Second)
		w.Submit(makeEntryBatch(1, 2, 1, 100), func(error) {})
		time.Sleep(4 * time.Second)
		require.InDelta(t, 5*time.Second, w.SyncDelay(), float64(time.Millisecond))
	})
}

func TestFailedFsyncIsFatalAndNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		options := newTestOptions(fileSystem)
		var fatalCount, syncCount atomic.Int32
		options.OnFatal = func(error) { fatalCount.Add(1) }
		w, _ := openWAL(t, options)
		synctest.Wait()
		fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OpSync && syncCount.Add(1) == 1 {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, w.Write(makeEntryBatch(1, 1, 1, 10)), syscall.EIO)
		require.ErrorIs(t, w.Write(makeEntryBatch(1, 1, 1, 10)), syscall.EIO)
		require.ErrorIs(t, w.Close(), syscall.EIO)
		require.EqualValues(t, 1, fatalCount.Load())
		require.EqualValues(t, 1, syncCount.Load())
		require.Zero(t, w.DurablePosition())
	})
}

// A killed process can leave a complete frame that is not durable. Open returns it, so the node may vouch for it.
func TestOpenMakesRecoveredDataDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		synctest.Wait()
		fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OpSync {
				return syscall.EINTR
			}
			return nil
		})
		require.Error(t, w.Write(makeEntryBatch(1, 1, 1, 10)))
		require.Error(t, w.Close())
		fileSystem.SetHook(nil)
		_, beforePowerLoss := openWAL(t, newTestOptions(fileSystem))
		_, afterPowerLoss := openWAL(t, newTestOptions(fileSystem.CrashClone(nil)))
		require.Len(t, beforePowerLoss.Logs, 1)
		require.Equal(t, beforePowerLoss.Logs, afterPowerLoss.Logs)
	})
}

func TestValuesDoNotAdvancePosition(t *testing.T) {
	w, _ := openWAL(t, newTestOptions(vfs.NewMemFS()))
	batch := NewBatch()
	batch.SetValue("key", []byte("value"))
	require.NoError(t, w.Write(batch))
	require.Zero(t, w.DurablePosition())
}

func TestCloseWritesPendingBatches(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	w, _ := openWAL(t, newTestOptions(fileSystem))
	for index := uint64(1); index <= 100; index++ {
		w.Submit(makeEntryBatch(1, index, 1, 1000), nil)
	}
	require.NoError(t, w.Close())
	require.ErrorIs(t, w.Write(NewBatch()), ErrClosed)
	_, recovered := openWAL(t, newTestOptions(fileSystem.CrashClone(nil)))
	require.Len(t, recovered.Logs[1].Entries, 100)
}

func TestCopiedDirectoryIsReportedUntilCleared(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	options := newTestOptions(fileSystem)
	w, _ := openWAL(t, options)
	require.NoError(t, w.Close())
	for path, data := range readFiles(t, fileSystem) {
		require.NoError(t, vfs.WriteFileAtomic(fileSystem, path, data))
	}
	for round, isExpected := range []bool{true, true, false} {
		w, recovered := openWAL(t, options)
		require.Equal(t, isExpected, recovered.IsRollbackPossible)
		require.Empty(t, recovered.Values)
		batch := NewBatch()
		if round == 1 {
			batch.ClearRollbackMark()
		}
		require.NoError(t, w.Write(batch))
		require.NoError(t, w.Close())
	}
}
