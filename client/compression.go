package client

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/saltmarsh/weir/internal/record"
)

const (
	// minCompressedBytes is the size from which an append is compressed. journal/compressed-batches.md has the measurements.
	minCompressedBytes = 16 << 10
	// minSavingDivisor is the reciprocal of the share of an append's bytes that compression must save, because readers pay for it.
	minSavingDivisor = 4
	// compressionWindowBytes bounds the memory of a compressor.
	compressionWindowBytes = 1 << 20
)

// compressor holds the memory for one compression at a time.
type compressor struct {
	encoder              *zstd.Encoder
	expanded, compressed []byte
}

// compressorPool is safe for concurrent use. The zero value is ready.
type compressorPool struct{ idle sync.Pool }

// compressRecords returns StreamAppend.compressed_records, or nil if that would save too little.
func (p *compressorPool) compressRecords(records []Record) []byte {
	c, isReused := p.idle.Get().(*compressor)
	if !isReused {
		c = new(compressor)
		// The options are valid. The connection and the log have their own checksums.
		c.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(compressionWindowBytes), zstd.WithEncoderCRC(false))
	}
	defer p.idle.Put(c)
	c.expanded = c.expanded[:0]
	var converted record.Record
	uncompressedBytes := 0
	for index := range records {
		records[index].convert(&converted)
		uncompressedBytes += converted.EncodedSize()
		c.expanded = record.AppendKafkaRecord(c.expanded, &converted, record.KafkaDeltas{Offset: int32(index)})
	}
	if uncompressedBytes < minCompressedBytes {
		return nil
	}
	c.compressed = c.encoder.EncodeAll(c.expanded, c.compressed[:0])
	if record.ComputeMaxCompressedSize(len(c.compressed), len(records)) > uncompressedBytes-uncompressedBytes/minSavingDivisor {
		return nil
	}
	return bytes.Clone(c.compressed)
}

// convert sets target, whose memory for headers it reuses, to r.
func (r *Record) convert(target *record.Record) {
	target.Key = r.Key
	target.Value = r.Value
	target.HasNullValue = r.NullValue
	target.Headers.Reset()
	for _, header := range r.Headers {
		target.Headers.Add(header.Key, header.Value)
	}
}
