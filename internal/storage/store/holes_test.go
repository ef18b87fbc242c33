package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const keyedFrameCount = 8

type fileFormat string

const (
	unmaskedFormat  fileFormat = "unmasked"
	convertedFormat fileFormat = "converted"
	version2Format  fileFormat = "version 2"
)

var (
	maskedFormats = []fileFormat{convertedFormat, version2Format}
	allFormats    = []fileFormat{unmaskedFormat, convertedFormat, version2Format}
)

func runForEachFormat(t *testing.T, formats []fileFormat, test func(*testing.T, fileFormat)) {
	for _, format := range formats {
		t.Run(string(format), func(t *testing.T) { test(t, format) })
	}
}

// newEmptyModel returns a model whose appends fill one file of format.
func newEmptyModel(format fileFormat) *model {
	if format == version2Format {
		return newUnsealedModel(0, 0)
	}
	return newVersion1Model(0, 0)
}

// createStore returns a synced store whose one file has format and the stream of m.
func createStore(t *testing.T, format fileFormat, m *model) *Store {
	_, stores := openStores(t, Options{FS: vfs.NewMemFS(), BufferBytes: 1 << 20}, 1)
	_, err := stores[0].Write(Chunk{Frames: m.stream})
	require.NoError(t, err)
	if format == convertedFormat {
		require.NoError(t, stores[0].ConvertSegment(t.Context(), iosched.Maintenance, Position{}))
	}
	syncStore(t, stores[0])
	return stores[0]
}

// createKeyedStore returns frames of one record each, whose key and timestamp equal its offset. Each value has its own history.
func createKeyedStore(t *testing.T, format fileFormat, value string) (*model, *Store) {
	m := newEmptyModel(format)
	for index := range keyedFrameCount {
		records := record.Append(nil, record.Record{Key: []byte{byte(index)}, Value: []byte(value)})
		m.addBatch(Batch{Timestamp: int64(index), RecordCount: 1, Records: records}, uint64(value[0]))
	}
	return m, createStore(t, format, m)
}

// restartStore opens the files of s again, with a checkpoint at its end.
func restartStore(t *testing.T, s *Store) *Store {
	directory, _ := openStores(t, Options{FS: s.directory.options.FS}, 0)
	restarted, err := directory.OpenCheckpoint(s.name, s.Extent(), s.Extent().Start.Offset, nil, s.FirstFrameHash())
	require.NoError(t, err)
	t.Cleanup(restarted.Close)
	return restarted
}

func readFile(t *testing.T, s *Store) []byte {
	data, err := vfs.ReadFile(s.directory.options.FS, s.segments[0].data.path)
	require.NoError(t, err)
	return data
}

func writeFile(t *testing.T, s *Store, data []byte, offset uint64) {
	require.NoError(t, s.segments[0].data.writeAt(data, offset))
}

func readRecord(s *Store, offset uint64) ([]record.Stored, error) {
	return s.Read(Query{From: offset, Until: offset + 1, MaxRecords: 1, MaxBytes: 1}, s.Extent().End)
}

// requireQueriesAroundDamage checks a result of createKeyedStore, in which the frames with a bit in damageMask are damaged.
func requireQueriesAroundDamage(t *testing.T, m *model, s *Store, damageMask int) {
	t.Helper()
	end := m.getEnd()
	for offset := range uint64(keyedFrameCount) {
		records, readErr := readRecord(s, offset)
		matches, lookupErr := s.LookupKey([]byte{byte(offset)}, Query{Until: end.Offset, MaxRecords: 9, MaxBytes: 999}, end)
		position, seekErr := s.SeekTime(int64(offset), 0, end)
		require.NotErrorIs(t, s.CheckPosition(m.positions[offset]), ErrDiverged)
		if damageMask>>offset&1 == 1 {
			require.ErrorIs(t, readErr, ErrCorrupt)
			require.ErrorIs(t, lookupErr, ErrCorrupt)
			require.ErrorIs(t, seekErr, ErrCorrupt)
			continue
		}
		require.NoError(t, errors.Join(readErr, lookupErr), "damageMask=%b offset=%d", damageMask, offset)
		require.Equal(t, record.Record{Key: []byte{byte(offset)}, Value: []byte("a")}, records[0].Record)
		require.Equal(t, records, matches)
		// The damaged frame's timestamp could equal that of its successor.
		if followsDamage := damageMask<<1>>offset&1 == 1; followsDamage {
			require.ErrorIs(t, seekErr, ErrCorrupt)
		} else {
			require.NoError(t, seekErr)
			require.Equal(t, offset, position.Offset)
		}
	}
}

