package manifest

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const testLog = 7

type memoryFile struct {
	data      []byte
	readCount int
	// failWrite, if not nil, decides whether a write fails after half of its bytes.
	failWrite func() bool
}

func (f *memoryFile) Read(buffer []byte, offset uint64) ([]byte, error) {
	f.readCount++
	return buffer[:copy(buffer, f.data[min(offset, uint64(len(f.data))):])], nil
}

func (f *memoryFile) Write(data []byte, offset uint64) (err error) {
	if f.failWrite != nil && f.failWrite() {
		data, err = data[:len(data)/2], vfs.ErrNoSpace
	}
	f.data = append(f.data, make([]byte, max(int(offset)+len(data)-len(f.data), 0))...)
	copy(f.data[offset:], data)
	return err
}

func (f *memoryFile) Shrink(sizeBytes uint64) error {
	f.data = f.data[:min(sizeBytes, uint64(len(f.data)))]
	return nil
}

func buildEntries(low, high int) (entries []Entry) {
	getPosition := func(number uint64) Position { return Position{100 * number, 10 * number, int64(number), ^number} }
	for number := uint64(low); number < uint64(high); number++ {
		entries = append(entries, Entry{
			Start: getPosition(number), End: getPosition(number + 1), Salt: number + 1, LogTime: 2, TotalBytes: 3, MaxEventTime: -4,
		})
	}
	return entries
}

func listEntries(t *testing.T, m *Manifest) (entries []Entry) {
	require.NoError(t, m.Scan(0, m.Len(), func(entry Entry) bool {
		entries = append(entries, entry)
		return true
	}))
	return entries
}

func acceptAll(Entry) bool { return true }

func TestManifestMatchesAListDespiteFailedWrites(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		hasFailures := seed%2 == 1
		file := &memoryFile{failWrite: func() bool { return hasFailures && random.IntN(4) == 0 }}
		m := New(file, testLog)
		var low, high int
		for range 100 {
			if count := random.IntN(2 * slotsPerRead); m.Append(buildEntries(high, high+count)) == nil {
				high += count
			}
			count := random.IntN(high - low + 1)
			m.RemoveFirst(count)
			low += count
			expected := buildEntries(low, high)
			require.True(t, slices.Equal(expected, listEntries(t, m)), "seed=%d", seed)

			targetByte := random.Uint64N(100*uint64(high) + 100)
			index, err := m.Search(func(entry Entry) bool { return entry.Start.Byte > targetByte })
			require.NoError(t, err)
			require.Equal(t, sort.Search(len(expected), func(i int) bool { return expected[i].Start.Byte > targetByte }), index)

			reopened := listEntries(t, Open(file, testLog, buildEntries(low, low+1)[0].Start, acceptAll))
			require.True(t, slices.Equal(buildEntries(low, low+len(reopened)), reopened))
			if !hasFailures {
				require.Len(t, reopened, len(expected))
				require.LessOrEqual(t, len(file.data), 2*vfs.BlockBytes+2*EntrySize*len(expected))
			}
		}
	}
}

func TestDamagedOrMisplacedEntryIsInvalid(t *testing.T) {
	entries := buildEntries(0, 3)
	create := func(m *Manifest) *memoryFile {
		require.NoError(t, errors.Join(m.Append(entries), m.WriteFirstOffset(5)))
		return m.file.(*memoryFile)
	}
	m := New(&memoryFile{}, testLog)
	file := create(m)
	second := file.data[vfs.BlockBytes+EntrySize:][:EntrySize]
	replacements := [][]byte{file.data[vfs.BlockBytes:], create(New(&memoryFile{}, testLog+1)).data[vfs.BlockBytes+EntrySize:]}
	for index := range EntrySize {
		replacements = append(replacements, slices.Clone(second))
		replacements[len(replacements)-1][index] ^= 1
	}
	for _, replacement := range replacements {
		copy(second, replacement)
		_, err := m.Get(1)
		require.ErrorIs(t, err, ErrInvalid)
		require.Equal(t, entries[:1], listEntries(t, Open(file, testLog, entries[0].Start, acceptAll)))
	}

	require.NoError(t, m.Reset())
	offset, isKnown := m.ReadFirstOffset()
	require.True(t, isKnown)
	require.EqualValues(t, 5, offset)
	_, isKnown = New(file, testLog+1).ReadFirstOffset()
	require.False(t, isKnown)
}

