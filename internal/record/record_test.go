package record

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

var sampleRecords = []Record{
	{},
	{Value: []byte("line\r\n\x00")},
	{Key: []byte("k"), Value: bytes.Repeat([]byte{0xff}, 128)},
	{Key: bytes.Repeat([]byte{1}, 127), Headers: createHeaders(sampleHeaders)},
	{HasProducerTime: true},
	{HasProducerTime: true, ProducerTime: -1, HasEmptyKey: true, HasNullValue: true},
	{HasProducerTime: true, ProducerTime: math.MinInt64, Value: []byte("v")},
	{HasProducerTime: true, ProducerTime: math.MaxInt64, Headers: createHeaders(sampleHeaders[:1])},
}

var sampleHeaders = [][2]string{{"a", "1"}, {"a", ""}, {"", ""}}

func createHeaders(pairs [][2]string) (headers Headers) {
	for _, pair := range pairs {
		headers.Add(pair[0], []byte(pair[1]))
	}
	return headers
}

func TestHeadersKeepTheirOrder(t *testing.T) {
	var actual [][2]string
	for name, value := range createHeaders(sampleHeaders).All() {
		actual = append(actual, [2]string{string(name), string(value)})
	}
	require.Equal(t, sampleHeaders, actual)
}

func TestBatchRoundTrip(t *testing.T) {
	batch := AppendBatch(nil, sampleRecords)
	require.Len(t, batch, BatchSize(sampleRecords))
	decoded, err := DecodeBatch(batch)
	require.NoError(t, err)
	require.Equal(t, sampleRecords, decoded)
}

func countRecords(batch []byte) (count int, err error) {
	iterator := NewIterator(batch)
	for iterator.Next() {
		count++
	}
	return count, iterator.Err()
}

func TestTruncatedRecordIsMalformed(t *testing.T) {
	for _, r := range sampleRecords {
		encoded := Append(nil, r)
		for size := 1; size < len(encoded); size++ {
			_, err := countRecords(encoded[:size])
			require.ErrorIs(t, err, ErrMalformed, "size=%d", size)
		}
	}
}

func TestIteratorDoesNotAllocate(t *testing.T) {
	batch := AppendBatch(nil, sampleRecords)
	var count int
	require.Zero(t, testing.AllocsPerRun(10, func() { count, _ = countRecords(batch) }))
	require.Len(t, sampleRecords, count)
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(AppendBatch(nil, sampleRecords))
	f.Add([]byte{0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, batch []byte) {
		records, err := DecodeBatch(batch)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		again, err := DecodeBatch(AppendBatch(nil, records))
		require.NoError(t, err)
		require.Equal(t, records, again)
	})
}
