package batch

import (
	"bytes"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/record"
)

const testLimitBytes = 64 << 10

var testOptions = Options{MaxBytes: testLimitBytes, KeepsProducerTimes: true}

var compressionOptions = Options{MaxBytes: testLimitBytes, KeepsProducerTimes: true, KeepsCompression: true}

func appendRecord(output []byte, source *record.Record, offsetDelta int32, timestampDelta int64) []byte {
	return record.AppendKafkaRecord(output, source, record.KafkaDeltas{Offset: offsetDelta, Timestamp: timestampDelta})
}

// wrapRecords returns a batch with a valid length and checksum.
func wrapRecords(selected record.Codec, count int32, records []byte) []byte {
	envelope := kmsg.RecordBatch{
		Magic: magic, Attributes: int16(selected), ProducerID: -1, FirstTimestamp: 1_700_000_000_000,
		NumRecords: count, LastOffsetDelta: count - 1, Records: records,
	}
	encoded := envelope.AppendTo(nil)
	envelope.Length = int32(len(encoded) - lengthEndPosition)
	envelope.CRC = int32(crc32.Checksum(encoded[attributesPosition:], checksumTable))
	return envelope.AppendTo(nil)
}

// visitEncodings calls visit with records in each compression, and in the snappy framing of Java's producer.
func visitEncodings(t testing.TB, records []byte, visit func(record.Codec, []byte)) {
	visit(0, records)
	visit(record.CodecSnappy, xerial.Encode(nil, records))
	for _, option := range []kgo.CompressionCodec{
		kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
	} {
		compressor, err := kgo.DefaultCompressor(option)
		require.NoError(t, err)
		compressed, selected := compressor.Compress(new(bytes.Buffer), records)
		visit(record.Codec(selected), compressed)
	}
}

func TestLimitAppliesToTheDecompressedSize(t *testing.T) {
	for valueBytes, expected := range map[int]error{
		testLimitBytes - 20: nil, testLimitBytes: kerr.MessageTooLarge, 64 << 20: kerr.MessageTooLarge,
	} {
		records := appendRecord(nil, &record.Record{Value: make([]byte, valueBytes)}, 0, 0)
		visitEncodings(t, records, func(selected record.Codec, encoded []byte) {
			data := wrapRecords(selected, 1, encoded)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := new(Batch).Parse(data, testOptions, new(Workspace))
			runtime.ReadMemStats(&after)
			require.ErrorIs(t, err, expected, "codec=%d valueBytes=%d", selected, valueBytes)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(20<<20), "codec=%d", selected)
		})
	}
}

func TestKeptBatchHasLimitsOnItsSizeItsExpansionAndEachRecord(t *testing.T) {
	randomValue := make([]byte, 1000)
	random := rand.NewChaCha8([32]byte{})
	for name, testCase := range map[string]struct {
		recordCount, valueBytes int
		isRandom                bool
		expected                error
	}{
		"below all":      {recordCount: 500, valueBytes: 1000},
		"expansion":      {recordCount: 530, valueBytes: 1000, expected: kerr.MessageTooLarge},
		"huge expansion": {recordCount: 1, valueBytes: 64 << 20, expected: kerr.MessageTooLarge},
		"record":         {recordCount: 1, valueBytes: testLimitBytes, expected: kerr.MessageTooLarge},
		"size":           {recordCount: 70, valueBytes: 1000, isRandom: true, expected: kerr.MessageTooLarge},
	} {
		var records []byte
		for index := range testCase.recordCount {
			_, _ = random.Read(randomValue)
			value := randomValue
			if !testCase.isRandom {
				value = make([]byte, testCase.valueBytes)
			}
			records = appendRecord(records, &record.Record{Value: value}, int32(index), 0)
		}
		visitEncodings(t, records, func(selected record.Codec, encoded []byte) {
			if selected != 0 {
				err := new(Batch).Parse(wrapRecords(selected, int32(testCase.recordCount), encoded), compressionOptions, new(Workspace))
				require.ErrorIs(t, err, testCase.expected, "case=%s codec=%d", name, selected)
			}
		})
	}
}

func TestBatchIsKeptOnlyIfThatSavesBytesAndConsumersCanReadIt(t *testing.T) {
	large := &record.Record{Value: make([]byte, 1000)}
	for name, records := range map[string][]byte{
		"kept":            appendRecord(appendRecord(nil, large, 0, 0), large, 1, -5),
		"small":           appendRecord(appendRecord(nil, &record.Record{}, 0, 0), &record.Record{}, 1, 0),
		"offset delta":    appendRecord(appendRecord(nil, large, 0, 0), large, 0, 0),
		"timestamp delta": appendRecord(appendRecord(nil, large, 0, 0), large, 1, 1<<50),
	} {
		visitEncodings(t, records, func(selected record.Codec, encoded []byte) {
			var parsed Batch
			require.NoError(t, parsed.Parse(wrapRecords(selected, 2, encoded), compressionOptions, new(Workspace)))
			require.Equal(t, name == "kept" && selected != 0, parsed.Header().IsCompressed, "case=%s codec=%d", name, selected)
		})
	}
}

