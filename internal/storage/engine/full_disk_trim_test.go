package engine

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestTrimRemovesSegmentsWhileAnotherLogCannotFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		h := newHistory(t, 1, 200)
		n := startReplica(t, fs, h, h.getLastIndex())
		n.checkpoint(testLog)
		n.open(testLog + 1)
		firstPath := storePath + "/" + listFiles(t, fs)[0]
		var hasFlushFailed atomic.Bool
		fs.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpWrite && strings.HasPrefix(path, storePath) {
				hasFlushFailed.Store(true)
				return vfs.ErrNoSpace
			}
			return nil
		})
		defer time.Sleep(time.Second) // The flusher ends after the close of its store.
		defer n.close()
		n.Submit(testLog+1, h.getTask(0, 200))
		time.Sleep(time.Second)
		require.True(t, hasFlushFailed.Load())

		h.addTrim(t)
		n.applyUpTo(testLog, h, h.getLastIndex())
		n.waitForTrim()
		_, err := fs.Stat(firstPath)
		require.ErrorContains(t, err, "not exist")
	})
}

// failStoreWrites lets only the WAL write to fs.
func failStoreWrites(fs *vfs.MemFS) {
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpWrite && strings.HasPrefix(path, storePath) {
			return vfs.ErrNoSpace
		}
		return nil
	})
}

// submitRange submits the entries of h in (low, high] as small tasks, and announces their trims.
func (n *testNode) submitRange(log ids.LogID, h *history, low, high uint64) {
	for _, entry := range h.entries[low:high] {
		if entry.Result.Outcome == sequencer.OutcomeTrimmed {
			n.AnnounceTrim(log, entry.Result.Offset)
		}
	}
	for ; low < high; low += 16 {
		n.Submit(log, h.getTask(low, min(low+16, high)))
	}
}

// requireRestart checks that a replica on fs gets the keys of its checkpoint, and then all retained records of h.
func requireRestart(t *testing.T, fs *vfs.MemFS, h *history) {
	n := startNode(t, fs)
	defer n.close()
	saved, keys := n.open(testLog)
	require.Len(t, keys, h.liveKeyCounts[saved.Index-1])
	_, err := n.Scrub(t.Context(), testLog, iosched.Snapshot)
	require.NoError(t, err)
	n.applyUpTo(testLog, h, h.getLastIndex())
	n.requireHistory(testLog, h)
}

func TestTrimRemovesSegmentsBehindRecordsThatCannotBeWritten(t *testing.T) {
	const durableIndex = 300
	// The first count fits the buffers, so only the checkpoint stalls. With the second, so does apply.
	for _, laterAppendCount := range []int{20, 400} {
		for seed := range uint64(10) {
			synctest.Test(t, func(t *testing.T) {
				fs := vfs.NewMemFS()
				h := newHistory(t, seed, durableIndex+laterAppendCount)
				h.addTrim(t)
				n := startReplica(t, fs, h, durableIndex)
				defer time.Sleep(time.Second) // The flusher ends after the close of its store.
				defer n.close()
				n.waitForTrim()
				expiredPaths := listSegments(t, fs)[:4]
				failStoreWrites(fs)
				n.submitRange(testLog, h, durableIndex, h.getLastIndex())
				time.Sleep(5 * time.Second)
				for _, path := range expiredPaths {
					require.NotContains(t, listSegments(t, fs), path, "laterAppendCount=%d seed=%d", laterAppendCount, seed)
				}
				_, err := n.Read(testLog, 0, math.MaxUint64, 1, 1)
				require.ErrorIs(t, err, store.ErrTrimmed)
				_, err = n.LookupKey(testLog, []byte("key-1"), math.MaxUint64, math.MaxInt, math.MaxInt)
				require.NoError(t, err)
				requireRestart(t, fs.CrashClone(nil), h)

				fs.SetHook(nil)
				n.waitForIndex(n.applied, testLog, h.getLastIndex())
				n.waitForTrim()
				n.requireHistory(testLog, h)
				requireRestart(t, fs.CrashClone(nil), h)
			})
		}
	}
}

func TestTrimOfAllRecordsPassesTheStalledAppendsOfManyLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		h := newHistory(t, 1, 30)
		n := startNodeWithOptions(t, "/wal", Options{FS: fs, Directory: storePath})
		defer time.Sleep(time.Second) // The flusher ends after the close of its store.
		defer n.close()
		n.open(testLog)
		n.applyUpTo(testLog, h, 30)
		n.waitForTrim()
		failStoreWrites(fs)
		h.addAppends(t, 20, 100_000)
		n.submitRange(testLog, h, 30, 50)
		time.Sleep(time.Second)
		for log := testLog + 1; log <= testLog+maxWorkers; log++ {
			n.open(log)
			n.submitRange(log, h, 0, 10)
		}
		h.addAppends(t, 10, 100)
		for h.sequencer.KeyCount() > 0 {
			h.addEntry(t, raft.EntryControl, sequencer.EncodeControl(sequencer.CommandAdvanceTime, 0))
		}
		h.addTrim(t)
		n.submitRange(testLog, h, 50, h.getLastIndex())
		time.Sleep(5 * time.Second)
		isOfTestLog := func(name string) bool { return strings.HasPrefix(name, fmt.Sprintf("%x-", uint64(testLog))) }
		require.False(t, slices.ContainsFunc(listFiles(t, fs), isOfTestLog))
		h.addAppends(t, 30, 100)
		requireRestart(t, fs.CrashClone(nil), h)
	})
}
