package engine

import (
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// A replica that installs a snapshot inside a segment must write the same seal as one that wrote its header.
func TestSegmentFilesAreEqualAfterASnapshotAtAnyEntry(t *testing.T) {
	h := newHistoryInFormat(t, 1, 120, true)
	h.addSeal(t)
	readSegments := func(n *testNode, fs vfs.FS) (contents [][]byte) {
		n.applyUpTo(testLog, h, h.getLastIndex())
		n.waitForTrim()
		for _, path := range listSegments(t, fs) {
			content, err := vfs.ReadFile(fs, path)
			require.NoError(t, err)
			contents = append(contents, []byte(path), content)
		}
		return contents
	}
	sourceFS := vfs.NewMemFS()
	expected := readSegments(startReplica(t, sourceFS, h, 0), sourceFS)
	require.Greater(t, len(expected), 4)
	source := startReplica(t, vfs.NewMemFS(), h, 0)
	for index := uint64(1); index < h.getLastIndex(); index++ {
		source.applyUpTo(testLog, h, index)
		fs := vfs.NewMemFS()
		n := startReplica(t, fs, h, 0)
		n.pull(source, math.MaxInt)
		require.NoError(t, n.install(source))
		require.Equal(t, expected, readSegments(n, fs), "index=%d", index)
		n.close()
	}
}

func TestHashAndDigestDoNotDependOnALaterSeal(t *testing.T) {
	h := newHistoryInFormat(t, 1, 20, true)
	behind := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	nextOffset := h.sequencer.NextOffset()
	expectedHash := behind.requireHistory(testLog, h)
	digest, err := behind.GetDigest(testLog)
	require.NoError(t, err)
	ahead := startReplica(t, vfs.NewMemFS(), h, 0)
	for _, addEntries := range []func(){func() { h.addSeal(t) }, func() { h.addAppends(t, 5, 100) }} {
		addEntries()
		ahead.applyUpTo(testLog, h, h.getLastIndex())
		hash, err := ahead.ComputeHash(t.Context(), testLog, nextOffset)
		require.NoError(t, err)
		require.Equal(t, expectedHash, hash)
		require.NoError(t, ahead.CheckDigest(t.Context(), testLog, digest))
	}
}

func TestSalvageWithoutAWALContinuesFromTheLastSealAndFrame(t *testing.T) {
	for name, laterCount := range map[string]int{"sealed": 0, "open": 10} {
		t.Run(name, func(t *testing.T) {
			h := newHistoryInFormat(t, 1, 100, true)
			h.addEntry(t, raft.EntryClient, sequencer.EncodeSetCursor("reader", 7))
			h.addAppends(t, 1, 100)
			h.addSeal(t)
			h.addAppends(t, laterCount, 100)
			fs := vfs.NewMemFS()
			n := startReplica(t, fs, h, h.getLastIndex())
			n.waitForTrim()
			original, _, err := n.Snapshot(testLog)
			require.NoError(t, err)
			n.close()
			require.NoError(t, fs.RemoveAll("/wal"))

			n = startReplica(t, fs, h, 0)
			salvaged, err := n.CreateSalvageCheckpoint(testLog, nil, 1<<40, testKeyWindow)
			require.NoError(t, err)
			require.NoError(t, n.InstallSalvage(t.Context(), testLog, salvaged))
			n.requireHistory(testLog, h)
			require.Len(t, n.installedKeys.Keys, h.sequencer.KeyCount())
			expected, err := apply.DecodeState(original)
			require.NoError(t, err)
			actual, err := apply.DecodeState(salvaged)
			require.NoError(t, err)
			require.Equal(t, map[string]uint64{"reader": 7}, actual.Sequencer.Cursors())
			require.Equal(t, expected.Sequencer.LogTime(), actual.Sequencer.LogTime())
			require.Equal(t, expected.Sequencer.TotalBytes(), actual.Sequencer.TotalBytes())
			require.Equal(t, laterCount > 0, actual.Sequencer.IsSegmentOpen())
			require.Equal(t, expected.Segment, actual.Segment)
			require.Equal(t, expected.RecordsHash, actual.RecordsHash)
		})
	}
}

func TestRecordsThatAreNotLocalDoNotCountAsTrimmed(t *testing.T) {
	h := newHistoryInFormat(t, 1, 100, true)
	h.addAppends(t, 40, 1) // They outlast the keys of the first segment.
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, h, h.getLastIndex())
	n.waitForTrim()
	state, err := n.loadDurableState(testLog)
	require.NoError(t, err)
	state.Extent.Start = n.findView(testLog).store.PlanTrim(70)
	state.FirstKeyOffset = state.Extent.Start.Offset
	_, err = n.rewriteCheckpoint(testLog, testReplica, &state)
	require.NoError(t, err)
	n.close()

	n = startReplica(t, fs, h, 0)
	status, err := n.Status(testLog)
	require.NoError(t, err)
	require.Positive(t, status.FirstLocalOffset)
	require.Zero(t, status.FirstOffset)
	require.Zero(t, n.GetFirstOffset(testLog), "a leader would propose a trim")
	_, readErr := n.Read(testLog, 0, math.MaxUint64, 1, math.MaxInt)
	_, _, searchErr := n.FindOffsetByTime(testLog, 0)
	_, lookupErr := n.LookupKey(testLog, []byte("absent"), math.MaxUint64, 1, math.MaxInt)
	for _, err := range []error{readErr, searchErr, lookupErr} {
		require.ErrorIs(t, err, ErrNotLocal)
	}
	records, err := n.Read(testLog, status.FirstLocalOffset, math.MaxUint64, math.MaxInt, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, h.records[status.FirstLocalOffset:], records)
}

