package server

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/api/weir/v1/wiretag"
	"github.com/saltmarsh/weir/internal/record"
)

// convertRecords returns the API form of records, which aliases their keys and values.
func convertRecords(records []record.Stored) []*weirv1.StoredRecord {
	storage := make([]weirv1.StoredRecord, len(records))
	converted := make([]*weirv1.StoredRecord, len(records))
	for index := range records {
		source, target := &records[index], &storage[index]
		target.Offset, target.TimestampUnixNanos, target.Key, target.Value = source.Offset, source.Timestamp, source.Key, source.Value
		for _, header := range source.Headers {
			target.Headers = append(target.Headers, &weirv1.Header{Key: string(header.Name), Value: header.Value})
		}
		converted[index] = target
	}
	return converted
}

// tailResponse is encoded as a weirv1.TailResponse, without a message for each record.
type tailResponse struct {
	records               []record.Stored
	nextOffset, endOffset uint64
}

// SizeVT is called by weirv1.Codec.
func (r *tailResponse) SizeVT() int {
	sizeBytes := (&weirv1.TailResponse{NextOffset: r.nextOffset, EndOffset: r.endOffset}).SizeVT()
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
		output = appendBytesField(appendBytesField(output, wiretag.RecordKey, stored.Key), wiretag.RecordValue, stored.Value)
		for _, header := range stored.Headers {
			output = binary.AppendUvarint(append(output, wiretag.RecordHeaders), uint64(computeHeaderSize(header)))
			output = appendBytesField(appendBytesField(output, wiretag.HeaderKey, header.Name), wiretag.HeaderValue, header.Value)
		}
		if stored.Timestamp != timestamp {
			timestamp = stored.Timestamp
			timestampField = appendVarintField(timestampField[:0], wiretag.RecordTimestamp, uint64(timestamp))
		}
		output = append(output, timestampField...)
	}
	count, err := (&weirv1.TailResponse{NextOffset: r.nextOffset, EndOffset: r.endOffset}).MarshalToSizedBufferVT(destination)
	return len(output) + count, err
}

func computeRecordSize(stored *record.Stored) int {
	sizeBytes := computeVarintFieldSize(stored.Offset) + computeVarintFieldSize(uint64(stored.Timestamp)) +
		computeBytesFieldSize(stored.Key) + computeBytesFieldSize(stored.Value)
	for _, header := range stored.Headers {
		sizeBytes += 1 + protowire.SizeBytes(computeHeaderSize(header))
	}
	return sizeBytes
}

func computeHeaderSize(header record.Header) int {
	return computeBytesFieldSize(header.Name) + computeBytesFieldSize(header.Value)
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
