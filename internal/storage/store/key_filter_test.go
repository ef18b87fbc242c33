package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFilterGrowsWithTheDistinctKeys(t *testing.T) {
	const entryCount, probeCount = 20_000, 2000
	for _, distinctCount := range []int{1, 1000, entryCount} {
		var keys []keyEntry
		for index := range entryCount {
			keys = append(keys, keyEntry(hashKey(getTestKey(index%distinctCount)))<<32)
		}
		encoded, err := encodeKeyFilter(keys)
		require.NoError(t, err)
		require.Less(t, len(encoded), 200+2*distinctCount)
		var acceptedCount int
		for index := range probeCount {
			require.True(t, mayContainKey(encoded, keys[index].keyHash()))
			if mayContainKey(encoded, hashKey(getTestKey(entryCount+index))) {
				acceptedCount++
			}
		}
		require.Less(t, acceptedCount, probeCount/100)
	}
}

// TestVersion2IsStable guards the stored files, which a change of the frames, the mask or the filter would make unreadable or wrong.
func TestVersion2IsStable(t *testing.T) {
	id := SegmentID{Log: 1, Nonce: 2, Start: Position{Byte: 3}}
	frames, end := AppendHeaderFrame(nil, id, Progress{LogTime: 4, TotalBytes: 5})
	frames, end = AppendRecordsFrame(frames, end, Batch{Timestamp: 6, RecordCount: 1, Records: []byte{1, 'k', 0, 0}, Annotation: []byte{7}}, Progress{})
	_, end = AppendSealFrame(frames, end, Seal{Segment: id, Index: 8, Term: 9, SequencerState: []byte{10}}, Progress{})
	filter, err := encodeKeyFilter([]keyEntry{keyEntry(hashKey([]byte("k"))) << 32})
	require.NoError(t, err)
	require.Equal(t, []uint64{0xe05d9b579a8e716c, 0x88914217c1df2159, 0x338968},
		[]uint64{end.Hash, id.computeSalt().computeMask(11), uint64(hashKey(filter))})
}
