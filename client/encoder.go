package client

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// batchBytes is the size limit of one AppendStreamRequest, unless a single append is larger.
	batchBytes = 128 << 10
	// appendsFieldNumber is the number of AppendStreamRequest.appends.
	appendsFieldNumber = 1
	// fieldPrefixBytes bounds the tag and the length of one field.
	fieldPrefixBytes = 6
)

// encodedBatch is an AppendStreamRequest in wire format. Sending it passes its ownership to gRPC.
type encodedBatch []byte

// batchPool recycles the buffers of batches.
type batchPool struct{ pool sync.Pool }

var sharedBatchPool batchPool

// Get returns an empty buffer with at least the given capacity.
func (p *batchPool) Get(capacity int) *[]byte {
	if capacity <= batchBytes {
		if buffer, ok := p.pool.Get().(*[]byte); ok {
			return buffer
		}
	}
	buffer := make([]byte, 0, max(capacity, batchBytes))
	return &buffer
}

// Put recycles buffer.
func (p *batchPool) Put(buffer *[]byte) {
	if cap(*buffer) == batchBytes {
		*buffer = (*buffer)[:0]
		p.pool.Put(buffer)
	}
}

// codec passes an encodedBatch to gRPC as it is.
type codec struct{ weirv1.Codec }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	batch, ok := message.(*encodedBatch)
	if !ok {
		return c.Codec.Marshal(message)
	}
	// gRPC bounds its queue by length, not capacity, so a short batch must not pin a whole buffer there.
	if len(*batch) < batchBytes/32 {
		exact := bytes.Clone(*batch)
		sharedBatchPool.Put((*[]byte)(batch))
		return mem.BufferSlice{mem.SliceBuffer(exact)}, nil
	}
	return mem.BufferSlice{mem.NewBuffer((*[]byte)(batch), &sharedBatchPool)}, nil
}

// appendEnvelope holds the fields of a StreamAppend that the client chooses.
type appendEnvelope struct {
	logID   uint64
	timeout time.Duration
	// A producerID of 0 sends the append without a sequence number.
	producerID          uint64
	epoch               uint32
	sequence            uint64
	firstUnacknowledged uint64
	beginIndex          uint64
}

// batchEncoder encodes appends straight into batches, through reused messages. A payload is copied once,
// and gRPC never refers to the application's memory.
type batchEncoder struct {
	batches   []*encodedBatch
	byteCount int

	message  weirv1.StreamAppend
	producer weirv1.Producer
	records  []*weirv1.Record
}

func (e *batchEncoder) addAppend(requestID uint64, envelope *appendEnvelope, batch *Batch) {
	e.fillMessage(requestID, envelope, batch)
	size := e.message.SizeVT()
	last := len(e.batches) - 1
	if last < 0 || len(*e.batches[last])+fieldPrefixBytes+size > batchBytes {
		e.batches = append(e.batches, (*encodedBatch)(sharedBatchPool.Get(fieldPrefixBytes+size)))
		last++
	}
	buffer := protowire.AppendTag(*e.batches[last], appendsFieldNumber, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(size))
	buffer = buffer[:len(buffer)+size]
	// The generated code fails only for message types that StreamAppend does not contain.
	_, _ = e.message.MarshalToSizedBufferVT(buffer)
	*e.batches[last] = buffer
	e.byteCount += size
	for _, record := range e.message.Records {
		record.Key, record.Value, record.Headers = nil, nil, nil
	}
}

func (e *batchEncoder) fillMessage(requestID uint64, envelope *appendEnvelope, batch *Batch) {
	for len(e.records) < len(batch.Records) {
		e.records = append(e.records, &weirv1.Record{})
	}
	for index, source := range batch.Records {
		record := e.records[index]
		record.Key, record.Value = source.Key, source.Value
		for _, header := range source.Headers {
			record.Headers = append(record.Headers, &weirv1.Header{Key: header.Key, Value: header.Value})
		}
	}
	message := &e.message
	message.RequestId, message.LogId = requestID, envelope.logID
	message.TimeoutMs = uint32(min(max(envelope.timeout.Milliseconds(), 1), math.MaxUint32))
	message.Records = e.records[:len(batch.Records)]
	message.IdempotencyKey, message.ExpectedOffset = batch.IdempotencyKey, batch.ExpectedOffset
	message.Producer = nil
	if envelope.producerID != 0 {
		e.producer.Id, e.producer.Epoch, e.producer.BeginIndex = envelope.producerID, envelope.epoch, envelope.beginIndex
		e.producer.Sequence, e.producer.FirstUnacknowledged = envelope.sequence, envelope.firstUnacknowledged
		message.Producer = &e.producer
	}
}

// swapBatches returns the encoded batches, and reuses spare for the next ones.
func (e *batchEncoder) swapBatches(spare []*encodedBatch) []*encodedBatch {
	batches := e.batches
	e.batches, e.byteCount = slices.Delete(spare, 0, len(spare)), 0
	return batches
}
