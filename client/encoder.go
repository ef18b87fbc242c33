package client

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/framing"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
)

const (
	// batchBytes is the size limit of one AppendStreamRequest, unless a single append is larger.
	batchBytes = 128 << 10
	// appendsFieldNumber is the number of AppendStreamRequest.appends.
	appendsFieldNumber = 1
	// probeFieldNumber is the number of AppendStreamRequest.probe.
	probeFieldNumber = 2
	// fieldPrefixBytes bounds the tag and the length of one field.
	fieldPrefixBytes = 6
	// envelopeBytes is about the most that an appendEnvelope and a request ID take in a request.
	envelopeBytes = 80
	// prefetchCount is the number of appends whose cache misses overlap. Another core wrote them, or they have queued.
	prefetchCount = 16
	// maxPrefetchBytes is the start of a value, after which the CPU's own prefetcher follows the copy.
	maxPrefetchBytes = 1 << 10
)

// encodedBatch is an AppendStreamRequest in wire format, after framing.HeaderBytes of free space. Sending it passes
// its ownership to the connection.
type encodedBatch []byte

// newEncodedBatch returns an empty request with room for sizeBytes.
func newEncodedBatch(sizeBytes int) *encodedBatch {
	buffer := weirv1.BufferPool.Get(framing.HeaderBytes + sizeBytes)
	*buffer = (*buffer)[:framing.HeaderBytes]
	return (*encodedBatch)(buffer)
}

// appendEnvelope holds the fields of a StreamAppend that the client chooses.
type appendEnvelope struct {
	// log and logIDLimit identify the log if logID is 0.
	log                string
	logIDLimit         uint64
	logID              uint64
	recoveryGeneration uint32
	timeout            time.Duration
	// sendTimeMs is the start of timeout on the node's clock.
	sendTimeMs        uint64
	minKeyWindow      time.Duration
	isOpenLoop        bool
	allowsCompression bool
	// A producerID of 0 sends the append without a sequence number.
	producerID          uint64
	epoch               uint32
	sequence            uint64
	firstUnacknowledged uint64
	beginIndex          uint64
}

// unsentAttempt is an attempt that waits for its session's encoder.
type unsentAttempt struct {
	pending   *pendingAppend
	requestID uint64
	envelope  appendEnvelope
}

func estimateEncodedBytes(pending *pendingAppend) int {
	return int(pending.bufferBytes) - appendOverheadBytes + envelopeBytes
}

// batchEncoder encodes appends straight into batches, through reused messages. A payload is copied once,
// and gRPC never refers to the application's memory.
type batchEncoder struct {
	message  weirv1.StreamAppend
	producer weirv1.Producer
	records  []*weirv1.Record
}

// sendAttempts sends attempts in order. remainingBytes is the sum of their estimateEncodedBytes. It calls skip
// for an attempt whose append is settled.
func (e *batchEncoder) sendAttempts(
	attempts []unsentAttempt, remainingBytes int, send func(*encodedBatch) error, skip func(requestID uint64),
) error {
	var current *encodedBatch
	for chunk := range slices.Chunk(attempts, prefetchCount) {
		prefetchBatches(chunk)
		for index := range chunk {
			unsent := &chunk[index]
			previous := current
			if !unsent.pending.readBatch(func(batch *Batch) { current = e.encodeAppend(current, unsent, batch, remainingBytes) }) {
				skip(unsent.requestID)
			}
			remainingBytes -= estimateEncodedBytes(unsent.pending)
			if previous != nil && previous != current {
				if err := send(previous); err != nil {
					return err
				}
			}
		}
	}
	if current == nil {
		return nil
	}
	return send(current)
}

// prefetchBatches follows the pointers from each attempt to its first value, one level for all of them at a time.
func prefetchBatches(attempts []unsentAttempt) {
	for index := range attempts {
		prefetch.Object(&attempts[index].pending.batch)
	}
	for index := range attempts {
		attempts[index].pending.readBatch(func(batch *Batch) { prefetch.Object(&batch.Records[0]) })
	}
	for index := range attempts {
		attempts[index].pending.readBatch(func(batch *Batch) {
			value := batch.Records[0].Value
			prefetch.Slice(value[:min(len(value), maxPrefetchBytes)])
		})
	}
}

// encodeAppend adds an append to target, or to a new batch if target is nil or full, and returns that batch.
func (e *batchEncoder) encodeAppend(
	target *encodedBatch, unsent *unsentAttempt, batch *Batch, remainingBytes int,
) *encodedBatch {
	var compressedRecords []byte
	if unsent.envelope.allowsCompression {
		compressedRecords = unsent.pending.compressedRecords
	}
	e.fillMessage(unsent.requestID, &unsent.envelope, batch)
	e.fillRecords(batch.Records, compressedRecords)
	size := e.message.SizeVT()
	if target == nil || min(cap(*target), batchBytes)-len(*target) < fieldPrefixBytes+size {
		// gRPC bounds its queue by length, not capacity, so the capacity must be near the final length.
		target = newEncodedBatch(max(min(remainingBytes, batchBytes-framing.HeaderBytes), fieldPrefixBytes+size))
	}
	buffer := protowire.AppendTag(*target, appendsFieldNumber, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(size))
	*target = buffer[:len(buffer)+size]
	// The generated code fails only for message types that StreamAppend does not contain.
	_, _ = e.message.MarshalToSizedBufferVT(*target)
	for _, record := range e.message.Records {
		record.Key = nil
		record.Value = nil
		record.Headers = nil
	}
	e.message.CompressedRecords = nil
	return target
}

// fillRecords gives the message compressedRecords, or records if that is nil.
func (e *batchEncoder) fillRecords(records []Record, compressedRecords []byte) {
	e.message.CompressedRecords = compressedRecords
	e.message.CompressedRecordCount = 0
	if compressedRecords != nil {
		e.message.CompressedRecordCount = uint32(len(records))
		records = nil
	}
	for len(e.records) < len(records) {
		e.records = append(e.records, &weirv1.Record{})
	}
	for index, source := range records {
		record := e.records[index]
		record.Key = source.Key
		record.Value = source.Value
		record.NullValue = source.NullValue
		for _, header := range source.Headers {
			record.Headers = append(record.Headers, &weirv1.Header{Key: header.Key, Value: header.Value})
		}
	}
	e.message.Records = e.records[:len(records)]
}

func (e *batchEncoder) fillMessage(requestID uint64, envelope *appendEnvelope, batch *Batch) {
	message := &e.message
	message.RequestId = requestID
	message.Log = envelope.log
	message.LogIdLimit = envelope.logIDLimit
	message.LogId = envelope.logID
	message.MinKeyWindowMs = uint32(min(envelope.minKeyWindow.Milliseconds(), math.MaxUint32))
	message.TimeoutMs = uint32(min(max(envelope.timeout.Milliseconds(), 1), math.MaxUint32))
	message.RecoveryGeneration = envelope.recoveryGeneration
	message.SendTimeMs = envelope.sendTimeMs
	message.IsOpenLoop = envelope.isOpenLoop
	message.IdempotencyKey = batch.IdempotencyKey
	message.ExpectedOffset = batch.ExpectedOffset
	message.Producer = nil
	if envelope.producerID != 0 {
		e.producer.Id = envelope.producerID
		e.producer.Epoch = envelope.epoch
		e.producer.BeginIndex = envelope.beginIndex
		e.producer.Sequence = envelope.sequence
		e.producer.FirstUnacknowledged = envelope.firstUnacknowledged
		message.Producer = &e.producer
	}
}
