package record_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/record/recordtest"
)

// createBatches returns the same 100 records, from offset 10 on, without and with compression.
func createBatches() (records []record.Record, batches [2]record.Batch) {
	for index := range 100 {
		current := record.Record{
			Key: fmt.Appendf(nil, "key-%d", index%7), Value: bytes.Repeat([]byte{byte(index)}, 200),
			HasProducerTime: true, ProducerTime: int64(index * 37 % 100),
		}
		current.Headers.Add("index", fmt.Append(nil, index))
		records = append(records, current)
	}
	return records, [2]record.Batch{
		{Offset: 10, RecordCount: 100, Body: record.AppendBatch(nil, records)},
		{Offset: 10, RecordCount: 100, Body: recordtest.Compress(records), IsCompressed: true},
	}
}

func TestCopyEndsAtTheFirstLimit(t *testing.T) {
	records, batches := createBatches()
	for _, batch := range batches {
		for _, limits := range []struct{ from, maxRecords, maxBytes, firstIndex, count int }{
			{0, 1000, math.MaxInt32, 0, 100}, {15, 3, math.MaxInt32, 5, 3}, {15, 1000, 500, 5, 3}, {109, 0, 0, 99, 1},
		} {
			copied, err := batch.CopyRecords(uint64(limits.from), limits.maxRecords, limits.maxBytes)
			require.NoError(t, err)
			require.Equal(t, record.Batch{
				Offset: uint64(10 + limits.firstIndex), RecordCount: uint32(limits.count),
				Body: record.AppendBatch(nil, records[limits.firstIndex:][:limits.count]),
			}, copied)
		}
	}
}

func TestMatchesAreTheLastBelowTheLimit(t *testing.T) {
	records, batches := createBatches()
	for _, batch := range batches {
		found, err := record.KeyQuery{Key: []byte("key-1"), Until: 46, MaxRecords: 2}.AppendMatches(nil, &batch)
		require.NoError(t, err)
		require.Equal(t, []record.Stored{{Record: records[22], Offset: 32}, {Record: records[29], Offset: 39}}, found)
	}
}

func TestSummaryDoesNotDependOnCompression(t *testing.T) {
	_, batches := createBatches()
	keyHashes := [2]map[uint32]bool{{}, {}}
	for index, batch := range batches {
		require.EqualValues(t, 99, batch.Summarize(func(hash uint32) { keyHashes[index][hash] = true }))
	}
	require.Len(t, keyHashes[0], 7)
	require.Equal(t, keyHashes[0], keyHashes[1])
	compressed, err := record.DecodeCompressed(batches[1].Body)
	require.NoError(t, err)
	require.Equal(t, record.HashContents(batches[0].Body), compressed.ContentHash)
}

func TestTruncatedOrMiscountedBatchIsMalformed(t *testing.T) {
	_, batches := createBatches()
	for _, batch := range batches {
		for sizeBytes := 0; sizeBytes < len(batch.Body); sizeBytes += 13 {
			truncated := batch
			truncated.Body = batch.Body[:sizeBytes]
			truncated.Summarize(func(uint32) {})
			require.ErrorIs(t, truncated.VisitRecords(func(*record.Stored) bool { return true }), record.ErrMalformed)
		}
		batch.RecordCount++
		require.ErrorIs(t, batch.VisitRecords(func(*record.Stored) bool { return true }), record.ErrMalformed)
	}
}
