package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// evictAllFrames returns a store that has evicted the first frameCount frames of m, and has no other.
func evictAllFrames(t *testing.T, fs vfs.FS, m *model, frameCount int) *Store {
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, frameCount)
	end := s.Extent().End
	require.Equal(t, end, s.PlanTrim(end.Offset))
	syncStore(t, s)
	require.NoError(t, s.EvictBefore(end, 0))
	return s
}

func TestWhollyEvictedStoreKeepsItsStart(t *testing.T) {
	const evictedCount, frameCount = 40, 60
	for name, writtenCount := range map[string]int{"no later frame": evictedCount, "buffered frames": frameCount} {
		t.Run(name, func(t *testing.T) {
			fs, m := vfs.NewMemFS(), newModel(1, frameCount)
			s := evictAllFrames(t, fs, m, evictedCount)
			start, storeName := m.positions[evictedCount], s.Name()
			m.writeFrames(t, s, evictedCount, writtenCount)
			s.Close()

			directory, err := OpenDirectory(s.directory.options)
			require.NoError(t, err)
			require.Equal(t, map[uint64]Position{storeName.Generation: start}, directory.ListStores(storeName.Log))
			s, err = directory.OpenCheckpoint(storeName, Extent{Start: start, End: start}, 0, nil, 0)
			require.NoError(t, err)
			m.writeFrames(t, s, evictedCount, frameCount)
			syncStore(t, s)
			require.NoError(t, s.EvictBefore(start, start.Offset))
			m.requireReads(t, s, Extent{Start: start, End: m.getEnd()})
		})
	}
}

func TestTrimRemovesTheStartMarker(t *testing.T) {
	fs, m := vfs.NewMemFS(), newModel(1, 40)
	s := evictAllFrames(t, fs, m, 40)
	markerPath := s.getActive().data.path
	_, err := fs.Stat(markerPath)
	require.NoError(t, err)
	require.NoError(t, s.RemoveBefore(m.getEnd()))
	_, err = fs.Stat(markerPath)
	require.Error(t, err)
}
