package engine

import (
	"context"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// requireEqualReplicas checks that receiver has the records, keys and state of source, also after a restart.
func requireEqualReplicas(t *testing.T, h *history, source, receiver *testNode, receiverFS *vfs.MemFS) {
	t.Helper()
	restarted := startNode(t, receiverFS.CrashClone(nil))
	_, keys := restarted.open(testLog)
	require.Len(t, keys, h.sequencer.KeyCount())
	keys = slices.DeleteFunc(keys, func(key sequencer.Key) bool { return key.Offset < receiver.installedKeys.FirstOffset })
	require.True(t, slices.Equal(keys, receiver.installedKeys.Keys))

	h.addAppends(t, 20, 100)
	source.applyUpTo(testLog, h, h.getLastIndex())
	for _, n := range []*testNode{receiver, restarted} {
		n.applyUpTo(testLog, h, h.getLastIndex())
		require.Equal(t, source.requireHistory(testLog, h), n.requireHistory(testLog, h))
	}
}

func TestTransferResumesAfterRestart(t *testing.T) {
	for _, isTrimmed := range []bool{false, true} {
		h := newHistory(t, 1, 400)
		if isTrimmed {
			h.addTrim(t)
		}
		h.addAppends(t, 200, 100)
		source := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
		source.waitForTrim()

		fs := vfs.NewMemFS()
		receiver := startReplica(t, fs, h, 50)
		receiver.checkpoint(testLog)
		missingBytes := source.getEnd().Byte - receiver.getEnd().Byte
		byteCount := receiver.pull(source, 8)
		require.ErrorIs(t, receiver.install(source), ErrIncompleteSnapshot)
		receiver.close()

		receiver = startReplica(t, fs, h, 70)
		records, err := receiver.Read(testLog, 0, math.MaxUint64, math.MaxInt, math.MaxInt)
		require.NoError(t, err)
		require.Equal(t, h.records[:receiver.getEnd().Offset], records)
		byteCount += receiver.pull(source, math.MaxInt)
		if isTrimmed {
			require.Less(t, uint64(byteCount), missingBytes)
		} else {
			require.EqualValues(t, missingBytes, byteCount)
		}

		require.NoError(t, receiver.install(source))
		require.ErrorIs(t, receiver.install(source), ErrStaleSnapshot)
		for _, name := range listFiles(t, fs) {
			require.Equal(t, isTrimmed, strings.HasPrefix(name, "2-1-"), name)
		}
		requireEqualReplicas(t, h, source, receiver, fs)
	}
}

func TestStagedImportSurvivesPowerLossUntilApplyOvertakesIt(t *testing.T) {
	h := newHistory(t, 1, 400)
	fs := vfs.NewMemFS()
	h.addTrim(t)
	source := startReplica(t, vfs.NewMemFS(), h, 401)
	receiver := startReplica(t, fs, h, 20)
	source.waitForTrim()
	receiver.pull(source, 2)
	expected, err := receiver.ImportPosition(testLog)
	require.NoError(t, err)
	receiver.checkpoint(testLog)

	fs = fs.CrashClone(nil)
	receiver = startReplica(t, fs, h, 20)
	actual, err := receiver.ImportPosition(testLog)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	receiver.applyUpTo(testLog, h, 401)
	receiver.waitForTrim()
	for _, name := range listFiles(t, fs) {
		require.True(t, strings.HasPrefix(name, "2-0-"), name)
	}
	receiver.requireHistory(testLog, h)
}

func TestInstallLoadsOnlyTheKeysThatTheReplicaHasNotApplied(t *testing.T) {
	h := newHistory(t, 1, 200)
	fs := vfs.NewMemFS()
	source := startReplica(t, vfs.NewMemFS(), h, 200)
	receiver := startReplica(t, fs, h, 195)
	appliedOffset := receiver.getEnd().Offset
	receiver.pull(source, math.MaxInt)
	require.NoError(t, receiver.install(source))
	require.Equal(t, appliedOffset, receiver.installedKeys.FirstOffset)
	require.NotEmpty(t, receiver.installedKeys.Keys)
	require.Less(t, len(receiver.installedKeys.Keys), h.sequencer.KeyCount())
	requireEqualReplicas(t, h, source, receiver, fs)
}

func TestRefusedSnapshotChangesNothing(t *testing.T) {
	h := newHistory(t, 1, 200)
	source := startReplica(t, vfs.NewMemFS(), h, 150)
	receiver := startReplica(t, vfs.NewMemFS(), h, 20)
	receiver.refusesSnapshots = true
	receiver.pull(source, math.MaxInt)
	require.ErrorIs(t, receiver.install(source), ErrStaleSnapshot)
	status, err := receiver.Status(testLog)
	require.NoError(t, err)
	require.EqualValues(t, 20, status.AppliedIndex)
	receiver.applyUpTo(testLog, h, 200)
	receiver.requireHistory(testLog, h)
}

func TestStopEndsUnansweredInstall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t, 1, 20)
		fs := vfs.NewMemFS()
		source := startReplica(t, vfs.NewMemFS(), h, 20)
		receiver := startReplica(t, fs, h, 0)
		receiver.pull(source, math.MaxInt)
		released := make(chan struct{})
		defer close(released)
		fs.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OpSync && !strings.HasPrefix(path, storePath) {
				<-released
			}
			return nil
		})
		result := make(chan error)
		go func() { result <- receiver.install(source) }()
		synctest.Wait()
		receiver.Stop()
		require.ErrorIs(t, <-result, ErrUnknownLog)
	})
}

func TestInstallOvertakesThrottledTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t, 1, 200)
		source := startReplica(t, vfs.NewMemFS(), h, 150)
		receiver := startReplica(t, vfs.NewMemFS(), h, 0)
		receiver.SetThrottle(Throttle{BytesPerSecond: 1})
		receiver.Submit(testLog, h.getTask(0, 200))
		synctest.Wait()
		receiver.pull(source, math.MaxInt)
		require.NoError(t, receiver.install(source))
		receiver.SetThrottle(Throttle{})
		receiver.waitForIndex(receiver.applied, testLog, 200)
		receiver.requireHistory(testLog, h)
	})
}

func TestApplyAndImportRunConcurrently(t *testing.T) {
	h := newHistory(t, 1, 1000)
	fs := vfs.NewMemFS()
	source := startReplica(t, vfs.NewMemFS(), h, 1000)
	receiver := startReplica(t, fs, h, 0)
	for low := uint64(0); low < 900; low += 10 {
		receiver.Submit(testLog, h.getTask(low, low+10))
		receiver.RequestCheckpoint(testLog)
		receiver.pull(source, int(low/10%3))
	}
	receiver.pull(source, math.MaxInt)
	require.NoError(t, receiver.install(source))
	requireEqualReplicas(t, h, source, receiver, fs)
}

func TestDivergedImportIsReplaced(t *testing.T) {
	stale := newHistory(t, 1, 50)
	h := newHistory(t, 1, 50)
	stale.addAppends(t, 200, 90)
	h.addAppends(t, 100, 100)
	staleSource := startReplica(t, vfs.NewMemFS(), stale, 250)
	source := startReplica(t, vfs.NewMemFS(), h, 150)
	startReceiver := func(chunkCount int) *testNode {
		receiver := startReplica(t, vfs.NewMemFS(), h, 30)
		receiver.pull(staleSource, chunkCount)
		return receiver
	}

	t.Run("by apply", func(t *testing.T) {
		receiver := startReceiver(math.MaxInt)
		receiver.applyUpTo(testLog, h, 150)
		require.Equal(t, source.requireHistory(testLog, h), receiver.requireHistory(testLog, h))
		_, err := receiver.Import(context.Background(), testLog, store.Chunk{Start: staleSource.getEnd()})
		require.ErrorIs(t, err, store.ErrDiverged)
	})
	t.Run("after export", func(t *testing.T) {
		receiver := startReceiver(4)
		from, err := receiver.ImportPosition(testLog)
		require.NoError(t, err)
		_, err = source.Export(testLog, from, nil)
		require.ErrorIs(t, err, store.ErrDiverged)
		require.NoError(t, receiver.DiscardImport(testLog))
		receiver.pull(source, math.MaxInt)
		require.NoError(t, receiver.install(source))
		receiver.requireHistory(testLog, h)
	})
	t.Run("by install", func(t *testing.T) {
		receiver := startReceiver(math.MaxInt)
		require.ErrorIs(t, receiver.install(source), store.ErrDiverged)
		receiver.pull(source, math.MaxInt)
		require.NoError(t, receiver.install(source))
		receiver.requireHistory(testLog, h)
	})
}

func TestImportWaitsForSyncAtItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		n := startReplica(t, fs, newHistory(t, 1, 0), 0)
		released := make(chan struct{})
		fs.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OpSync {
				<-released
			}
			return nil
		})
		log, err := n.getLog(testLog)
		require.NoError(t, err)
		n.applyUpTo(testLog, newHistory(t, 1, 1), 1)
		require.NoError(t, n.countImport(context.Background(), log, maxUnsyncedImportBytes-1))
		ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
		defer cancel()
		require.ErrorIs(t, n.countImport(ctx, log, 1), context.DeadlineExceeded)
		close(released)
		require.NoError(t, n.countImport(context.Background(), log, 1))
	})
}

func TestScrubRepairsFromPeer(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := vfs.NewMemFS()
	peer := startReplica(t, vfs.NewMemFS(), h, 300)
	n := startReplica(t, fs, h, 300)
	n.checkpoint(testLog)
	for _, name := range listFiles(t, fs) {
		file, err := fs.Open(filepath.Join(storePath, name), vfs.ReadWrite)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 300)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	ctx := context.Background()
	_, err := n.ComputeHash(ctx, testLog, h.sequencer.NextOffset())
	require.ErrorIs(t, err, store.ErrCorrupt)
	_, err = n.Scrub(ctx, testLog, iosched.Maintenance)
	require.ErrorIs(t, err, store.ErrCorrupt)

	repairedBytes, err := n.Scrub(ctx, testLog, iosched.Maintenance, func(from store.Position) (store.Chunk, error) {
		return peer.Export(testLog, from, make([]byte, 1000))
	})
	require.NoError(t, err)
	require.Positive(t, repairedBytes)
	require.Equal(t, peer.requireHistory(testLog, h), n.requireHistory(testLog, h))
}

// TestCrashAtEveryOperation cuts the power before each write, sync, creation and removal of a run with
// checkpoints, trims and both kinds of snapshot. The replica must restart at or after the last reported
// checkpoint, with that index's keys, and reach the source's state by applying the remaining entries.
func TestCrashAtEveryOperation(t *testing.T) {
	h := newHistory(t, 1, 200)
	h.addTrim(t)
	h.addAppends(t, 350, 100)
	h.addTrim(t)
	h.addAppends(t, 40, 100)
	nearSource := startReplica(t, vfs.NewMemFS(), h, 300)
	farSource := startReplica(t, vfs.NewMemFS(), h, 570)
	farSource.waitForTrim()

	type crash struct {
		fs            *vfs.MemFS
		reportedIndex uint64
	}
	var crashes []crash
	var mutex sync.Mutex
	fs := vfs.NewMemFS()
	random := rand.New(rand.NewPCG(1, 1))
	n := startReplica(t, fs, h, 0)
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if index := n.getIndex(n.checkpointed, testLog); operation != vfs.OpRead {
			crashes = append(crashes, crash{fs.CrashClone(nil), index}, crash{fs.CrashClone(random), index})
		}
		return nil
	})
	for _, index := range []uint64{40, 120, 210} {
		n.applyUpTo(testLog, h, index)
		n.checkpoint(testLog)
	}
	for _, source := range []*testNode{nearSource, farSource} {
		n.pull(source, math.MaxInt)
		require.NoError(t, n.install(source))
		n.OnCheckpoint(testLog, n.getIndex(n.applied, testLog))
	}
	require.Contains(t, listFiles(t, fs)[0], "2-1-", "the second snapshot must not connect to the first")
	n.applyUpTo(testLog, h, h.getLastIndex())
	n.checkpoint(testLog)
	expectedHash := n.requireHistory(testLog, h)
	n.close()

	require.Greater(t, len(crashes), 200)
	for i, c := range crashes {
		restarted := startNode(t, c.fs)
		saved, keys := restarted.open(testLog)
		require.GreaterOrEqual(t, saved.Index, c.reportedIndex, "crash=%d", i)
		if saved.Index > 0 {
			require.Len(t, keys, h.liveKeyCounts[saved.Index-1], "crash=%d", i)
			require.Equal(t, testConfiguration, saved.Configuration)
		}
		_, err := restarted.Scrub(context.Background(), testLog, iosched.Maintenance)
		require.NoError(t, err, "crash=%d", i)
		restarted.Submit(testLog, h.getTask(saved.Index, h.getLastIndex()))
		restarted.waitForIndex(restarted.applied, testLog, h.getLastIndex())
		assert.Equal(t, expectedHash, restarted.requireHistory(testLog, h), "crash=%d", i)
		restarted.close()
	}
}
