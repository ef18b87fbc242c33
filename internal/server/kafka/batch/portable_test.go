package batch

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/record"
)

func compressLZ4(t *testing.T, data []byte, options ...lz4.Option) []byte {
	var output bytes.Buffer
	writer := lz4.NewWriter(&output)
	require.NoError(t, writer.Apply(options...))
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func compressGzip(t *testing.T, data []byte) []byte {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func TestBatchThatKafkaConsumersCannotReadIsStoredUncompressed(t *testing.T) {
	const recordCount = 4
	var records []byte
	for index := range recordCount {
		var value []byte
		for number := range 300 {
			value = fmt.Append(value, number*number*(index+1))
		}
		records = appendRecord(records, &record.Record{Value: bytes.Repeat(value, 8)}, int32(index), 0)
	}
	s2Block := s2.Encode(nil, records) //nolint:staticcheck // A producer can use the deprecated format.
	first, second := records[:len(records)/2], records[len(records)/2:]
	for name, testCase := range map[string]struct {
		codec      record.Codec
		data       []byte
		isPortable bool
	}{
		"one gzip member":  {record.CodecGzip, compressGzip(t, records), true},
		"two gzip members": {record.CodecGzip, slices.Concat(compressGzip(t, first), compressGzip(t, second)), false},
		"snappy":           {record.CodecSnappy, s2.EncodeSnappyBest(nil, records), true},
		"S2":               {record.CodecSnappy, s2Block, false},
		"xerial":           {record.CodecSnappy, xerial.Encode(nil, records), true},
		"S2 in xerial":     {record.CodecSnappy, kbin.AppendBytes([]byte(xerialHeader), s2Block), false},
		"xerial and bytes": {record.CodecSnappy, append(xerial.Encode(nil, records), 1), false},
		"plain lz4":        {record.CodecLZ4, compressLZ4(t, records, lz4.ChecksumOption(false)), true},
		"lz4 with all fields": {
			record.CodecLZ4, compressLZ4(t, records, lz4.BlockChecksumOption(true), lz4.SizeOption(uint64(len(records)))), true,
		},
		"two lz4 frames": {record.CodecLZ4, slices.Concat(compressLZ4(t, first), compressLZ4(t, second)), false},
		"legacy lz4":     {record.CodecLZ4, compressLZ4(t, records, lz4.LegacyOption(true)), false},
	} {
		t.Run(name, func(t *testing.T) {
			var parsed Batch
			require.NoError(t, parsed.Parse(wrapRecords(testCase.codec, recordCount, testCase.data), compressionOptions, new(Workspace)))
			require.Equal(t, testCase.isPortable, parsed.Header().IsCompressed)
		})
	}
}

func TestZstdWindowBeyondTheLimitOfJavaIsRefused(t *testing.T) {
	const windowDescriptorIndex, minWindowExponent = 5, 10
	encoder, err := zstd.NewWriter(nil, zstd.WithSingleSegment(false))
	require.NoError(t, err)
	data := encoder.EncodeAll(appendRecord(nil, &record.Record{Value: make([]byte, 1000)}, 0, 0), nil)
	for windowExponent, expected := range map[byte]error{27: nil, 28: kerr.InvalidRecord} {
		data[windowDescriptorIndex] = (windowExponent - minWindowExponent) << 3
		require.ErrorIs(t, new(Batch).Parse(wrapRecords(record.CodecZstd, 1, data), compressionOptions, new(Workspace)), expected)
	}
}
