package store

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func (m *model) requireBoundaries(t *testing.T, s *Store, extent Extent) {
	t.Helper()
	retained := slices.DeleteFunc(slices.Clone(m.boundaries), func(b Boundary) bool {
		return b.Byte <= extent.Start.Byte || b.Byte > extent.End.Byte
	})
	padded := slices.Concat([]Boundary{{}}, retained, []Boundary{{}})
	for _, target := range append(slices.Clone(m.boundaries), Boundary{Progress: Progress{LogTime: -1}}) {
		for _, isPast := range []func(Boundary) bool{
			func(b Boundary) bool { return b.LogTime > target.LogTime },
			func(b Boundary) bool { return b.TotalBytes > target.TotalBytes },
			func(b Boundary) bool { return b.Offset > target.Offset },
		} {
			count := len(slices.DeleteFunc(slices.Clone(retained), isPast))
			last, next, err := s.FindBoundary(t.Context(), iosched.Maintenance, extent.End, isPast)
			require.NoError(t, err)
			require.Equal(t, padded[count:count+2], []Boundary{last, next})
		}
	}
}

func TestFindBoundaryMatchesModel(t *testing.T) {
	for seed := range uint64(3) {
		fs := vfs.NewMemFS()
		m := newModel(seed, 150)
		_, s := openStore(t, fs, Extent{})
		m.writeFrames(t, s, 0, 150)
		m.requireBoundaries(t, s, s.Extent())
		syncStore(t, s)
		m.requireBoundaries(t, s, Extent{End: m.positions[40]})
		require.NoError(t, s.RemoveBefore(s.PlanTrim(m.positions[80].Offset)))
		_, s = openStore(t, fs, s.Extent())
		m.requireBoundaries(t, s, s.Extent())
	}
}

func TestOffsetHasAPositionForEachSealAndHeader(t *testing.T) {
	m := newModel(0, 60)
	_, s := openStore(t, vfs.NewMemFS(), Extent{})
	m.writeFrames(t, s, 0, 60)
	expected := map[uint64][]Position{0: {{}}}
	for _, boundary := range m.boundaries {
		expected[boundary.Offset] = append(expected[boundary.Offset], boundary.Position)
		require.NoError(t, s.CheckPosition(boundary.Position))
	}
	for offset := range m.getEnd().Offset + 1 {
		positions, err := s.ListOffsetPositions(t.Context(), iosched.Maintenance, offset, m.getEnd())
		require.NoError(t, err)
		require.Equal(t, expected[offset], positions)
	}
}

func TestFindEventTimeReadsOnlyTheBlockWithTheResult(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(0, 300)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 300)
	syncStore(t, s)
	var readCount int
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRead && strings.HasSuffix(path, dataSuffix) {
			readCount++
		}
		return nil
	})
	offset, err := s.FindEventTime(500, 0, m.getEnd())
	require.NoError(t, err)
	require.EqualValues(t, slices.IndexFunc(m.records, func(r record.Stored) bool { return r.EventTime() >= 500 }), offset)
	require.Equal(t, 1, readCount)
}

func TestQueriesPassAGapInTheOffsets(t *testing.T) {
	const firstOffset, laterOffset = 1 << 40, 1 << 50
	fs := vfs.NewMemFS()
	m := newUpgradedModel(0, 0, 0, 1)
	for _, offset := range []uint64{firstOffset, laterOffset} {
		m.addBatch(Batch{Offset: offset, RecordCount: 1, Records: record.Append(nil, record.Record{Key: []byte("k")})}, offset)
	}
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 2)
	for range 2 {
		for from, expected := range map[uint64][]uint64{
			0: {firstOffset, laterOffset}, 7: {firstOffset, laterOffset}, firstOffset + 1: {laterOffset}, laterOffset: {laterOffset},
		} {
			query := Query{From: from, Until: math.MaxUint64, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt}
			records, err := s.Read(query, m.getEnd())
			require.NoError(t, err)
			require.Len(t, records, len(expected))
			for index, r := range records {
				require.Equal(t, expected[index], r.Offset)
			}
			matches, err := s.LookupKey([]byte("k"), query, m.getEnd())
			require.NoError(t, err)
			slices.Reverse(matches)
			require.Equal(t, records, matches)
		}
		matches, err := s.LookupKey([]byte("k"), Query{Until: laterOffset - 1, MaxRecords: 9, MaxBytes: 999}, m.getEnd())
		require.NoError(t, err)
		require.Len(t, matches, 1)
		syncStore(t, s)
		_, s = openStore(t, fs, s.Extent())
	}
}

func TestReplicasHaveEqualFilesWhateverTheirChunks(t *testing.T) {
	m := newUpgradedModel(1, 3000, 0, 3*minInPlaceBytes)
	var expected map[string][]byte
	for _, stepCount := range []int{1, 7, 400, 3000} {
		fs := vfs.NewMemFS()
		_, s := openStore(t, fs, Extent{})
		for low := 0; low < 3000; low += stepCount {
			high := min(low+stepCount, 3000)
			chunk := m.getChunk(low, high)
			chunk.Frames = append(make([]byte, 0, len(chunk.Frames)+vfs.BlockBytes), chunk.Frames...)
			require.NoError(t, s.Import(chunk, m.positions[high]))
		}
		syncStore(t, s)
		requireIntactFrames(t, s, s.Extent())
		files := map[string][]byte{}
		for _, name := range listFiles(t, fs) {
			if strings.HasSuffix(name, dataSuffix) {
				files[name], _ = vfs.ReadFile(fs, testPath+"/"+name)
			}
		}
		if expected == nil {
			expected = files
		}
		require.Greater(t, len(files), 2)
		require.Equal(t, expected, files)
	}
}
