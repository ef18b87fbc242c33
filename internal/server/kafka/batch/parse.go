package batch

import (
	"fmt"
	"hash/crc32"
	"math"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
)

// Positions in a batch, and the bits of its attributes.
const (
	lengthPosition     = 8
	lengthEndPosition  = 12
	magicPosition      = 16
	checksumPosition   = 17
	attributesPosition = 21

	magic = 2

	codecMask         = 0x07
	logAppendTimeFlag = 0x08
	transactionalFlag = 0x10
	controlFlag       = 0x20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Batch is a validated record batch. It implements node.Batch.
type Batch struct {
	header sequencer.Header
	// records holds the uncompressed records in Kafka's encoding.
	records     []byte
	encodedSize int
	// baseTimestamp is that to which the records' timestamps are relative.
	baseTimestamp      int64
	keepsProducerTimes bool
}

// Options controls Parse.
type Options struct {
	// MaxBytes limits the uncompressed records, in both encodings.
	MaxBytes int
	// KeepsProducerTimes gives each record its timestamp as record.Record.ProducerTime.
	KeepsProducerTimes bool
}

// KeepsProducerTimes reports whether AppendRecords includes the records' timestamps.
func (b *Batch) KeepsProducerTimes() bool { return b.keepsProducerTimes }

// Header returns the record count and the producer.
func (b *Batch) Header() *sequencer.Header { return &b.header }

// EncodedSize returns the number of bytes that AppendRecords adds.
func (b *Batch) EncodedSize() int { return b.encodedSize }

// AppendRecords appends the records to destination in the encoding of package record.
func (b *Batch) AppendRecords(destination []byte) []byte {
	reader := kbin.Reader{Src: b.records}
	var encoder record.Encoder
	current := record.Record{HasProducerTime: b.keepsProducerTimes}
	for range b.header.RecordCount {
		b.readRecord(&reader, &current)
		destination = encoder.Append(destination, &current)
	}
	return destination
}

// IsCompressed reports whether Parse needs a Decompressor for data.
func IsCompressed(data []byte) bool {
	return len(data) > attributesPosition+1 && data[attributesPosition+1]&codecMask != 0
}

// Parse sets b from data, which must be exactly one batch. b aliases data or, if that is compressed, is valid until the
// next use of decompressor.
func (b *Batch) Parse(data []byte, options Options, decompressor *Decompressor) (err error) {
	var envelope kmsg.RecordBatch
	if err := readEnvelope(data, &envelope); err != nil {
		return err
	}
	*b = Batch{records: envelope.Records, baseTimestamp: envelope.FirstTimestamp}
	b.keepsProducerTimes = options.KeepsProducerTimes && envelope.Attributes&logAppendTimeFlag == 0
	b.header.RecordCount = uint32(envelope.NumRecords)
	if envelope.ProducerID >= 0 {
		// The sequencer takes ID 0 for no producer.
		b.header.Producer = sequencer.Producer{
			ID: uint64(envelope.ProducerID) + 1, Epoch: uint32(envelope.ProducerEpoch),
			Sequence: uint64(envelope.FirstSequence), CountsRecords: true,
		}
	}
	if IsCompressed(data) {
		b.records, err = decompressor.decompress(codec(envelope.Attributes&codecMask), envelope.Records, options.MaxBytes)
		if err != nil {
			return err
		}
	}
	if len(b.records) <= options.MaxBytes {
		err = b.measureRecords()
	}
	if max(len(b.records), b.encodedSize) > options.MaxBytes {
		return newSizeError(options.MaxBytes)
	}
	return err
}

func newSizeError(maxBytes int) error {
	return fmt.Errorf("the batch's uncompressed records exceed --max-append-bytes=%d: %w",
		maxBytes, kerr.MessageTooLarge)
}

func readEnvelope(data []byte, envelope *kmsg.RecordBatch) error {
	isComplete := envelope.ReadFrom(data) == nil && int(envelope.Length) == len(data)-lengthEndPosition
	switch {
	case !isComplete || data[magicPosition] != magic:
		return fmt.Errorf("a partition's data must be exactly one record batch of magic 2: %w", kerr.InvalidRecord)
	case uint32(envelope.CRC) != crc32.Checksum(data[attributesPosition:], checksumTable):
		return kerr.CorruptMessage
	case envelope.Attributes&(transactionalFlag|controlFlag) != 0:
		return fmt.Errorf("weir does not support transactions: %w", kerr.InvalidRecord)
	case envelope.NumRecords <= 0 || envelope.LastOffsetDelta != envelope.NumRecords-1:
		return fmt.Errorf("the batch has record count %d and last offset delta %d: %w",
			envelope.NumRecords, envelope.LastOffsetDelta, kerr.InvalidRecord)
	case envelope.ProducerID >= 0 && (envelope.ProducerEpoch < 0 || envelope.FirstSequence < 0):
		return fmt.Errorf("the batch has producer epoch %d and sequence %d: %w",
			envelope.ProducerEpoch, envelope.FirstSequence, kerr.InvalidRecord)
	default:
		return nil
	}
}

// measureRecords validates the records and sets encodedSize and the header's identity.
func (b *Batch) measureRecords() error {
	identity := sequencer.BatchIdentity{MinTimestamp: math.MaxUint64}
	reader := kbin.Reader{Src: b.records}
	var encoder record.Encoder
	current := record.Record{HasProducerTime: b.keepsProducerTimes}
	for index := range b.header.RecordCount {
		if !b.readRecord(&reader, &current) {
			return fmt.Errorf("record %d of the batch is malformed, or has a header name that is not UTF-8: %w",
				index, kerr.InvalidRecord)
		}
		b.encodedSize += encoder.Measure(&current)
		timestamp := uint64(max(current.ProducerTime, 0))
		identity.MinTimestamp = min(identity.MinTimestamp, timestamp)
		identity.MaxTimestamp = max(identity.MaxTimestamp, timestamp)
	}
	if len(reader.Src) > 0 {
		return fmt.Errorf("%d bytes follow the batch's last record: %w", len(reader.Src), kerr.InvalidRecord)
	}
	if b.header.Producer.CountsRecords {
		identity.LastRecordHash = sequencer.HashRecord(&current)
		b.header.Identity = identity
	}
	return nil
}

// readRecord sets target, whose memory for headers it reuses, to the next record. It sets ProducerTime whatever
// HasProducerTime is.
func (b *Batch) readRecord(reader *kbin.Reader, target *record.Record) (isValid bool) {
	fields := kbin.Reader{Src: reader.VarintBytes()}
	fields.Int8() // The attributes are unused.
	target.ProducerTime = b.baseTimestamp + fields.Varlong()
	fields.Varint() // The log assigns the offset.
	target.Key = fields.VarintBytes()
	target.HasEmptyKey = target.Key != nil && len(target.Key) == 0
	target.Value = fields.VarintBytes()
	target.HasNullValue = target.Value == nil
	target.Headers.Reset()
	headerCount := fields.Varint()
	for range headerCount {
		name := fields.VarintBytes()
		value := fields.VarintBytes()
		switch {
		case name == nil || !utf8.Valid(name):
			return false
		case value == nil:
			target.Headers.AddNull(string(name))
		default:
			target.Headers.Add(string(name), value)
		}
	}
	return headerCount >= 0 && fields.Ok() && len(fields.Src) == 0
}