// FuzzParse requires that an accepted batch has its declared size, and is the same after a fetch.
func FuzzParse(f *testing.F) {
	seed := record.Record{HasEmptyKey: true, Value: bytes.Repeat([]byte("value"), 100)}
	seed.Headers.Add("a", nil)
	seed.Headers.AddNull("")
	records := appendRecord(appendRecord(nil, &seed, 0, 0), &record.Record{Key: []byte("k"), HasNullValue: true}, 1, -7)
	visitEncodings(f, records, func(selected record.Codec, encoded []byte) { f.Add(uint8(selected), int32(2), encoded) })
	f.Add(uint8(0), int32(2), wrapRecords(0, 2, records))
	var workspace Workspace
	f.Fuzz(func(t *testing.T, selected uint8, count int32, data []byte) {
		var parsed Batch
		_ = parsed.Parse(data, testOptions, &workspace) // It must not panic.
		if err := parsed.Parse(wrapRecords(record.Codec(selected), count, data), testOptions, &workspace); err != nil {
			require.ErrorAs(t, err, new(*kerr.Error))
			return
		}
		converted := parsed.AppendRecords(nil)
		require.Len(t, converted, parsed.EncodedSize())
		require.NoError(t, parsed.Parse(wrapRecords(record.Codec(selected), count, data), compressionOptions, &workspace))
		kept := record.Batch{RecordCount: uint32(count), IsCompressed: parsed.Header().IsCompressed, Body: parsed.AppendRecords(nil)}
		require.Len(t, kept.Body, parsed.EncodedSize())
		expanded, err := kept.CopyRecords(0, math.MaxInt32, math.MaxInt32)
		require.NoError(t, err)
		require.Equal(t, converted, expanded.Body)
		decoded, err := record.DecodeBatch(converted)
		require.NoError(t, err)
		require.Len(t, decoded, int(count))
		stored := make([]record.Stored, count)
		for index := range stored {
			stored[index] = record.Stored{Record: decoded[index], Offset: uint64(index)}
		}
		requireRoundTrip(t, stored)
	})
}

// encodeRecords returns the batches of the first count records, which fit into maxBytes.
func encodeRecords(records []record.Stored, maxBytes int) (output []byte, count int) {
	encoder := Encoder{MaxBytes: maxBytes}
	for count < len(records) && encoder.addRecord(&records[count]) {
		count++
	}
	encoder.Flush()
	return encoder.Output, count
}

// requireRoundTrip parses the batches that a fetch of expected returns, and returns their number.
func requireRoundTrip(t *testing.T, expected []record.Stored) (batchCount int) {
	output, _ := encodeRecords(expected, math.MaxInt32)
	_, count := encodeRecords(expected, len(output))
	require.Len(t, expected, count)
	_, count = encodeRecords(expected, len(output)-1)
	require.Equal(t, max(len(expected)-1, 1), count)
	var actual []record.Stored
	for ; len(output) > 0; batchCount++ {
		var envelope kmsg.RecordBatch
		require.NoError(t, envelope.ReadFrom(output))
		sizeBytes := lengthEndPosition + int(envelope.Length)
		var parsed Batch
		require.NoError(t, parsed.Parse(output[:sizeBytes], Options{MaxBytes: 2 * testLimitBytes, KeepsProducerTimes: true}, nil))
		converted := parsed.AppendRecords(nil)
		require.Equal(t, envelope.MaxTimestamp, (&record.Batch{Timestamp: envelope.FirstTimestamp * 1e6, Body: converted}).Summarize(func(uint32) {}))
		decoded, err := record.DecodeBatch(converted)
		require.NoError(t, err)
		for index, source := range decoded {
			stored := record.Stored{Record: source, Offset: uint64(envelope.FirstOffset) + uint64(index)}
			if !source.HasProducerTime {
				stored.Timestamp = envelope.MaxTimestamp * 1e6
			}
			actual = append(actual, stored)
		}
		output = output[sizeBytes:]
	}
	require.Equal(t, expected, actual)
	return batchCount
}

func TestFetchKeepsEachTimestampAndOffset(t *testing.T) {
	newEvent := func(offset uint64, producerTime int64) record.Stored {
		return record.Stored{Record: record.Record{HasProducerTime: true, ProducerTime: producerTime}, Offset: offset}
	}
	batches := [][]record.Stored{
		{newEvent(0, 5000), newEvent(1, 90_000), newEvent(2, -1)},
		{newEvent(3, math.MaxInt64)},
		{{Offset: 4, Timestamp: 7e6}, {Offset: 5, Timestamp: 7e6}},
		{{Offset: 6, Timestamp: 8e6}},
		{newEvent(7, 8)},
		{newEvent(1<<40, 8)},
	}
	require.Len(t, batches, requireRoundTrip(t, slices.Concat(batches...)))
}

func TestFullBatchOfSmallRecordsFitsWithItsTimestamps(t *testing.T) {
	var records []byte
	var count int32
	for ; len(records) < testLimitBytes-20; count++ {
		records = appendRecord(records, &record.Record{HasNullValue: true}, count, int64(count))
	}
	require.NoError(t, new(Batch).Parse(wrapRecords(0, count, records), testOptions, nil))
}
