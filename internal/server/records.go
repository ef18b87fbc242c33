package server

import (
	"slices"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
)

// tailRecordsTag is the tag of TailResponse.records.
const tailRecordsTag = 1<<3 | byte(protowire.BytesType)

// convertRecords returns the API form of records, which aliases their keys and values.
func convertRecords(records []record.Stored) []*weirv1.StoredRecord {
	storage := make([]weirv1.StoredRecord, len(records))
	converted := make([]*weirv1.StoredRecord, len(records))
	for index := range records {
		converted[index] = convertRecord(&records[index], &storage[index])
	}
	return converted
}

// convertRecord overwrites target and returns it.
func convertRecord(source *record.Stored, target *weirv1.StoredRecord) *weirv1.StoredRecord {
	target.Offset, target.TimestampUnixNanos = source.Offset, source.Timestamp
	target.Key, target.Value, target.Headers = source.Key, source.Value, nil
	for _, header := range source.Headers {
		target.Headers = append(target.Headers, &weirv1.Header{Key: string(header.Name), Value: header.Value})
	}
	return target
}

// tailResponse is encoded as a weirv1.TailResponse, without a message for each record.
type tailResponse struct {
	records               []record.Stored
	nextOffset, endOffset uint64
}

// SizeVT is called by weirv1.Codec.
func (r *tailResponse) SizeVT() int {
	sizeBytes := (&weirv1.TailResponse{NextOffset: r.nextOffset, EndOffset: r.endOffset}).SizeVT()
	var message weirv1.StoredRecord
	for index := range r.records {
		sizeBytes += 1 + protowire.SizeBytes(convertRecord(&r.records[index], &message).SizeVT())
	}
	return sizeBytes
}

// MarshalToSizedBufferVT is called by weirv1.Codec. Like the generated code, it fills destination from the end.
func (r *tailResponse) MarshalToSizedBufferVT(destination []byte) (int, error) {
	count, err := (&weirv1.TailResponse{NextOffset: r.nextOffset, EndOffset: r.endOffset}).MarshalToSizedBufferVT(destination)
	if err != nil {
		return 0, err
	}
	start := len(destination) - count
	var message weirv1.StoredRecord
	for index := range slices.Backward(r.records) {
		if count, err = convertRecord(&r.records[index], &message).MarshalToSizedBufferVT(destination[:start]); err != nil {
			return 0, err
		}
		start = protohelpers.EncodeVarint(destination, start-count, uint64(count)) - 1
		destination[start] = tailRecordsTag
	}
	return len(destination) - start, nil
}
