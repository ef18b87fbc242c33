package store

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// requireLookupsAroundDamage checks random lookups. Each result must be right, and only a lookup that reaches the frames
// from firstDamagedIndex to lastDamagedIndex may fail.
func (m *model) requireLookupsAroundDamage(t *testing.T, s *Store, random *rand.Rand, firstDamagedIndex, lastDamagedIndex int) {
	t.Helper()
	end := s.Extent().End
	for range 60 {
		from := random.Uint64N(end.Offset)
		query := Query{From: from, Until: from + 1 + random.Uint64N(end.Offset-from), MaxRecords: 1 << random.IntN(8), MaxBytes: math.MaxInt}
		key := getTestKey(random.IntN(testKeyCount + 1))
		expected := m.findKey(key, from, query.Until)
		if len(expected) >= query.MaxRecords {
			expected = expected[:query.MaxRecords]
			from = expected[len(expected)-1].Offset
		}
		actual, err := s.LookupKey(key, query, end)
		if err != nil && from < m.positions[lastDamagedIndex+1].Offset && query.Until > m.positions[firstDamagedIndex].Offset {
			require.ErrorIs(t, err, ErrCorrupt)
			continue
		}
		require.NoError(t, err, "query=%+v damagedIndexes=%d,%d", query, firstDamagedIndex, lastDamagedIndex)
		require.Equal(t, expected, actual)
	}
}

func TestOnlyLookupsThatReachUnindexedDamageFail(t *testing.T) {
	const frameCount = 100
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newUnsealedModel(seed, 4*frameCount)
		fs := vfs.NewMemFS()
		s, _ := openCountedStore(t, fs, Extent{})
		m.writeFrames(t, s, 0, frameCount)
		syncStore(t, s)
		require.NoError(t, s.getActive().blocks.unlink())
		firstIndex := []int{0, frameCount - 1, random.IntN(frameCount), random.IntN(frameCount)}[seed%4]
		lastIndex := min(firstIndex+10*random.IntN(3), frameCount-1)
		require.NoError(t, fs.FlipBit(s.getActive().data.path, int64(m.positions[firstIndex].Byte)+random.Int64N(frameHeaderSize)))
		require.NoError(t, fs.FlipBit(s.getActive().data.path, int64(m.positions[lastIndex+1].Byte-1)))

		s, _ = openCountedStore(t, fs, s.Extent())
		for low := frameCount; low < 4*frameCount; low += frameCount {
			m.requireLookupsAroundDamage(t, s, random, firstIndex, lastIndex)
			if low == 3*frameCount {
				endSegment(s)
			}
			m.writeFrames(t, s, low, low+frameCount)
			syncStore(t, s)
		}
		m.requireLookupsAroundDamage(t, s, random, firstIndex, lastIndex)
		for _, index := range []int{lastIndex, firstIndex} {
			_, err := s.Repair(m.getChunk(index, index+2), m.getEnd())
			require.NoError(t, err)
			m.requireLookupsAroundDamage(t, s, random, firstIndex, firstIndex)
		}
		m.requireReads(t, s, s.Extent())
	}
}

func TestLookupDoesNotIndexFramesOfAnotherStreamAfterDamage(t *testing.T) {
	runForEachFormat(t, allFormats, func(t *testing.T, format fileFormat) {
		m, s := createKeyedStore(t, format, "a")
		_, other := createKeyedStore(t, format, "b")
		writeFile(t, s, readFile(t, other)[m.positions[2].Byte:], m.positions[2].Byte)
		_, err := restartStore(t, s).LookupKey([]byte{5}, Query{From: 4, Until: keyedFrameCount, MaxRecords: 1, MaxBytes: 999}, m.getEnd())
		require.ErrorIs(t, err, ErrCorrupt)
	})
}
