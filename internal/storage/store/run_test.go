package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// openWithoutCheckpoint opens the files of s again, and also returns the end that FindExtent finds.
func openWithoutCheckpoint(t *testing.T, s *Store) (opened *Store, foundEnd Position) {
	options := s.directory.options
	options.Scheduler = nil
	directory, _ := openStores(t, options, 0)
	extent, err := directory.FindExtent(s.name)
	require.NoError(t, err)
	opened, err = directory.Open(s.name, Extent{Start: extent.Start, End: extent.Start})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened, extent.End
}

func listUnlinkedExtents(t *testing.T, s *Store) (extents []Extent) {
	runs, err := s.ListUnlinkedRuns()
	require.NoError(t, err)
	for _, run := range runs {
		extents = append(extents, run.Extent)
	}
	return extents
}

// requireRunAfterDamage checks s, which has the stream of m with damage to the appends in [firstIndex, nextIndex).
func requireRunAfterDamage(t *testing.T, m *model, s *Store, firstIndex, nextIndex int) {
	s, foundEnd := openWithoutCheckpoint(t, s)
	runs, err := s.ListUnlinkedRuns()
	require.NoError(t, err)
	last := runs[len(runs)-1]
	require.Equal(t, m.positions[nextIndex].Byte, last.Start.Byte)
	require.Equal(t, m.getEnd(), last.End)
	if isMasked := s.segments[0].salt != noSalt; isMasked {
		require.Len(t, runs, 1)
		require.True(t, last.IsVerified)
		require.Equal(t, m.getEnd(), foundEnd)
		require.Equal(t, m.positions[firstIndex], s.Extent().End)
	} else {
		require.False(t, slices.ContainsFunc(runs, func(run Run) bool { return run.IsVerified }))
		require.Zero(t, foundEnd)
		require.Zero(t, s.Extent().End)
	}
}

func TestSuccessorIsFoundAfterAnyBitFlipInAHeader(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		m, s := createKeyedStore(t, format, "a")
		data := readFile(t, s)
		for bit := range uint64(8 * frame(m.stream).headerSize()) {
			damagedByte := m.positions[1].Byte + bit/8
			writeFile(t, s, []byte{data[damagedByte] ^ 1<<(bit%8)}, damagedByte)
			requireRunAfterDamage(t, m, s, 1, 2)
			writeFile(t, s, data, 0)
		}
	})
}

func TestSuccessorIsFoundAfterDestroyedFramesOfAnySize(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		// The successor's header takes every position around the end of the first search window.
		for sizeBytes := scanBufferSize - 4*version2HeaderSize; sizeBytes < scanBufferSize; sizeBytes++ {
			m := newEmptyModel(format)
			m.addBatch(Batch{RecordCount: 1, Records: make([]byte, sizeBytes)}, 0)
			m.extend(1, 2)
			s := createStore(t, format, m)
			writeFile(t, s, make([]byte, m.positions[1].Byte), 0)
			requireRunAfterDamage(t, m, s, 0, 1)
		}
	})
}

func TestTrimmedFramesOfAReusedFileAreNoRun(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		m := newEmptyModel(format)
		m.extend(1, 98)
		s := createStore(t, format, m)
		formerContent := readFile(t, s)
		require.NoError(t, s.RemoveBefore(s.PlanTrim(m.getEnd().Offset)))
		m.extend(2, 2)
		m.writeFrames(t, s, 98, 100)
		syncStore(t, s)
		sizeBytes := m.getEnd().Byte - m.positions[98].Byte
		writeFile(t, s, formerContent[sizeBytes:], sizeBytes)
		s, foundEnd := openWithoutCheckpoint(t, s)
		require.Equal(t, m.getEnd(), foundEnd)
		require.Empty(t, listUnlinkedExtents(t, s))
	})
}

// The foreign frames replace any range of blocks, and are older or newer, and have more or fewer records.
func TestForeignBlocksNeverSetTheEndOfAStore(t *testing.T) {
	const blockCount = 4
	create := func(t *testing.T, format fileFormat, timestamp int64, recordBytes int) (*model, *Store) {
		m := newEmptyModel(format)
		for len(m.stream) < blockCount*vfs.BlockBytes-2000 {
			m.addBatch(Batch{Timestamp: timestamp, RecordCount: 1, Records: bytes.Repeat([]byte{byte(10 * timestamp)}, recordBytes)},
				uint64(timestamp))
		}
		return m, createStore(t, format, m)
	}
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		m, s := create(t, format, 2, 300)
		original := readFile(t, s)
		for variant := range 4 {
			_, other := create(t, format, int64(1+variant&2), 1+1000*(variant&1))
			foreign := slices.Grow(readFile(t, other), blockCount*vfs.BlockBytes)
			for low := uint64(0); low < blockCount*vfs.BlockBytes; low += vfs.BlockBytes {
				for high := low + vfs.BlockBytes; high <= blockCount*vfs.BlockBytes && high-low < blockCount*vfs.BlockBytes; high += vfs.BlockBytes {
					writeFile(t, s, original, 0)
					writeFile(t, s, foreign[low:high], low)
					var expected Position
					for index, end := range m.positions[1:] {
						if format != unmaskedFormat && (end.Byte <= low || m.positions[index].Byte >= high) {
							expected = end
						}
					}
					opened, foundEnd := openWithoutCheckpoint(t, s)
					require.Equal(t, expected, foundEnd, "variant=%d low=%d high=%d", variant, low, high)
					require.Contains(t, m.positions, opened.Extent().End)
				}
			}
		}
	})
}

