package store

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// fillFrom fills the missing ranges of s, newest first, and calls afterPiece after each piece.
func fillFrom(t *testing.T, s, source *Store, afterPiece func()) {
	for ranges := s.ListMissingRanges(s.Extent()); len(ranges) > 0; ranges = s.ListMissingRanges(s.Extent()) {
		missing := ranges[len(ranges)-1]
		start, err := source.FindPieceStart(missing.End, missing.Start.Byte, 4*shortSegmentBytes)
		require.NoError(t, err)
		if start.Byte < missing.Start.Byte {
			start = missing.Start
		}
		piece, err := s.directory.OpenPiece(s.name.Log, Extent{Start: start, End: missing.End})
		require.NoError(t, err)
		for piece.Position() != missing.End {
			chunk, err := source.Export(piece.Position(), source.Extent().End, make([]byte, 2000))
			require.NoError(t, err)
			require.NoError(t, piece.Import(chunk))
		}
		require.NoError(t, piece.Finish(t.Context(), iosched.Snapshot, (*Store).Sync))
		require.NoError(t, s.Fill(piece))
		piece.Close()
		afterPiece()
	}
}

// createTail returns a store that lacks the appends of m from 10 to 100 before the end, and one that has all.
func createTail(t *testing.T, m *model, fs vfs.FS, frameCount int) (s, source *Store) {
	_, source = openStore(t, vfs.NewMemFS(), Extent{})
	m.writeFrames(t, source, 0, frameCount)
	_, s = openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 10)
	syncStore(t, s)
	require.NoError(t, s.Skip(m.positions[frameCount-100], nil))
	m.writeFrames(t, s, frameCount-100, frameCount)
	for range 4 {
		syncStore(t, s)
	}
	return s, source
}

func TestFetchedSegmentsTakeNoMemory(t *testing.T) {
	const frameCount = 2000
	m := newUpgradedModel(1, frameCount, 0, shortSegmentBytes)
	s, source := createTail(t, m, vfs.NewMemFS(), frameCount)
	fillFrom(t, s, source, func() { require.Len(t, s.segments, residentSegmentCount) })
	require.Greater(t, s.manifest.Len(), 200)
	m.requireReads(t, s, source.Extent())
}

func TestMissingRangeOutlastsTheLossOfItsFileOrOfTheManifest(t *testing.T) {
	const frameCount = 200
	m := newUpgradedModel(1, frameCount, 0, shortSegmentBytes)
	for _, suffix := range []string{"-4" + dataSuffix, manifestSuffix} {
		fs := vfs.NewMemFS()
		s, source := createTail(t, m, fs, frameCount)
		expected := s.ListMissingRanges(s.Extent())
		s.Close()
		for _, name := range listFiles(t, fs) {
			if strings.HasSuffix(name, suffix) {
				require.NoError(t, fs.Remove(filepath.Join(testPath, name)))
			}
		}
		_, s = openStore(t, fs, source.Extent())
		require.Equal(t, expected, s.ListMissingRanges(s.Extent()))
		_, err := s.Read(Query{From: expected[0].Start.Offset, Until: expected[0].End.Offset, MaxRecords: 1}, s.Extent().End)
		require.ErrorIs(t, err, ErrNotLocal)
		_, err = s.LookupKey([]byte("absent"), Query{Until: s.Extent().End.Offset, MaxRecords: 1}, s.Extent().End)
		require.ErrorIs(t, err, ErrNotLocal)
		fillFrom(t, s, source, func() {})
		m.requireReads(t, s, source.Extent())
	}
}
