package store

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// openWithoutCheckpoint returns a store whose only segment begins at start and has data, and the end of its inspection.
func openWithoutCheckpoint(t *testing.T, start Position, data []byte) (opened *Store, inspectedEnd Position) {
	fs := vfs.NewMemFS()
	directory, _ := openStores(t, Options{FS: fs}, 0)
	name := Name{Log: 2}
	require.NoError(t, vfs.WriteFileAtomic(fs, directory.getSegmentPath(name, segmentName{start: start})+dataSuffix, data))
	directory, _ = openStores(t, Options{FS: fs}, 0)
	extent, err := directory.FindExtent(name)
	require.NoError(t, err)
	inspected, err := directory.Inspect(name, extent, 0)
	require.NoError(t, err)
	defer inspected.Close()
	opened, err = directory.Open(name, Extent{Start: start, End: start})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened, inspected.Extent().End
}

func listUnlinkedExtents(t *testing.T, s *Store) (extents []Extent) {
	runs, err := s.ListUnlinkedRuns()
	require.NoError(t, err)
	for _, run := range runs {
		extents = append(extents, run.Extent)
	}
	return extents
}

// requireRunAfterDamage checks data, which is the stream of m with damage to the frames in [firstIndex, nextIndex).
func requireRunAfterDamage(t *testing.T, m *model, data []byte, firstIndex, nextIndex int) {
	s, inspectedEnd := openWithoutCheckpoint(t, Position{}, data)
	require.Equal(t, m.getEnd(), inspectedEnd)
	require.Equal(t, m.positions[firstIndex], s.Extent().End)
	expected := Extent{Start: m.positions[nextIndex], End: m.getEnd()}
	expected.Start.Timestamp = m.positions[firstIndex].Timestamp
	require.Equal(t, []Extent{expected}, listUnlinkedExtents(t, s))
}

func TestSuccessorIsFoundAfterAnyBitFlipInAHeader(t *testing.T) {
	m := newVersion1Model(1, 4)
	for bit := range uint64(8 * frameHeaderSize) {
		data := slices.Clone(m.stream)
		data[m.positions[1].Byte+bit/8] ^= 1 << (bit % 8)
		requireRunAfterDamage(t, m, data, 1, 2)
	}
}

func TestSuccessorIsFoundAfterDestroyedFramesOfAnySize(t *testing.T) {
	// The successor's header takes every position around the end of the first search window.
	for sizeBytes := scanBufferSize - 3*frameHeaderSize; sizeBytes < scanBufferSize; sizeBytes++ {
		stream, end := AppendFrame(nil, Position{}, Batch{RecordCount: 1, Records: make([]byte, sizeBytes)})
		m := &model{upgradeIndex: math.MaxInt, stream: stream, positions: []Position{{}, end}}
		m.extend(1, 2)
		clear(m.stream[:end.Byte])
		requireRunAfterDamage(t, m, m.stream, 0, 1)
	}
}

func TestTrimmedFramesOfAReusedFileAreNoRun(t *testing.T) {
	m := newVersion1Model(1, 100)
	start := m.positions[98]
	data := slices.Clone(m.stream[:start.Byte])
	copy(data, m.stream[start.Byte:])
	s, inspectedEnd := openWithoutCheckpoint(t, start, data)
	require.Equal(t, m.getEnd(), inspectedEnd)
	require.Empty(t, listUnlinkedExtents(t, s))
}

// buildTwoFrames returns a stream whose offsets and boundaries depend only on the length of records.
func buildTwoFrames(timestamp int64, records []byte) (stream []byte) {
	var end Position
	for range 2 {
		stream, end = AppendFrame(stream, end, Batch{Timestamp: timestamp, RecordCount: 1, Records: records})
	}
	return stream
}

func TestOlderFrameOfAnotherLogIsNoRun(t *testing.T) {
	var former []byte
	var formerEnd Position
	for range 4 {
		former, formerEnd = AppendFrame(former, formerEnd, Batch{Timestamp: 1, RecordCount: 1, Records: []byte("former")})
	}
	copy(former, buildTwoFrames(2, []byte("latest")))
	s, inspectedEnd := openWithoutCheckpoint(t, Position{}, former)
	require.EqualValues(t, 2, inspectedEnd.Offset)
	require.Empty(t, listUnlinkedExtents(t, s))
}