func TestHeaderOfVersion1ProvesNoTrim(t *testing.T) {
	file := &memoryFile{}
	m := New(file, testLog)
	entries := buildEntries(0, 3)
	fields := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, 1), 176)
	require.NoError(t, errors.Join(m.Append(entries), file.Write(appendSlot(nil, fields, m.computeSeed(0)), 0)))
	_, isKnown := m.ReadFirstOffset()
	require.False(t, isKnown)
	require.Equal(t, entries, listEntries(t, Open(file, testLog, entries[0].Start, acceptAll)))
}

func TestSearchNextToThePreviousResultReadsFewEntries(t *testing.T) {
	const entryCount = 10_000
	file := &memoryFile{}
	m := New(file, testLog)
	require.NoError(t, m.Append(buildEntries(0, entryCount)))
	for step := range 2 * entryCount {
		expected := min(step, 2*entryCount-step)
		file.readCount = 0
		index, err := m.Search(func(entry Entry) bool { return entry.Start.Timestamp >= int64(expected) })
		require.NoError(t, err)
		require.Equal(t, expected, index)
		require.LessOrEqual(t, file.readCount, 3)
	}
}

func TestManifestMatchesAListWhileRangesAreFilledFromTheirEnds(t *testing.T) {
	const rangeLength = 300
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		file := &memoryFile{}
		m := New(file, testLog)
		var expected []Entry
		var high int
		isRange := func(entry Entry) bool { return entry.Salt == 0 }
		for range 1500 {
			switch index := random.IntN(len(expected) + 1); {
			case random.IntN(50) == 0 || len(expected) == 0:
				added := buildEntries(high, high+rangeLength+3)
				added[rangeLength-1].Start, added[rangeLength-1].Salt = added[0].Start, 0
				high += len(added)
				require.NoError(t, m.Append(added[rangeLength-1:]))
				expected = append(expected, added[rangeLength-1:]...)
			case random.IntN(100) == 0:
				m.RemoveFirst(index / 2)
				expected = expected[index/2:]
			case random.IntN(20) == 0 && index+3 <= len(expected) && !slices.ContainsFunc(expected[index:index+3], isRange):
				expected[index].End = expected[index+2].End
				require.NoError(t, m.Merge(expected[index]))
				expected = slices.Delete(expected, index+1, index+3)
			case slices.ContainsFunc(expected[index:], isRange):
				index += slices.IndexFunc(expected[index:], isRange)
				number := int(expected[index].End.Byte / 100)
				fetched := buildEntries(number-1, number)[0]
				require.NoError(t, m.ReplaceEnd(index, fetched))
				expected[index].End = fetched.Start
				expected = slices.Insert(expected, index+1, fetched)
				expected = slices.DeleteFunc(expected, func(entry Entry) bool { return entry.Start == entry.End })
			}
			if random.IntN(20) == 0 {
				m = Open(file, testLog, expected[0].Start, acceptAll)
				require.True(t, slices.Equal(expected, listEntries(t, m)), "seed=%d", seed)
			}
		}
		require.True(t, slices.Equal(expected, listEntries(t, m)), "seed=%d", seed)
	}
}

func TestFillingALongRangeTakesLinearTime(t *testing.T) {
	const segmentCount = 100_000
	writeCount := 0
	file := &memoryFile{failWrite: func() bool {
		writeCount++
		return false
	}}
	m := New(file, testLog)
	require.NoError(t, m.Append([]Entry{{Start: buildEntries(0, 1)[0].Start, End: buildEntries(segmentCount, segmentCount+1)[0].Start}}))
	for number := segmentCount - 1; number >= 0; number-- {
		require.NoError(t, m.ReplaceEnd(0, buildEntries(number, number+1)[0]))
	}
	require.Less(t, writeCount, segmentCount*11/10)
	require.Less(t, len(file.data), 3*segmentCount*EntrySize)
	require.True(t, slices.Equal(buildEntries(0, segmentCount), listEntries(t, m)))
}
