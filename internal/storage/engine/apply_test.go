package engine

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

func TestReadsAfterApplyAndTrim(t *testing.T) {
	fs := vfs.NewMemFS()
	h := newHistory(t, 1, 400)
	n := startReplica(t, fs, h, 400)
	hash := n.requireHistory(testLog, h)
	n.checkpoint(testLog)
	fileCount := len(listFiles(t, fs))

	h.addTrim(t)
	n.applyUpTo(testLog, h, 401)
	require.Equal(t, hash, n.requireHistory(testLog, h))
	require.Eventually(t, func() bool { return len(listFiles(t, fs)) < fileCount/2 }, waitTimeout, time.Millisecond)

	first := h.sequencer.FirstOffset()
	next := h.sequencer.NextOffset()
	_, err := n.Read(testLog, first-1, next, 1, 1)
	require.ErrorIs(t, err, store.ErrTrimmed)
	for timestamp, expected := range map[int64]uint64{0: first, h.records[next-2].Timestamp: next - 2, 1 << 60: next} {
		offset, found, err := n.FindOffsetByTime(testLog, timestamp)
		require.NoError(t, err)
		require.Equal(t, expected, offset)
		require.Equal(t, expected < next, found)
	}
	_, err = n.ComputeHash(context.Background(), testLog, next+1)
	require.ErrorIs(t, err, ErrNotApplied)
	_, err = n.Read(testLog+1, 0, 1, 1, 1)
	require.ErrorIs(t, err, ErrUnknownLog)
	status, err := n.Status(testLog)
	require.NoError(t, err)
	require.Equal(t, Status{
		AppliedIndex: 401, FirstOffset: first, FirstLocalOffset: first, NextOffset: next,
		StoredBytes: status.StoredBytes, EndByte: status.EndByte,
	}, status)
	require.Greater(t, status.EndByte, status.StoredBytes, "a trim must not lower EndByte")
}

func TestEvictedEntriesAreReadFromWAL(t *testing.T) {
	h := newHistory(t, 1, 0)
	h.addAppends(t, 80, 20<<10)
	n := startReplica(t, vfs.NewMemFS(), h, 0)
	task := h.getTask(0, 80)
	for i := range task.Entries {
		batch := wal.NewBatch()
		batch.AddEntries(testLog, testReplica, []raft.Entry{task.Entries[i].Entry})
		require.NoError(t, n.wal.Write(batch))
		if i%7 != 0 {
			task.Entries[i].Data = nil
		}
	}
	n.Submit(testLog, task)
	n.waitForIndex(n.applied, testLog, 80)
	n.requireHistory(testLog, h)
}

func TestFullDiskStallsApplyAndLosesNothing(t *testing.T) {
	fs := vfs.NewMemFS()
	h := newHistory(t, 1, 50)
	n := startReplica(t, fs, h, 10)
	n.open(testLog + 1)
	var failureCount atomic.Int64
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpWrite && strings.HasPrefix(path, storePath) {
			failureCount.Add(1)
			return vfs.ErrNoSpace
		}
		return nil
	})
	// Apply goes on until the buffers have to be written.
	n.applyUpTo(testLog+1, h, 10)
	require.Eventually(t, func() bool { return failureCount.Load() >= 2 }, waitTimeout, time.Millisecond)
	n.Submit(testLog, h.getTask(10, 50))
	n.Submit(testLog+1, h.getTask(10, 50))
	n.RequestCheckpoint(testLog)
	n.RequestCheckpoint(testLog + 1)
	require.Eventually(t, func() bool { return failureCount.Load() >= 8 }, waitTimeout, time.Millisecond)
	require.Positive(t, startReplica(t, vfs.NewMemFS(), h, 0).pull(n, 1))
	require.Positive(t, n.Delay())
	n.delete(testLog + 1)
	require.EqualValues(t, 10, n.getIndex(n.applied, testLog))
	require.Zero(t, n.getIndex(n.checkpointed, testLog))

	fs.SetHook(nil)
	n.waitForIndex(n.checkpointed, testLog, 10)
	n.waitForIndex(n.applied, testLog, 50)
	n.requireHistory(testLog, h)
}

