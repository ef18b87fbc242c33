package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

const keyedFrameCount = 8

// buildKeyedStream returns frames of one record each, whose key and timestamp equal its offset.
func buildKeyedStream(value []byte) *model {
	m := &model{positions: []Position{{}}}
	for index := range keyedFrameCount {
		records := record.Append(nil, record.Record{Key: []byte{byte(index)}, Value: value})
		var end Position
		m.stream, end = AppendFrame(m.stream, m.getEnd(), Batch{Timestamp: int64(index), RecordCount: 1, Records: records})
		m.positions = append(m.positions, end)
	}
	return m
}

func readRecord(s *Store, offset uint64) ([]record.Stored, error) {
	return s.Read(Query{From: offset, Until: offset + 1, MaxRecords: 1, MaxBytes: 1}, s.Extent().End)
}

func TestOnlyQueriesThatDependOnADamagedFrameFail(t *testing.T) {
	m := buildKeyedStream([]byte("a"))
	for damagedByte := m.positions[2].Byte; damagedByte < m.positions[3].Byte; damagedByte++ {
		s, end := openWithoutCheckpoint(t, Position{}, m.stream)
		require.NoError(t, s.getActive().data.writeAt([]byte{^m.stream[damagedByte]}, damagedByte))
		for offset := range uint64(keyedFrameCount) {
			records, readErr := readRecord(s, offset)
			matches, lookupErr := s.LookupKey([]byte{byte(offset)}, Query{Until: offset + 1, MaxRecords: 9, MaxBytes: 999}, end)
			if offset == 2 {
				require.ErrorIs(t, readErr, ErrCorrupt)
				require.ErrorIs(t, lookupErr, ErrCorrupt)
			} else {
				require.NoError(t, readErr)
				require.NoError(t, lookupErr)
				require.Equal(t, []byte{byte(offset)}, records[0].Key)
				require.Equal(t, records, matches)
			}
			// The damaged frame's timestamp could equal that of its successor.
			if position, err := s.SeekTime(int64(offset), 0, end); offset == 2 || offset == 3 {
				require.ErrorIs(t, err, ErrCorrupt)
			} else {
				require.NoError(t, err)
				require.Equal(t, m.positions[offset], position)
			}
			require.NotErrorIs(t, s.CheckPosition(m.positions[offset]), ErrDiverged)
		}
	}
}

func TestFramesOfAnotherStreamAfterDamageAreNotServed(t *testing.T) {
	m, other := buildKeyedStream([]byte("a")), buildKeyedStream([]byte("b"))
	s, _ := openWithoutCheckpoint(t, Position{}, m.stream)
	require.NoError(t, s.getActive().data.writeAt(other.stream[m.positions[1].Byte:m.positions[4].Byte], m.positions[1].Byte))
	for offset := uint64(1); offset < 4; offset++ {
		_, err := readRecord(s, offset)
		require.ErrorIs(t, err, ErrCorrupt)
	}
	records, err := readRecord(s, 4)
	require.NoError(t, err)
	require.Equal(t, []byte("a"), records[0].Value)
}

func TestIntactRecordBetweenTwoDamagedFramesIsReadable(t *testing.T) {
	m := buildKeyedStream([]byte("a"))
	s, _ := openWithoutCheckpoint(t, Position{}, m.stream)
	for _, index := range []int{1, 3} {
		require.NoError(t, s.getActive().data.writeAt(bytes.Repeat([]byte{0}, frameHeaderSize), m.positions[index].Byte))
	}
	_, err := readRecord(s, 4)
	require.NoError(t, err)
	_, err = readRecord(s, 2)
	knownbug.ExpectFailure(t, "space-2", func(t require.TestingT) { require.NoError(t, err) })
}

