package batch

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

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
	// records holds the uncompressed records in Kafka's encoding, unless header.IsCompressed.
	records     []byte
	encodedSize int
	// stored is complete only if header.IsCompressed. Its times are always set.
	stored record.Compressed
	// earliestTime and latestTime are the results of TimeRange.
	earliestTime, latestTime int64
}

// Options controls Parse.
type Options struct {
	// MaxBytes limits the batch as it is stored, and each of its records.
	MaxBytes int
	// KeepsProducerTimes gives each record its timestamp as record.Record.ProducerTime.
	KeepsProducerTimes bool
	// KeepsCompression stores a compressed batch as it is, if that saves bytes. It needs ids.ClusterVersion4.
	KeepsCompression bool
	// Codec, unless 0, replaces the batch's codec or lack of one. It needs KeepsCompression.
	Codec record.Codec
}

// NeedsWorkspace reports whether Parse needs a Workspace for data.
func (o *Options) NeedsWorkspace(data []byte) bool {
	return o.Codec != 0 || (len(data) > attributesPosition+1 && data[attributesPosition+1]&codecMask != 0)
}

// Workspace holds the memory for parsing one compressed batch at a time. The zero value is ready.
type Workspace struct {
	decompressor record.Decompressor
	summarizer   record.Summarizer
	recompressed bytes.Buffer
}

// KeepsProducerTimes reports whether AppendRecords includes the records' timestamps.
func (b *Batch) KeepsProducerTimes() bool { return b.stored.HasProducerTimes }

// TimeRange returns the extremes of the records' timestamps that are not negative. Without any, earliest exceeds latest.
func (b *Batch) TimeRange() (earliest, latest int64) { return b.earliestTime, b.latestTime }

// Header returns the record count and the producer.
func (b *Batch) Header() *sequencer.Header { return &b.header }

// EncodedSize returns the number of bytes that AppendRecords adds.
func (b *Batch) EncodedSize() int { return b.encodedSize }

// AppendRecords appends the records to destination in the encoding of package record.
func (b *Batch) AppendRecords(destination []byte) []byte {
	if b.header.IsCompressed {
		return b.stored.Append(destination)
	}
	reader := kbin.Reader{Src: b.records}
	var encoder record.Encoder
	current := record.Record{HasProducerTime: b.stored.HasProducerTimes}
	for range b.header.RecordCount {
		deltas, _ := record.ReadKafkaRecord(&reader, &current)
		current.ProducerTime = b.stored.BaseTime + deltas.Timestamp
		destination = encoder.Append(destination, &current)
	}
	return destination
}

// Parse sets b from data, which must be exactly one batch. b aliases data and, if it needs workspace, is valid until
// the next use of that.
func (b *Batch) Parse(data []byte, options Options, workspace *Workspace) (err error) {
	var envelope kmsg.RecordBatch
	if err := readEnvelope(data, &envelope); err != nil {
		return err
	}
	*b = Batch{records: envelope.Records, stored: record.Compressed{
		Codec: record.Codec(envelope.Attributes & codecMask), BaseTime: envelope.FirstTimestamp,
		HasProducerTimes: options.KeepsProducerTimes && envelope.Attributes&logAppendTimeFlag == 0,
	}}
	b.header.RecordCount = uint32(envelope.NumRecords)
	if envelope.ProducerID >= 0 {
		// The sequencer takes ID 0 for no producer.
		b.header.Producer = sequencer.Producer{
			ID: uint64(envelope.ProducerID) + 1, Epoch: uint32(envelope.ProducerEpoch),
			Sequence: uint64(envelope.FirstSequence), CountsRecords: true,
		}
	}
	if options.NeedsWorkspace(data) {
		return b.parseCompressed(options, workspace)
	}
	return b.parseUncompressed(options.MaxBytes)
}

func (b *Batch) parseUncompressed(maxBytes int) (err error) {
	if len(b.records) <= maxBytes {
		err = b.measureRecords(func(*record.Record, record.KafkaDeltas) {})
	}
	if max(len(b.records), b.encodedSize) > maxBytes {
		return newSizeError("the batch's uncompressed records exceed", maxBytes)
	}
	return err
}

