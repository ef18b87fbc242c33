package shard

import (
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
)

// Batch holds the validated records of an append in another protocol's format, which are converted straight into the
// entry once the append is admitted.
type Batch interface {
	Header() *sequencer.Header
	// EncodedSize returns the number of bytes that AppendRecords adds.
	EncodedSize() int
	// AppendRecords appends the records to destination in the encoding of package record.
	AppendRecords(destination []byte) []byte
}

func (a *Append) getProducer() sequencer.Producer {
	if a.Batch != nil {
		return a.Batch.Header().Producer
	}
	return convertProducer(a.Producer)
}

func (set *Set) encodeBatch(request *Append) ([]byte, error) {
	data, err := set.allocatePayload(request.Log, request.Batch.Header(), request.Batch.EncodedSize())
	if err != nil {
		return nil, err
	}
	return request.Batch.AppendRecords(data), nil
}

// countDecompressionSlots returns how many appends of the highest expansion fit into a sixteenth of the memory limit.
func countDecompressionSlots(config *Config) int {
	const memoryDivisor = 16
	return int(max(config.MemoryLimit/memoryDivisor/int64(max(record.MaxExpansion*config.MaxAppendBytes, 1)), 1))
}

// encodeCompressed validates request.CompressedRecords. It follows the admission, so a refusal decompresses nothing.
func (set *Set) encodeCompressed(request *Append) ([]byte, error) {
	if len(request.Records) > 0 {
		return nil, newInvalidError("an append has both records and compressed_records")
	}
	set.decompressionSlots <- struct{}{}
	compressed, uncompressedBytes, err := record.ParseImplicit(request.CompressedRecords, request.CompressedRecordCount, set.config.MaxAppendBytes)
	<-set.decompressionSlots
	if err != nil {
		return nil, newInvalidError("compressed_records: %v", err)
	}
	if err := set.checkRecordBytes(request.Log, uncompressedBytes); err != nil {
		return nil, err
	}
	header := request.buildHeader(request.CompressedRecordCount)
	header.IsCompressed = true
	data, err := set.allocatePayload(request.Log, &header, compressed.EncodedSize())
	if err != nil {
		return nil, err
	}
	return compressed.Append(data), nil
}