func TestNewerLastBlockOfAShorterLogIsNoRun(t *testing.T) {
	var data []byte
	var end Position
	for len(data) <= 2*vfs.BlockBytes {
		data, end = AppendFrame(data, end, Batch{Timestamp: 1, RecordCount: 1, Records: []byte("own")})
	}
	data = append(data[:2*vfs.BlockBytes], buildTwoFrames(2, []byte("foreign"))...)
	s, inspectedEnd := openWithoutCheckpoint(t, Position{}, data)
	require.Equal(t, end.Offset-1, inspectedEnd.Offset)
	require.Empty(t, listUnlinkedExtents(t, s))
}

func TestLongerRunAfterAForeignStartOfTwoBlocksIsKept(t *testing.T) {
	buildStream := func(timestamp int64, recordBytes, minBytes int) (data []byte, end Position) {
		for len(data) < minBytes {
			data, end = AppendFrame(data, end, Batch{Timestamp: timestamp, RecordCount: 1, Records: make([]byte, recordBytes)})
		}
		return data, end
	}
	data, end := buildStream(2, 1000, 6*vfs.BlockBytes)
	foreign, _ := buildStream(1, 1, 2*vfs.BlockBytes)
	copy(data, foreign[:2*vfs.BlockBytes])
	s, _ := openWithoutCheckpoint(t, Position{}, data)
	extents := listUnlinkedExtents(t, s)
	require.Len(t, extents, 1)
	require.Equal(t, end, extents[0].End)
}

func TestFrameInsideADamagedRecordWithAnIntactHeaderIsNoRun(t *testing.T) {
	data := buildTwoFrames(0, buildTwoFrames(0, []byte("inner")))
	data[frameHeaderSize] ^= 1
	s, _ := openWithoutCheckpoint(t, Position{}, data)
	extents := listUnlinkedExtents(t, s)
	require.Len(t, extents, 1)
	require.EqualValues(t, len(data)/2, extents[0].Start.Byte)
}

func TestFrameOfAFormerUseOrInsideARecordNeverJoinsTheStream(t *testing.T) {
	former, current := buildTwoFrames(0, []byte("former")), buildTwoFrames(0, []byte("latest"))
	outer := buildTwoFrames(0, former)
	for _, testCase := range []struct{ stream, data []byte }{
		{current, slices.Concat(current[:frameHeaderSize+3], former[frameHeaderSize+3:])},
		{outer, slices.Concat(make([]byte, frameHeaderSize), former)},
	} {
		s, inspectedEnd := openWithoutCheckpoint(t, Position{}, testCase.data)
		require.NoError(t, s.AttachUnconnected())
		require.Zero(t, s.Extent().End)

		inspected, err := s.directory.Inspect(s.name, Extent{End: inspectedEnd}, 0)
		require.NoError(t, err)
		linkedEnd, err := inspected.FindLinkedEnd()
		require.NoError(t, err)
		require.Zero(t, linkedEnd)
		_, err = inspected.Verify(Position{}, inspectedEnd, make([]byte, vfs.BlockBytes))
		require.ErrorIs(t, err, ErrCorrupt)
		_, err = inspected.Repair(Chunk{Frames: testCase.stream}, inspectedEnd)
		require.ErrorIs(t, err, ErrDiverged)
		inspected.Close()
	}
}

func TestIntactRecordAfterDamageInItsIndexBlockIsReadable(t *testing.T) {
	m := newVersion1Model(1, 20)
	s, end := openWithoutCheckpoint(t, Position{}, m.stream)
	file, err := s.directory.options.FS.Open(s.directory.getSegmentPath(s.name, segmentName{})+dataSuffix, vfs.ReadWrite)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^m.stream[frameHeaderSize]}, frameHeaderSize)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = s.Read(Query{From: m.positions[1].Offset, Until: end.Offset, MaxRecords: 1, MaxBytes: 1}, end)
	require.NoError(t, err)
}
