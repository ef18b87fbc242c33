package shard

import "github.com/saltmarsh/weir/internal/core/sequencer"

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
