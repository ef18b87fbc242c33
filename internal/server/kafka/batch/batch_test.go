package batch

import (
	"bytes"
	"hash/crc32"
	"runtime"
	"testing"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/record"
)

const testLimitBytes = 64 << 10

// wrapRecords returns a batch with a valid length and checksum.
func wrapRecords(selected codec, count int32, records []byte) []byte {
	envelope := kmsg.RecordBatch{
		Magic: magic, Attributes: int16(selected), ProducerID: -1,
		NumRecords: count, LastOffsetDelta: count - 1, Records: records,
	}
	encoded := envelope.AppendTo(nil)
	envelope.Length = int32(len(encoded) - lengthEndPosition)
	envelope.CRC = int32(crc32.Checksum(encoded[attributesPosition:], checksumTable))
	return envelope.AppendTo(nil)
}

// visitEncodings calls visit with records in each compression, and in the snappy framing of Java's producer.
func visitEncodings(t testing.TB, records []byte, visit func(codec, []byte)) {
	visit(0, records)
	visit(codecSnappy, xerial.Encode(nil, records))
	for _, option := range []kgo.CompressionCodec{
		kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
	} {
		compressor, err := kgo.DefaultCompressor(option)
		require.NoError(t, err)
		compressed, selected := compressor.Compress(new(bytes.Buffer), records)
		visit(codec(selected), compressed)
	}
}

func TestLimitAppliesToTheDecompressedSize(t *testing.T) {
	for valueBytes, expected := range map[int]error{
		testLimitBytes - 20: nil, testLimitBytes: kerr.MessageTooLarge, 64 << 20: kerr.MessageTooLarge,
	} {
		records := appendRecord(nil, &record.Record{Value: make([]byte, valueBytes)}, 0)
		visitEncodings(t, records, func(selected codec, encoded []byte) {
			data := wrapRecords(selected, 1, encoded)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := new(Batch).Parse(data, testLimitBytes, new(Decompressor))
			runtime.ReadMemStats(&after)
			require.ErrorIs(t, err, expected, "codec=%d valueBytes=%d", selected, valueBytes)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(20<<20), "codec=%d", selected)
		})
	}
}

// FuzzParse requires that an accepted batch has its declared size, and is the same after a fetch.
func FuzzParse(f *testing.F) {
	seed := record.Record{HasEmptyKey: true, Value: bytes.Repeat([]byte("value"), 20)}
	seed.Headers.Add("a", nil)
	seed.Headers.AddNull("")
	records := appendRecord(appendRecord(nil, &seed, 0), &record.Record{Key: []byte("k"), HasNullValue: true}, 1)
	visitEncodings(f, records, func(selected codec, encoded []byte) { f.Add(uint8(selected), int32(2), encoded) })
	f.Add(uint8(0), int32(2), wrapRecords(0, 2, records))
	var decompressor Decompressor
	f.Fuzz(func(t *testing.T, selected uint8, count int32, data []byte) {
		var parsed Batch
		_ = parsed.Parse(data, testLimitBytes, &decompressor) // It must not panic.
		if err := parsed.Parse(wrapRecords(codec(selected), count, data), testLimitBytes, &decompressor); err != nil {
			require.ErrorAs(t, err, new(*kerr.Error))
			return
		}
		converted := parsed.AppendRecords(nil)
		require.Len(t, converted, parsed.EncodedSize())
		decoded, err := record.DecodeBatch(converted)
		require.NoError(t, err)
		require.Len(t, decoded, int(count))
		stored := make([]record.Stored, count)
		for index := range stored {
			stored[index].Record = decoded[index]
		}
		require.NoError(t, parsed.Parse(AppendBatches(nil, stored, 0), 2*testLimitBytes, nil))
		require.Equal(t, converted, parsed.AppendRecords(nil))
	})
}