// parseCompressed is the only decompression on a batch's way to the disks of its replicas.
func (b *Batch) parseCompressed(options Options, workspace *Workspace) (err error) {
	maxExpandedBytes, sizeReason := options.MaxBytes, "the batch's uncompressed records exceed"
	if options.KeepsCompression {
		maxExpandedBytes *= record.MaxExpansion
		sizeReason += fmt.Sprintf(" %d times", record.MaxExpansion)
	}
	b.stored.Data = b.records
	if b.stored.Codec != 0 {
		b.records, err = workspace.decompressor.Decompress(b.stored.Codec, b.stored.Data, maxExpandedBytes)
	}
	switch {
	case errors.Is(err, record.ErrExpansion) || len(b.records) > maxExpandedBytes:
		return newSizeError(sizeReason, options.MaxBytes)
	case err != nil:
		return fmt.Errorf("%w: %w", err, kerr.InvalidRecord)
	case !options.KeepsCompression:
		return b.parseUncompressed(options.MaxBytes)
	}
	// Consumers get the same bytes, so those must give each record its offset and its timestamp.
	isServable := true
	recordCount, maxRecordBytes := int32(0), 0
	workspace.summarizer.Reset()
	err = b.measureRecords(func(current *record.Record, deltas record.KafkaDeltas) {
		isServable = isServable && deltas.Offset == recordCount && isSmallDelta(deltas.Timestamp)
		recordCount++
		maxRecordBytes = max(maxRecordBytes, current.EncodedSize())
		workspace.summarizer.Add(current)
	})
	if err != nil {
		return err
	}
	if options.Codec != 0 && options.Codec != b.stored.Codec {
		if err := b.recompress(options.Codec, &workspace.recompressed); err != nil {
			return err
		}
	}
	b.stored.ExpandedBytes = len(b.records)
	workspace.summarizer.Complete(&b.stored)
	if isServable && b.stored.EncodedSize() < b.encodedSize && isPortable(b.stored.Codec, b.stored.Data, len(b.records)) {
		b.header.IsCompressed = true
		b.encodedSize = b.stored.EncodedSize()
		b.records = nil
	}
	switch {
	case maxRecordBytes > options.MaxBytes:
		return newSizeError(fmt.Sprintf("a record of %d bytes exceeds", maxRecordBytes), options.MaxBytes)
	case b.encodedSize > options.MaxBytes:
		return newSizeError(fmt.Sprintf("the batch's stored size of %d bytes exceeds", b.encodedSize), options.MaxBytes)
	default:
		return nil
	}
}

func newSizeError(reason string, maxBytes int) error {
	return fmt.Errorf("%s --max-append-bytes=%d: %w", reason, maxBytes, kerr.MessageTooLarge)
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

// measureRecords validates and visits the records, and sets encodedSize, the range of times and the header's identity.
func (b *Batch) measureRecords(visit func(*record.Record, record.KafkaDeltas)) error {
	identity := sequencer.BatchIdentity{MinTimestamp: math.MaxUint64}
	b.earliestTime, b.latestTime = math.MaxInt64, -1
	reader := kbin.Reader{Src: b.records}
	var encoder record.Encoder
	current := record.Record{HasProducerTime: b.stored.HasProducerTimes}
	for index := range b.header.RecordCount {
		deltas, isValid := record.ReadKafkaRecord(&reader, &current)
		if !isValid {
			return fmt.Errorf("record %d of the batch is malformed, or has a header name that is not UTF-8: %w",
				index, kerr.InvalidRecord)
		}
		current.ProducerTime = b.stored.BaseTime + deltas.Timestamp
		visit(&current, deltas)
		b.encodedSize += encoder.Measure(&current)
		if current.ProducerTime >= 0 {
			b.earliestTime, b.latestTime = min(b.earliestTime, current.ProducerTime), max(b.latestTime, current.ProducerTime)
		}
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
