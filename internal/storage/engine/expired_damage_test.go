package engine

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/repair"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// startLongSegmentReplica returns a replica of h that has all records up to its first trim in one segment.
func startLongSegmentReplica(t *testing.T, fs vfs.FS, h *history) *testNode {
	n := startNodeWithOptions(t, "/wal", Options{FS: fs, Directory: storePath, BlockBytes: 256})
	n.open(testLog)
	n.applyUpTo(testLog, h, h.getLastIndex())
	n.waitForTrim()
	return n
}

// startTrimmedSource returns a source that has removed the first segments of h.
func startTrimmedSource(t *testing.T, h *history) repair.Source {
	peer := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	peer.waitForTrim()
	return func(from store.Position) (store.Chunk, error) { return peer.Export(testLog, from, make([]byte, 1500)) }
}

func newTrimmedHistory(t *testing.T, seed uint64) *history {
	h := newHistory(t, seed, 300)
	h.addTrim(t)
	return h
}

// Only segments of frame version 1 differ between replicas.
func TestScrubRemovesDamagedExpiredRecordsThatNoSourceHas(t *testing.T) {
	h := newHistoryInFormat(t, 1, 300, false)
	h.addTrim(t)
	h.addAppends(t, 20, 100)
	source := startTrimmedSource(t, h)
	for name, damagedBytes := range map[string]int64{"expired records": 100, "whole segment": math.MaxInt32} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMemFS()
			n := startLongSegmentReplica(t, fs, h)
			// Without its index, a damaged segment with live keys makes the node replace the replica.
			require.NoError(t, fs.SyncAll(storePath))
			damagedPath := listSegments(t, fs)[0]
			require.NoError(t, fs.SetUnreadable(damagedPath, 0, damagedBytes))
			var mutex sync.Mutex
			var crashes []*vfs.MemFS
			random := rand.New(rand.NewPCG(1, 1))
			fs.SetHook(func(operation vfs.Operation, _ string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation != vfs.OpRead && damagedBytes < math.MaxInt32 {
					crashes = append(crashes, fs.CrashClone(random))
				}
				return nil
			})
			_, err := n.Scrub(t.Context(), testLog, iosched.Maintenance, source)
			require.NoError(t, err)
			n.requireHistory(testLog, h)
			n.waitForTrim()
			require.NotContains(t, listSegments(t, fs), damagedPath)
			n.close()

			startReplica(t, fs.CrashClone(nil), h, h.getLastIndex()).requireHistory(testLog, h)
			for _, crashed := range crashes {
				restarted := startReplica(t, crashed, h, h.getLastIndex())
				_, err := restarted.Scrub(t.Context(), testLog, iosched.Maintenance, source)
				require.NoError(t, err)
				restarted.requireHistory(testLog, h)
				restarted.close()
			}
		})
	}
}

func TestScrubKeepsDamagedRecordsThatOnlyTheSourceHasRemoved(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := vfs.NewMemFS()
	n := startLongSegmentReplica(t, fs, h)
	expected := listSegments(t, fs)
	require.NoError(t, fs.SetUnreadable(expected[0], 0, 100))
	_, err := n.Scrub(t.Context(), testLog, iosched.Maintenance, startTrimmedSource(t, newTrimmedHistory(t, 1)))
	require.ErrorIs(t, err, store.ErrCorrupt)
	n.waitForTrim()
	require.Equal(t, expected, listSegments(t, fs))
}

func TestScrubTakesNoStartOfAnotherHistory(t *testing.T) {
	fs := vfs.NewMemFS()
	n := startLongSegmentReplica(t, fs, newTrimmedHistory(t, 1))
	expected := listSegments(t, fs)
	require.NoError(t, fs.SetUnreadable(expected[0], 0, math.MaxInt32))
	repairedBytes, err := n.Scrub(t.Context(), testLog, iosched.Maintenance, startTrimmedSource(t, newTrimmedHistory(t, 2)))
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.Zero(t, repairedBytes)
	n.waitForTrim()
	require.Equal(t, expected, listSegments(t, fs))
}

func TestDamagedExpiredRecordHidesNoRetainedOneAfterARestart(t *testing.T) {
	h := newHistory(t, 1, 0)
	h.hasLongSegments = true
	h.addAppends(t, 300, 100)
	h.addTrim(t)
	fs := vfs.NewMemFS()
	n := startLongSegmentReplica(t, fs, h)
	for _, appendCount := range []int{0, 0, 20, 0} {
		n.close()
		require.NoError(t, fs.SyncAll(storePath))
		fs = fs.CrashClone(nil)
		require.NoError(t, fs.SetUnreadable(listSegments(t, fs)[0], 0, 100))
		h.addAppends(t, appendCount, 100)
		n = startLongSegmentReplica(t, fs, h)
		n.requireRetainedRecords(testLog, h)
		offset, _, err := n.FindOffsetByTime(testLog, 0)
		require.NoError(t, err)
		require.Equal(t, h.sequencer.FirstOffset(), offset)
		_, err = n.ComputeHash(t.Context(), testLog, h.sequencer.NextOffset())
		require.ErrorIs(t, err, store.ErrCorrupt, "a verification still reports the damage")
	}
}
