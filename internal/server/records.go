package server

import (
	"bytes"
	"encoding/binary"
	"iter"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/api/weir/v1/wiretag"
	"github.com/saltmarsh/weir/internal/record"
)

// convertRecords returns the API form of records, which aliases them. Their Headers are
// empty; see setHeaderFields.
func convertRecords(records []record.Stored) []*weirv1.StoredRecord {
	storage := make([]weirv1.StoredRecord, len(records))
	converted := make([]*weirv1.StoredRecord, len(records))
	for index := range records {
		source := &records[index]
		target := &storage[index]
		target.Offset = source.Offset
		target.TimestampUnixNanos = source.Timestamp
		target.Key = source.Key
		target.Value = source.Value
		if source.HasNullValue {
			target.NullValue = new(true)
		}
		if source.HasProducerTime {
			target.ProducerTimestampUnixMillis = &source.ProducerTime
		}
		if sizeBytes := computeHeaderFieldsSize(source.Headers); sizeBytes > 0 {
			setHeaderFields(target, appendHeaderFields(make([]byte, 0, sizeBytes), source.Headers))
		}
		converted[index] = target
	}
	return converted
}

// setHeaderFields gives stored its headers as encoded fields, which take a fortieth of the memory of the smallest
// messages. They are kept as unknown fields, which an encoder writes unchanged.
func setHeaderFields(stored *weirv1.StoredRecord, fields []byte) {
	if len(fields) > 0 {
		stored.ProtoReflect().SetUnknown(fields)
	}
}

func getHeaderFields(stored *weirv1.StoredRecord) []byte { return stored.ProtoReflect().GetUnknown() }

// iterateHeaders yields the headers of setHeaderFields, each valid until the next.
func iterateHeaders(stored *weirv1.StoredRecord) iter.Seq[*weirv1.Header] {
	return func(yield func(*weirv1.Header) bool) {
		for fields := getHeaderFields(stored); len(fields) > 0 && fields[0] == wiretag.RecordHeaders; {
			content, length := protowire.ConsumeBytes(fields[1:])
			var header weirv1.Header
			_ = header.UnmarshalVTUnsafe(content) // A node has encoded it.
			if !yield(&header) {
				return
			}
			fields = fields[1+length:]
		}
	}
}

func appendHeaderFields(output []byte, headers record.Headers) []byte {
	for name, value := range headers.All() {
		name = convertHeaderName(name)
		sizeBytes := computeBytesFieldSize(name) + computeBytesFieldSize(value)
		output = binary.AppendUvarint(append(output, wiretag.RecordHeaders), uint64(sizeBytes))
		output = appendBytesField(appendBytesField(output, wiretag.HeaderKey, name), wiretag.HeaderValue, value)
	}
	return output
}

// convertHeaderName returns name as valid UTF-8, which protobuf parsers require. v0.1.0 stored any bytes.
func convertHeaderName(name []byte) []byte {
	if utf8.Valid(name) {
		return name
	}
	return bytes.ToValidUTF8(name, []byte(string(utf8.RuneError)))
}

// tailResponse is encoded as a weirv1.TailResponse, without a message for each record.
type tailResponse struct {
	records               []record.Stored
	nextOffset, endOffset uint64
	recoveryGeneration    uint32
}

// buildTrailer returns the fields that follow the records.
func (r *tailResponse) buildTrailer() *weirv1.TailResponse {
	return &weirv1.TailResponse{
		NextOffset: r.nextOffset, EndOffset: r.endOffset, RecoveryGeneration: r.recoveryGeneration,
	}
}

// SizeVT is called by weirv1.Codec.
func (r *tailResponse) SizeVT() int {
	sizeBytes := r.buildTrailer().SizeVT()
	for index := range r.records {
		sizeBytes += 1 + protowire.SizeBytes(computeRecordSize(&r.records[index]))
	}
	return sizeBytes
}

// MarshalToSizedBufferVT is called by weirv1.Codec, with a destination of exactly SizeVT bytes.
func (r *tailResponse) MarshalToSizedBufferVT(destination []byte) (int, error) {
	output := destination[:0]
	// The records of one append share their timestamp, which is the longest varint.
	var timestamp int64
	timestampField := make([]byte, 0, 1+binary.MaxVarintLen64)
	for index := range r.records {
		stored := &r.records[index]
		output = binary.AppendUvarint(append(output, wiretag.TailRecords), uint64(computeRecordSize(stored)))
		output = appendVarintField(output, wiretag.RecordOffset, stored.Offset)
		output = appendBytesField(appendBytesField(output, wiretag.RecordKey, stored.Key), wiretag.RecordValue,
			stored.Value)
		output = appendHeaderFields(output, stored.Headers)
		if stored.Timestamp != timestamp {
			timestamp = stored.Timestamp
			timestampField = appendVarintField(timestampField[:0], wiretag.RecordTimestamp, uint64(timestamp))
		}
		output = append(output, timestampField...)
		output = append(output, getNullValueField(stored)...)
		if stored.HasProducerTime {
			output = binary.AppendUvarint(append(output, wiretag.RecordProducerTimestamp), uint64(stored.ProducerTime))
		}
	}
	count, err := r.buildTrailer().MarshalToSizedBufferVT(destination)
	return len(output) + count, err
}

func computeRecordSize(stored *record.Stored) int {
	sizeBytes := computeVarintFieldSize(stored.Offset) + computeVarintFieldSize(uint64(stored.Timestamp)) +
		computeBytesFieldSize(stored.Key) + computeBytesFieldSize(stored.Value) + computeHeaderFieldsSize(stored.Headers) +
		len(getNullValueField(stored))
	if stored.HasProducerTime {
		sizeBytes += 1 + protowire.SizeVarint(uint64(stored.ProducerTime))
	}
	return sizeBytes
}

var nullValueField = []byte{wiretag.RecordNullValue, 1}

func getNullValueField(stored *record.Stored) []byte {
	if stored.HasNullValue {
		return nullValueField
	}
	return nil
}

func computeHeaderFieldsSize(headers record.Headers) (sizeBytes int) {
	for name, value := range headers.All() {
		name = convertHeaderName(name)
		sizeBytes += 1 + protowire.SizeBytes(computeBytesFieldSize(name)+computeBytesFieldSize(value))
	}
	return sizeBytes
}

// The functions below omit a field that has its default value, as proto3 does.

func computeVarintFieldSize(value uint64) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(value)
}

func computeBytesFieldSize(value []byte) int {
	return computeVarintFieldSize(uint64(len(value))) + len(value)
}

func appendVarintField(output []byte, tag byte, value uint64) []byte {
	if value == 0 {
		return output
	}
	return binary.AppendUvarint(append(output, tag), value)
}

func appendBytesField(output []byte, tag byte, value []byte) []byte {
	return append(appendVarintField(output, tag, uint64(len(value))), value...)
}