func TestIntactRecordsAreReadableAroundDamagedFramesWithIntactHeaders(t *testing.T) {
	m := buildKeyedStream([]byte("a"))
	for _, damageMask := range []int{0b101, 0b1010, 0b1010101, 0b10101010, 0b1101101, 0b11011011, 0b10000001, 0b11101111} {
		// At most one of the damaged frames loses its header.
		for destroyedIndex := -1; destroyedIndex < keyedFrameCount; destroyedIndex++ {
			if destroyedIndex >= 0 && damageMask>>destroyedIndex&1 == 0 {
				continue
			}
			data := bytes.Clone(m.stream)
			for index, end := range m.positions[1:] {
				data[end.Byte-1] ^= byte(damageMask >> index & 1)
				if index == destroyedIndex {
					clear(data[m.positions[index].Byte:end.Byte])
				}
			}
			s, end := openWithoutCheckpoint(t, Position{}, m.stream)
			require.NoError(t, s.getActive().data.writeAt(data, 0))
			for offset := range uint64(keyedFrameCount) {
				records, readErr := readRecord(s, offset)
				matches, lookupErr := s.LookupKey([]byte{byte(offset)}, Query{Until: end.Offset, MaxRecords: 9, MaxBytes: 999}, end)
				position, seekErr := s.SeekTime(int64(offset), 0, end)
				if damageMask>>offset&1 == 1 {
					require.ErrorIs(t, readErr, ErrCorrupt)
					require.ErrorIs(t, lookupErr, ErrCorrupt)
					require.ErrorIs(t, seekErr, ErrCorrupt)
					continue
				}
				require.NoError(t, errors.Join(readErr, lookupErr), "damageMask=%b destroyedIndex=%d", damageMask, destroyedIndex)
				require.Equal(t, []byte{byte(offset)}, records[0].Key)
				require.Equal(t, records, matches)
				if followsDamage := damageMask<<1>>offset&1 == 1; followsDamage {
					require.ErrorIs(t, seekErr, ErrCorrupt)
				} else {
					require.NoError(t, seekErr)
					require.Equal(t, m.positions[offset], position)
				}
			}
		}
	}
}

func TestIntactHeaderOfAnotherStreamLinksNoFrame(t *testing.T) {
	m, other := buildKeyedStream([]byte("a")), buildKeyedStream([]byte("b"))
	for damagedIndex := 1; damagedIndex < keyedFrameCount; damagedIndex++ {
		s, _ := openWithoutCheckpoint(t, Position{}, m.stream)
		data := bytes.Clone(other.stream)
		data[m.positions[damagedIndex+1].Byte-1] ^= 1
		require.NoError(t, s.getActive().data.writeAt(data[m.positions[1].Byte:], m.positions[1].Byte))
		for offset := uint64(1); offset < keyedFrameCount; offset++ {
			_, err := readRecord(s, offset)
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}

func TestIntactKeyIsFoundAfterARestartWithAnUnindexedDamagedFrame(t *testing.T) {
	m := buildKeyedStream([]byte("a"))
	s, end := openWithoutCheckpoint(t, Position{}, m.stream)
	syncStore(t, s)
	damagedByte := m.positions[3].Byte - 1
	require.NoError(t, s.getActive().data.writeAt([]byte{^m.stream[damagedByte]}, damagedByte))
	_, stores := openStores(t, Options{FS: s.directory.options.FS}, 1, s.Extent())
	_, err := readRecord(stores[0], 5)
	require.NoError(t, err)
	matches, err := stores[0].LookupKey([]byte{5}, Query{From: 4, Until: end.Offset, MaxRecords: 9, MaxBytes: 999}, end)
	require.NoError(t, err)
	require.Len(t, matches, 1)
	require.EqualValues(t, 5, matches[0].Offset)
}

func TestIntactRecordsAroundAnUnreadableSectorAreReadable(t *testing.T) {
	m := newVersion1Model(1, 200)
	for blockStart := uint64(0); blockStart < m.getEnd().Byte; blockStart += vfs.BlockBytes {
		s, _ := openWithoutCheckpoint(t, Position{}, m.stream)
		fs := s.directory.options.FS.(*vfs.MemFS)
		require.NoError(t, fs.SetUnreadable(s.getActive().data.path, int64(blockStart), vfs.SectorBytes))
		_, restarted := openStores(t, Options{FS: fs}, 1, s.Extent())
		for index, end := range m.positions[1:] {
			start := m.positions[index]
			for _, source := range []*Store{s, restarted[0]} {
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
}
