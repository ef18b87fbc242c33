package engine

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestComputeHashFindsAnUnlinkedSegment(t *testing.T) { checkLostSegment(t, vfs.FS.Remove) }

func TestComputeHashFindsAReplacedSegment(t *testing.T) {
	checkLostSegment(t, func(fs vfs.FS, path string) error { return vfs.WriteFileAtomic(fs, path, nil) })
}

func checkLostSegment(t *testing.T, loseFile func(fs vfs.FS, path string) error) {
	h := newHistory(t, 1, 100)
	fs := vfs.NewMemFS()
	n := startNodeWithOptions(t, "/wal", Options{FS: fs, Directory: storePath})
	n.open(testLog)
	n.applyUpTo(testLog, h, 100)
	n.requireHistory(testLog, h)
	require.NoError(t, loseFile(fs, listSegments(t, fs)[0]))
	_, err := n.ComputeHash(t.Context(), testLog, h.sequencer.NextOffset())
	require.ErrorIs(t, err, store.ErrCorrupt)
}

func TestScrubContinuesAfterDamageThatNoSourceHas(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, h, 300)
	n.waitForTrim()
	h.addTrim(t)
	peer := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	peer.waitForTrim()
	makeStoreUnreadable(t, fs)
	_, err := n.Scrub(t.Context(), testLog, iosched.Maintenance, func(from store.Position) (store.Chunk, error) {
		return peer.Export(testLog, from, make([]byte, 1500))
	})
	require.ErrorIs(t, err, store.ErrCorrupt)
	records, err := n.Read(testLog, h.sequencer.FirstOffset(), math.MaxUint64, math.MaxInt, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, h.records[h.sequencer.FirstOffset():], records)
}

func TestFailedSalvageKeepsTheSegments(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := createStoreWithGap(t, h)
	expected := listSegments(t, fs)
	n := startReplica(t, fs, h, 0)
	saved, err := n.CreateSalvageCheckpoint(testLog, nil, 1<<40, testKeyWindow)
	require.NoError(t, err)
	makeStoreUnreadable(t, fs)
	require.ErrorIs(t, n.InstallSalvage(t.Context(), testLog, saved), store.ErrCorrupt)
	require.Equal(t, expected, listSegments(t, fs))
	extent, err := n.FindStoredExtent(testLog)
	require.NoError(t, err)
	require.EqualValues(t, len(h.records), extent.End.Offset)
}