func TestHungFsyncBlocksOnlyThatCheckpoint(t *testing.T) {
	fs := vfs.NewMemFS()
	h := newHistory(t, 1, 200)
	n := startReplica(t, fs, h, 10)
	entered := make(chan struct{})
	released := make(chan struct{})
	block := sync.OnceFunc(func() {
		close(entered)
		<-released
	})
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpSync && strings.HasPrefix(path, storePath+"/2-") {
			block()
		}
		return nil
	})
	n.RequestCheckpoint(testLog)
	<-entered

	n.applyUpTo(testLog, h, 200)
	n.requireHistory(testLog, h)
	require.Positive(t, startReplica(t, vfs.NewMemFS(), h, 0).pull(n, 1))
	n.open(testLog + 1)
	n.applyUpTo(testLog+1, h, 100)
	n.checkpoint(testLog + 1)
	n.delete(testLog + 1)
	require.Zero(t, n.getIndex(n.checkpointed, testLog))

	close(released)
	n.checkpoint(testLog)
}

// TestSlowFsyncsOverlap runs on a fake clock. One fsync after another would take 100 s.
func TestSlowFsyncsOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logCount = 500
		fs := vfs.NewMemFS()
		h := newHistory(t, 1, 2)
		n := startNode(t, fs)
		for i := range ids.LogID(logCount) {
			n.open(testLog + i)
			n.applyUpTo(testLog+i, h, 2)
		}
		fs.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpSync && filepath.Ext(path) == ".seg" {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		})
		for i := range ids.LogID(logCount) {
			n.RequestCheckpoint(testLog + i)
		}
		time.Sleep(10 * time.Second)
		for i := range ids.LogID(logCount) {
			require.EqualValues(t, 2, n.getIndex(n.checkpointed, testLog+i))
		}
	})
}

func TestFailedFsyncStopsTheEngine(t *testing.T) {
	fs := vfs.NewMemFS()
	h := newHistory(t, 1, 10)
	n := startReplica(t, fs, h, 10)
	injected := errors.New("injected fsync failure")
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpSync && filepath.Ext(path) == ".seg" {
			return injected
		}
		return nil
	})
	n.RequestCheckpoint(testLog)
	require.ErrorIs(t, <-n.failures, injected)
	fs.SetHook(nil)
	n.RequestCheckpoint(testLog)
	n.close()
	require.Zero(t, n.getIndex(n.checkpointed, testLog))
	require.Empty(t, startNode(t, fs).recovered.Logs)
}

func TestDeleteAndOrphans(t *testing.T) {
	fs := vfs.NewMemFS()
	h := newHistory(t, 1, 100)
	n := startReplica(t, fs, h, 100)
	end := n.getEnd()
	n.checkpoint(testLog)
	// restartWithoutWAL keeps only the store, as a node does that inherits the files of its former self.
	restartWithoutWAL := func() {
		n.close()
		require.NoError(t, fs.RemoveAll("/wal"))
		n = startNode(t, fs)
	}
	restartWithoutWAL()

	// A new replica of the log starts with the bytes of the old one.
	n.open(testLog)
	position, err := n.ImportPosition(testLog)
	require.NoError(t, err)
	require.Equal(t, end, position)
	_, _, err = n.tryOpen(testLog)
	require.Error(t, err)
	require.NoError(t, n.RemoveOrphans())
	n.applyUpTo(testLog, h, 100)
	n.requireHistory(testLog, h)

	restartWithoutWAL()
	require.NotEmpty(t, listFiles(t, fs))
	require.NoError(t, n.RemoveOrphans())
	require.Empty(t, listFiles(t, fs))

	n.open(testLog)
	n.applyUpTo(testLog, h, 100)
	n.RequestCheckpoint(testLog)
	n.delete(testLog)
	require.Empty(t, listFiles(t, fs))
	require.Empty(t, startNode(t, fs.CrashClone(nil)).recovered.Logs)
}