func TestOnlyQueriesThatDependOnADamagedFrameFail(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		m, s := createKeyedStore(t, format, "a")
		data := readFile(t, s)
		for damagedByte := m.positions[2].Byte; damagedByte < m.positions[3].Byte; damagedByte++ {
			writeFile(t, s, []byte{^data[damagedByte]}, damagedByte)
			requireQueriesAroundDamage(t, m, s, 1<<2)
			writeFile(t, s, data, 0)
		}
	})
}

// The damage is any set of frames, and each is replaced with zeros, with a bit flip, or with the frame of another history.
func TestIntactRecordBetweenTwoDamagedFramesIsReadable(t *testing.T) {
	runForEachFormat(t, maskedFormats, func(t *testing.T, format fileFormat) {
		m, s := createKeyedStore(t, format, "a")
		_, other := createKeyedStore(t, format, "b")
		original := readFile(t, s)
		flipped := bytes.Clone(original)
		for _, end := range m.positions[1:] {
			flipped[end.Byte-1] ^= 1
		}
		for _, damaged := range [][]byte{make([]byte, len(original)), flipped, readFile(t, other)} {
			for damageMask := range 1 << keyedFrameCount {
				writeFile(t, s, original, 0)
				for index, end := range m.positions[1:] {
					if start := m.positions[index]; damageMask>>index&1 == 1 {
						writeFile(t, s, damaged[start.Byte:end.Byte], start.Byte)
					}
				}
				requireQueriesAroundDamage(t, m, s, damageMask)
			}
		}
	})
}

func TestFramesOfAnotherStreamAreNotServed(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		_, other := createKeyedStore(t, format, "b")
		for low := range keyedFrameCount {
			for high := low + 1; high <= keyedFrameCount; high++ {
				m, s := createKeyedStore(t, format, "a")
				writeFile(t, s, readFile(t, other)[m.positions[low].Byte:m.positions[high].Byte], m.positions[low].Byte)
				requireQueriesAroundDamage(t, m, s, 1<<high-1<<low)
			}
		}
	})
}

func TestUnlinkedFramesOfAnUnmaskedFileAreKeptAndNotServed(t *testing.T) {
	m, s := createKeyedStore(t, unmaskedFormat, "a")
	for _, index := range []int{1, 3} {
		writeFile(t, s, make([]byte, frameHeaderSize), m.positions[index].Byte)
	}
	requireQueriesAroundDamage(t, m, s, 0b1110)
	runs, err := s.ListUnlinkedRuns()
	require.NoError(t, err)
	require.Len(t, runs, 1)
	require.False(t, runs[0].IsVerified)
	require.Equal(t, m.positions[3], runs[0].End)
}

func TestUnlinkedFirstFramesAreRefusedUntilARepair(t *testing.T) {
	_, other := createKeyedStore(t, unmaskedFormat, "b")
	m, s := createKeyedStore(t, unmaskedFormat, "a")
	writeFile(t, s, readFile(t, other)[:m.positions[3].Byte], 0)
	s.firstFrameHash.Store(0)
	s = restartStore(t, s)
	_, err := readRecord(s, 0)
	require.ErrorIs(t, err, ErrUnlinkedFirstFrames)
	invalid, err := s.Verify(Position{}, m.getEnd(), make([]byte, vfs.BlockBytes))
	require.ErrorIs(t, err, ErrCorrupt)
	require.Zero(t, invalid)
	_, err = s.Repair(Chunk{Frames: m.stream}, m.getEnd())
	require.NoError(t, err)
	requireQueriesAroundDamage(t, m, s, 0)
}

