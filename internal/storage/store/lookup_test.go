package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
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
