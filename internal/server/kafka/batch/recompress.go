package batch

import (
	"bytes"
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/saltmarsh/weir/internal/record"
)

// compressors are safe for concurrent use.
var compressors = map[record.Codec]kgo.Compressor{
	record.CodecGzip: newCompressor(kgo.GzipCompression()), record.CodecSnappy: newCompressor(kgo.SnappyCompression()),
	record.CodecLZ4: newCompressor(kgo.Lz4Compression()), record.CodecZstd: newCompressor(kgo.ZstdCompression()),
}

func newCompressor(codec kgo.CompressionCodec) kgo.Compressor {
	compressor, _ := kgo.DefaultCompressor(codec) // It fails only for an unknown codec.
	return compressor
}

// recompress replaces the stored form of b.records, using output.
func (b *Batch) recompress(codec record.Codec, output *bytes.Buffer) error {
	output.Reset()
	data, usedCodec := compressors[codec].Compress(output, b.records)
	if record.Codec(usedCodec) != codec {
		return fmt.Errorf("cannot compress %d bytes with codec %d", len(b.records), codec)
	}
	b.stored.Codec, b.stored.Data = codec, data
	return nil
}
