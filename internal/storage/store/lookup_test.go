package store

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/record/recordtest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestLookupOfAFrequentKeyCopiesOnlyItsResult(t *testing.T) {
	const frameCount, recordCount = 3, 30_000
	_, stores := openStores(t, Options{FS: vfs.NewMemFS(), BufferBytes: 4 << 20}, 1)
	s := stores[0]
	var batch []byte
	for range recordCount {
		batch = record.Append(batch, record.Record{Key: []byte("key"), Value: []byte("value")})
	}
	for range frameCount {
		start := s.Extent().End
		frames, _ := AppendFrame(nil, start, Batch{RecordCount: recordCount, Records: batch})
		_, err := s.Write(Chunk{Start: start, Frames: frames})
		require.NoError(t, err)
		syncStores(t, s)
	}
	query := Query{Until: recordCount + 1, MaxRecords: 3, MaxBytes: math.MaxInt}
	var offsets []uint64
	allocationCount := testing.AllocsPerRun(1, func() {
		records, err := s.LookupKey([]byte("key"), query, s.Extent().End)
		require.NoError(t, err)
		offsets = nil
		for _, stored := range records {
			offsets = append(offsets, stored.Offset)
		}
	})
	require.Equal(t, []uint64{recordCount, recordCount - 1, recordCount - 2}, offsets)
	require.Less(t, allocationCount, 1000.0)
}

func TestLookupDecompressesOnlyTheFramesOfItsResult(t *testing.T) {
	const frameCount, recordCount = 20, 100
	batch := Batch{RecordCount: recordCount, IsCompressed: true}
	batch.Records = recordtest.Compress(slices.Repeat([]record.Record{{Key: []byte("key"), Value: make([]byte, 200)}}, recordCount))
	m := newUnsealedModel(0, 0)
	for range frameCount {
		m.addBatch(batch, 1)
	}
	_, stores := openStores(t, Options{FS: vfs.NewMemFS(), BufferBytes: 4 << 20}, 1)
	s := stores[0]
	_, err := s.Write(m.getChunk(0, frameCount))
	require.NoError(t, err)
	syncStores(t, s)
	allocationCount := testing.AllocsPerRun(1, func() {
		records, err := s.LookupKey([]byte("key"), Query{Until: math.MaxUint64, MaxRecords: 1000, MaxBytes: 1}, s.Extent().End)
		require.NoError(t, err)
		require.Len(t, records, 1)
		require.EqualValues(t, frameCount*recordCount-1, records[0].Offset)
	})
	// Each copy of a match takes a few allocations.
	require.Less(t, allocationCount, 8.0*recordCount)
}