// The throttle tests run on the fake clock of synctest, so they do not depend on the machine's speed.
func TestThrottleIsSharedFairly(t *testing.T) {
	for _, throttle := range []Throttle{{BytesPerSecond: 100 * 1050}, {EntriesPerSecond: 100}} {
		synctest.Test(t, func(t *testing.T) {
			h := newHistoryInFormat(t, 1, 0, false) // All its entries have one size.
			h.addAppends(t, 500, 1000)
			n := startReplica(t, vfs.NewMemFS(), h, 0)
			const quietLog = testLog + 1
			n.open(quietLog)
			n.open(ids.CatalogLog)
			n.SetThrottle(throttle)
			n.Submit(testLog, h.getTask(0, 500))
			n.Submit(quietLog, h.getTask(0, 20))
			n.Submit(ids.CatalogLog, h.getTask(0, 500))

			time.Sleep(2 * time.Second)
			require.EqualValues(t, 500, n.getIndex(n.applied, ids.CatalogLog))
			require.EqualValues(t, 20, n.getIndex(n.applied, quietLog))
			status, err := n.Status(testLog)
			require.NoError(t, err)
			require.InDelta(t, 180, status.AppliedIndex, 10)
			require.Greater(t, n.Delay(), time.Second)

			// A checkpoint in the middle of a task reports no more than OnApplied has.
			n.RequestCheckpoint(testLog)
			synctest.Wait()
			n.SetThrottle(Throttle{})
			synctest.Wait()
			require.EqualValues(t, 500, n.getIndex(n.applied, testLog))
			n.requireHistory(testLog, h)
			for range 3 {
				time.Sleep(delayWindow)
				n.Delay()
			}
			require.Zero(t, n.Delay())
		})
	}
}

func TestThrottleOfOneLogSparesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t, 1, 100)
		n := startReplica(t, vfs.NewMemFS(), h, 0)
		n.open(testLog + 1)
		n.SetThrottle(Throttle{BytesPerSecond: 1e-9, Log: testLog})
		n.Submit(testLog, h.getTask(0, 100))
		for index := range uint64(100) {
			time.Sleep(50 * time.Millisecond)
			n.applyUpTo(testLog+1, h, index+1)
		}
		require.Zero(t, n.getIndex(n.applied, testLog))
		require.Less(t, n.Delay(), 50*time.Millisecond)
	})
}

func TestSliceNeverEndsBeforeConfiguration(t *testing.T) {
	entries := make([]checkpoint.CommittedEntry, 6)
	for i := range entries {
		entries[i].Size = maxSliceBytes
	}
	log := &appliedLog{tasks: []task{{ApplyTask: checkpoint.ApplyTask{Entries: entries}}}}
	require.Len(t, cutSlice(log, Throttle{}).Entries, 1)
	entries[3].Kind = raft.EntryConfig
	require.Len(t, cutSlice(log, Throttle{}).Entries, 4)
}

func FuzzDecodeAppliedState(f *testing.F) {
	h := newHistory(f, 1, 20)
	saved, _, err := startReplica(f, vfs.NewMemFS(), h, 20).Snapshot(testLog)
	require.NoError(f, err)
	f.Add(saved.Sequencer, saved.Store)
	f.Fuzz(func(t *testing.T, sequencerState, storeState []byte) {
		state, err := apply.DecodeState(checkpoint.Checkpoint{Sequencer: sequencerState, Store: storeState})
		if err == nil && len(storeState) > 0 {
			require.Equal(t, storeState, state.CreateCheckpoint().Store)
		}
	})
}
