package client

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/grpc/mem"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/api/weir/v1/wiretag"
)

// recordBatch is the records of a TailResponse, which refer to the bytes in response. Decoding another response
// reuses the memory of both.
type recordBatch struct {
	response           []byte
	records            []StoredRecord
	nextOffset         uint64
	recoveryGeneration uint32
}

func (b *recordBatch) unmarshal(data mem.BufferSlice) error {
	if sizeBytes := data.Len(); sizeBytes <= cap(b.response) {
		b.response = b.response[:sizeBytes]
		data.CopyTo(b.response)
	} else {
		b.response = weirv1.JoinBuffers(data)
	}
	return b.decode(b.response)
}

func (b *recordBatch) decode(response []byte) error {
	count := 0
	var otherFields weirv1.TailResponse
	if err := visitFields(response, func([]byte) error { count++; return nil }, otherFields.UnmarshalVT); err != nil {
		return err
	}
	b.nextOffset = otherFields.NextOffset
	b.recoveryGeneration = otherFields.RecoveryGeneration
	clear(b.records)
	b.records = slices.Grow(b.records[:0], count)[:count]
	remaining := b.records
	var decoder recordDecoder
	return visitItems(response, func(item []byte) error {
		target := &remaining[0]
		remaining = remaining[1:]
		if decoder.decodePlain(item, target) {
			return nil
		}
		var message weirv1.StoredRecord
		err := message.UnmarshalVTUnsafe(item)
		target.setFields(&message)
		return err
	})
}

// recordDecoder remembers the last timestamp field, which the records of one append share.
type recordDecoder struct {
	timestampField []byte
	timestamp      time.Time
}

// decodePlain decodes a record that has a timestamp, no headers, and its fields in order. For any other it returns
// false, and the generated decoder must overwrite target.
func (d *recordDecoder) decodePlain(item []byte, target *StoredRecord) bool {
	target.Offset, item = cutVarintField(item, wiretag.RecordOffset)
	target.Key, item = cutBytesField(item, wiretag.RecordKey)
	target.Value, item = cutBytesField(item, wiretag.RecordValue)
	if len(d.timestampField) == 0 || !bytes.HasPrefix(item, d.timestampField) {
		unixNanos, rest := cutVarintField(item, wiretag.RecordTimestamp)
		if len(rest) == len(item) {
			return false
		}
		d.timestampField, d.timestamp = item[:len(item)-len(rest)], time.Unix(0, int64(unixNanos))
	}
	target.Timestamp = d.timestamp
	item = item[len(d.timestampField):]
	if len(item) == 0 {
		return true
	}
	unixMilliseconds, rest := cutVarintField(item, wiretag.RecordProducerTimestamp)
	if len(rest) > 0 {
		return false
	}
	target.ProducerTimestamp, target.HasProducerTimestamp = time.UnixMilli(int64(unixMilliseconds)), true
	return true
}

// cutVarintField splits the field with tag from the start of encoded. If it is absent or invalid, rest is encoded.
func cutVarintField(encoded []byte, tag byte) (value uint64, rest []byte) {
	if len(encoded) > 0 && encoded[0] == tag {
		if value, size := binary.Uvarint(encoded[1:]); size > 0 {
			return value, encoded[1+size:]
		}
	}
	return 0, encoded
}

// cutBytesField is cutVarintField for a length-prefixed field that is not empty.
func cutBytesField(encoded []byte, tag byte) (value, rest []byte) {
	length, rest := cutVarintField(encoded, tag)
	if length == 0 || length > uint64(len(rest)) {
		return nil, encoded
	}
	return rest[:length:length], rest[length:]
}

// setFields clips each slice, whose capacity covers the following fields of the response.
func (r *StoredRecord) setFields(message *weirv1.StoredRecord) {
	r.Key = slices.Clip(message.Key)
	r.Value = slices.Clip(message.Value)
	r.NullValue = message.GetNullValue()
	r.Offset, r.Timestamp = message.Offset, time.Unix(0, message.TimestampUnixNanos)
	if message.ProducerTimestampUnixMillis != nil {
		r.ProducerTimestamp, r.HasProducerTimestamp = time.UnixMilli(*message.ProducerTimestampUnixMillis), true
	}
	for _, header := range message.Headers {
		r.Headers = append(r.Headers, Header{Key: header.Key, Value: slices.Clip(header.Value)})
	}
}