func TestIntactKeyIsFoundAfterARestartWithAnUnindexedDamagedFrame(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		m, s := createKeyedStore(t, format, "a")
		writeFile(t, s, []byte{0xff}, m.positions[3].Byte-1)
		require.NoError(t, s.segments[0].sealed.unlink())
		s = restartStore(t, s)
		matches, err := s.LookupKey([]byte{5}, Query{From: 3, Until: keyedFrameCount, MaxRecords: 9, MaxBytes: 999}, m.getEnd())
		require.NoError(t, err)
		require.Len(t, matches, 1)
		require.EqualValues(t, 5, matches[0].Offset)
		_, err = s.LookupKey([]byte{5}, Query{From: 2, Until: keyedFrameCount, MaxRecords: 9, MaxBytes: 999}, m.getEnd())
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

func TestIntactRecordsAroundAnUnreadableSectorAreReadable(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		m := newEmptyModel(format)
		m.extend(1, 200)
		for blockStart := uint64(0); blockStart < m.getEnd().Byte; blockStart += vfs.BlockBytes {
			s := createStore(t, format, m)
			fs := s.directory.options.FS.(*vfs.MemFS)
			require.NoError(t, fs.SetUnreadable(s.segments[0].data.path, int64(blockStart), vfs.SectorBytes))
			sources := []*Store{s, restartStore(t, s)}
			for index, end := range m.positions[1:] {
				start := m.positions[index]
				for _, source := range sources {
					records, err := readRecord(source, start.Offset)
					if start.Byte < blockStart+vfs.BlockBytes && end.Byte > blockStart {
						require.ErrorIs(t, err, ErrCorrupt)
						continue
					}
					require.NoError(t, err, "blockStart=%d start=%+v", blockStart, start)
					require.Equal(t, m.records[start.Offset], records[0])
				}
			}
		}
	})
}

func TestDamagedHeadersAndSealsFailNoQuery(t *testing.T) {
	for _, isIndexLost := range []bool{false, true} {
		fs := vfs.NewMemFS()
		m := newModel(0, 100)
		_, s := openStore(t, fs, Extent{})
		m.writeFrames(t, s, 0, 100)
		syncStore(t, s)
		for _, current := range s.segments[:len(s.segments)-1] {
			require.NoError(t, fs.FlipBit(current.data.path, 10))
			require.NoError(t, fs.FlipBit(current.data.path, int64(current.end.Byte-current.start.Byte-1)))
			if isIndexLost {
				require.NoError(t, errors.Join(current.sealed.unlink(), current.blocks.unlink()))
			}
		}
		_, s = openStore(t, fs, s.Extent())
		var errorCount int
		m.checkReads(t, s, s.Extent(), func(error) { errorCount++ })
		require.Equal(t, 1, errorCount, "only the export needs those frames")
	}
}

func TestOlderHistoryInPlaceOfASealIsNotServed(t *testing.T) {
	older, s := createKeyedStore(t, version2Format, "a")
	olderFile := readFile(t, s)
	forkPosition := older.positions[2]
	frames, end := AppendSealFrame(nil, forkPosition, Seal{Segment: older.segment, SequencerState: make([]byte, 300)}, Progress{})
	frames, end = AppendHeaderFrame(frames, SegmentID{Nonce: 1, Start: end}, Progress{})
	newer := record.Record{Value: []byte("newer")}
	frames, end = AppendRecordsFrame(frames, end, Batch{Timestamp: 9, RecordCount: 1, Records: record.Append(nil, newer)}, Progress{})
	require.NoError(t, s.Truncate(forkPosition))
	_, err := s.Write(Chunk{Start: forkPosition, Frames: frames})
	require.NoError(t, err)
	syncStore(t, s)
	writeFile(t, s, olderFile, 0)
	records, err := s.Read(Query{Until: math.MaxUint64, MaxRecords: 9, MaxBytes: 999}, end)
	require.NoError(t, err)
	require.Len(t, records, 3)
	require.Equal(t, 2, slices.IndexFunc(records, func(r record.Stored) bool { return bytes.Equal(r.Value, newer.Value) }))
}
