package record

import (
	"fmt"
	"sync"
)

var summarizers = sync.Pool{New: func() any { return new(Summarizer) }}

// ComputeMaxCompressedSize bounds the Compressed.EncodedSize of recordCount records whose Data has dataBytes.
func ComputeMaxCompressedSize(dataBytes, recordCount int) int {
	return compressedHeaderBytes + keyHashBytes*recordCount + dataBytes
}

// ParseImplicit validates the data of a Compressed with IsImplicit, which expands to at most MaxExpansion times maxBytes. It also
// returns the BatchSize of the records. The result aliases data.
func ParseImplicit(data []byte, recordCount uint32, maxBytes int) (parsed Compressed, uncompressedBytes int, err error) {
	decompressor := decompressors.Get()
	defer decompressors.Put(decompressor)
	expanded, err := decompressor.Decompress(CodecZstd, data, MaxExpansion*maxBytes)
	if err != nil {
		return Compressed{}, 0, err
	}
	summarizer := summarizers.Get().(*Summarizer)
	defer summarizers.Put(summarizer)
	summarizer.Reset()
	parsed = Compressed{Codec: CodecZstd, IsImplicit: true, Data: data, ExpandedBytes: len(expanded)}
	err = parsed.visitExpandedRecords(expanded, func(current *Record) bool {
		summarizer.Add(current)
		uncompressedBytes += current.EncodedSize()
		return true
	})
	if err == nil && summarizer.recordCount != int(recordCount) {
		err = fmt.Errorf("%w: it has %d records, expected %d", ErrMalformed, summarizer.recordCount, recordCount)
	}
	summarizer.Complete(&parsed)
	return parsed, uncompressedBytes, err
}