// The segment after the seal starts at the checkpoint's next offset, but beyond its end.
func TestSourceTrimAfterASealThatNoCheckpointCovers(t *testing.T) {
	h := newHistoryInFormat(t, 1, 80, true)
	fs := vfs.NewMemFS()
	receiver := startReplica(t, fs, h, h.getLastIndex())
	receiver.waitForTrim()
	h.addSeal(t)
	receiver.applyUpTo(testLog, h, h.getLastIndex())
	h.addAppends(t, 300, 100)
	h.addTrim(t)
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	fs.SetHook(func(vfs.Operation, string) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, fs.CrashClone(nil))
		return nil
	})
	for range 2 {
		receiver.announceTrim(h, func(*SourceTrim) {})
	}
	status, err := receiver.Status(testLog)
	require.NoError(t, err)
	require.Zero(t, status.StoredBytes)
	receiver.close()
	for _, crashed := range crashes {
		restarted := startReplica(t, crashed, h, h.getLastIndex())
		restarted.requireHistory(testLog, h)
		restarted.close()
	}
}

// A new replica would otherwise report a digest that the survivor does not find in its store.
func TestSalvageThatEndsAfterAHeaderHasTheHashOfTheLastRecords(t *testing.T) {
	for _, legacyCount := range []int{0, 20} {
		h := newHistoryInFormat(t, 1, legacyCount, false)
		h.addUpgrade(t)
		fs := vfs.NewMemFS()
		n := startReplica(t, fs, h, h.getLastIndex())
		expectedHash := n.getEnd().Hash
		h.addAppends(t, 1, 1000)
		n.applyUpTo(testLog, h, h.getLastIndex())
		n.waitForTrim()
		n.close()
		require.NoError(t, fs.RemoveAll("/wal"))
		paths := listSegments(t, fs)
		require.NoError(t, fs.FlipBit(paths[len(paths)-1], 500))

		salvaged, err := startReplica(t, fs, h, 0).CreateSalvageCheckpoint(testLog, nil, 1<<40, testKeyWindow)
		require.NoError(t, err)
		state, err := apply.DecodeState(salvaged)
		require.NoError(t, err)
		require.True(t, state.Sequencer.IsSegmentOpen())
		require.Equal(t, expectedHash, state.RecordsHash, "legacyCount=%d", legacyCount)
	}
}