func TestFrameInsideARecordNeverJoinsTheStream(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		_, inner := createKeyedStore(t, format, "a")
		m := newEmptyModel(format)
		m.addBatch(Batch{RecordCount: 1, Records: readFile(t, inner)}, 'a')
		s := createStore(t, format, m)
		writeFile(t, s, make([]byte, frameHeaderSize), m.getEnd().Byte-uint64(len(readFile(t, inner)))-frameHeaderSize)
		s, foundEnd := openWithoutCheckpoint(t, s)
		require.NoError(t, s.AttachUnconnected())
		require.Zero(t, s.Extent().End.Offset)
		require.Zero(t, foundEnd.Offset)
		require.Equal(t, format == unmaskedFormat, len(listUnlinkedExtents(t, s)) > 0)
	})
}

func TestIndexLinksTheFramesOfAnUnmaskedFileWithoutACheckpoint(t *testing.T) {
	m := newVersion1Model(1, indexedFrameCount)
	_, s := writeIndexedFrames(t, m)
	writeFile(t, s, make([]byte, frameHeaderSize), m.positions[indexedFrameCount/2].Byte)
	s, foundEnd := openWithoutCheckpoint(t, s)
	require.Equal(t, m.getEnd(), foundEnd)
	require.Equal(t, m.positions[indexedFrameCount/2], s.Extent().End)
}

// A store without a checkpoint has a hole, and then gets the stream again, with restarts.
func TestWritesKeepTheFramesBeyondAHole(t *testing.T) {
	const frameCount = 120
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewMemFS()
		m := newModel(seed, frameCount)
		_, s := openStore(t, fs, Extent{})
		m.writeFrames(t, s, 0, frameCount)
		require.NoError(t, s.Flush())
		damagedIndex := 1 + random.IntN(frameCount/2)
		damaged, err := s.getViewAt(m.positions[damagedIndex], m.getEnd())
		require.NoError(t, err)
		require.NoError(t, fs.FlipBit(damaged.data.path, int64(m.positions[damagedIndex].Byte-damaged.start.Byte+10)))
		// A second hole stops the scan of a restart.
		last, err := s.getViewAt(m.positions[frameCount-20], m.getEnd())
		require.NoError(t, err)
		require.NoError(t, fs.FlipBit(last.data.path, int64(m.positions[frameCount-20].Byte-last.start.Byte+10)))

		_, s = openStore(t, fs, Extent{})
		for s.Extent().End != m.getEnd() {
			low := slices.Index(m.positions, s.Extent().End)
			m.writeFrames(t, s, low, min(low+1+random.IntN(4), frameCount))
			syncStore(t, s)
			for index := max(damagedIndex+1, low+5); index < frameCount; index++ {
				if chunk, err := s.ExportUnlinked(m.positions[index], make([]byte, 100)); index != frameCount-20 {
					require.NoError(t, err, "seed=%d index=%d end=%+v", seed, index, s.Extent().End)
					require.True(t, bytes.HasPrefix(m.stream[chunk.Start.Byte:], chunk.Frames))
				}
			}
			if random.IntN(10) == 0 {
				_, s = openStore(t, fs, s.Extent())
			}
		}
		syncStore(t, s)
		_, s = openStore(t, fs.CrashClone(nil), s.Extent())
		m.requireReads(t, s, s.Extent())
	}
}

func TestAnotherHistoryReplacesTheFilesBeyondAHole(t *testing.T) {
	for seed := range uint64(6) {
		fs := vfs.NewMemFS()
		old, current := newModel(seed, 40), newModel(seed, 40)
		old.extend(10, 60)
		current.extend(11, 100)
		_, s := openStore(t, fs, Extent{})
		old.writeFrames(t, s, 0, 100)
		syncStore(t, s)
		damaged, err := s.getViewAt(old.positions[39], old.getEnd())
		require.NoError(t, err)
		require.NoError(t, errors.Join(damaged.sealed.unlink(), fs.FlipBit(damaged.data.path, int64(old.positions[39].Byte-damaged.start.Byte))))

		_, s = openStore(t, fs, Extent{End: old.positions[39]})
		for low := 39; low < 140; low += 10 {
			current.writeFrames(t, s, low, min(low+10, 140))
			syncStore(t, s)
			extent := s.Extent()
			_, s = openStore(t, fs, extent)
			require.Equal(t, extent, s.Extent())
		}
		current.requireReads(t, s, s.Extent())
	}
}

func TestTruncateAtTheEndRemovesTheRuns(t *testing.T) {
	m, s := createKeyedStore(t, version2Format, "a")
	writeFile(t, s, []byte{0xff}, m.positions[3].Byte-1)
	s, _ = openWithoutCheckpoint(t, s)
	require.NotEmpty(t, listUnlinkedExtents(t, s))
	require.NoError(t, s.Truncate(s.Extent().End))
	require.Empty(t, listUnlinkedExtents(t, s))
	require.Equal(t, m.positions[2], s.Extent().End)
}
