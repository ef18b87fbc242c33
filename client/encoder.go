package client

import (
	"math"
	"slices"
	"time"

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
	// previousBytes is the byteCount of the previous write, which predicts the size of the next buffer.
	previousBytes int

	message  weirv1.StreamAppend
	producer weirv1.Producer
	records  []*weirv1.Record
}

func (e *batchEncoder) addAppend(requestID uint64, envelope *appendEnvelope, batch *Batch) {
	e.fillMessage(requestID, envelope, batch)
	size := e.message.SizeVT()
	last := len(e.batches) - 1
	if last < 0 || cap(*e.batches[last])-len(*e.batches[last]) < fieldPrefixBytes+size {
		e.addBatch(max(min(2*max(e.previousBytes, e.byteCount), batchBytes), fieldPrefixBytes+size))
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

// addBatch starts a batch. gRPC bounds its queue by length, not capacity, so capacity must be near the final length.
func (e *batchEncoder) addBatch(capacity int) {
	buffer := weirv1.BufferPool.Get(capacity)
	*buffer = (*buffer)[:0]
	e.batches = append(e.batches, (*encodedBatch)(buffer))
}

// addProbe adds a request without appends, which the node answers at once.
func (e *batchEncoder) addProbe() { e.batches = append(e.batches, new(encodedBatch)) }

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
	e.batches, e.previousBytes, e.byteCount = slices.Delete(spare, 0, len(spare)), e.byteCount, 0
	return batches
}
