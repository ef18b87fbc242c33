package batch

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/record"
)

// ConvertTimestamp returns a record's timestamp in Kafka's unit.
func ConvertTimestamp(unixNanos int64) (unixMilliseconds int64) {
	return unixNanos / int64(time.Millisecond)
}

// AppendBatches appends records, whose offsets are consecutive, as uncompressed batches. A batch has one log append
// time, so each millisecond starts another.
func AppendBatches(output []byte, records []record.Stored, leaderEpoch int32) []byte {
	for len(records) > 0 {
		timestamp := ConvertTimestamp(records[0].Timestamp)
		count := 1
		for count < len(records) && ConvertTimestamp(records[count].Timestamp) == timestamp {
			count++
		}
		output = appendBatch(output, records[:count], timestamp, leaderEpoch)
		records = records[count:]
	}
	return output
}

func appendBatch(output []byte, records []record.Stored, timestamp int64, leaderEpoch int32) []byte {
	start := len(output)
	envelope := kmsg.RecordBatch{
		FirstOffset: int64(records[0].Offset), PartitionLeaderEpoch: leaderEpoch,
		Magic: magic, Attributes: logAppendTimeFlag,
		LastOffsetDelta: int32(len(records) - 1), FirstTimestamp: timestamp, MaxTimestamp: timestamp,
		ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1, NumRecords: int32(len(records)),
	}
	output = envelope.AppendTo(output)
	for index := range records {
		output = appendRecord(output, &records[index].Record, int32(index))
	}
	encoded := output[start:]
	binary.BigEndian.PutUint32(encoded[lengthPosition:], uint32(len(encoded)-lengthEndPosition))
	binary.BigEndian.PutUint32(encoded[checksumPosition:], crc32.Checksum(encoded[attributesPosition:], checksumTable))
	return output
}

// CountFittingRecords returns the length of the longest prefix of records that AppendBatches encodes in maxBytes.
func CountFittingRecords(records []record.Stored, maxBytes int) int {
	const batchHeaderBytes = 61
	var offsetDelta int32
	for index := range records {
		if index == 0 || ConvertTimestamp(records[index].Timestamp) != ConvertTimestamp(records[index-1].Timestamp) {
			maxBytes -= batchHeaderBytes
			offsetDelta = 0
		}
		sizeBytes := computeRecordSize(&records[index].Record, offsetDelta)
		maxBytes -= kbin.VarintLen(int32(sizeBytes)) + sizeBytes
		if maxBytes < 0 {
			return index
		}
		offsetDelta++
	}
	return len(records)
}

// zeroFields are a record's attributes and timestamp delta.
const zeroFields = "\x00\x00"

// computeRecordSize returns the encoded size of source without its length prefix.
func computeRecordSize(source *record.Record, offsetDelta int32) int {
	sizeBytes := len(zeroFields) + kbin.VarintLen(offsetDelta) + computeFieldSize(source.Key) +
		computeFieldSize(source.Value) + kbin.VarintLen(int32(source.Headers.Count()))
	for name, value := range source.Headers.All() {
		sizeBytes += computeFieldSize(name) + computeFieldSize(value)
	}
	return sizeBytes
}

func appendRecord(output []byte, source *record.Record, offsetDelta int32) []byte {
	key := makeNullable(source.Key, !source.HasEmptyKey)
	value := makeNullable(source.Value, source.HasNullValue)
	headerCount := int32(source.Headers.Count())
	sizeBytes := computeRecordSize(source, offsetDelta)
	output = slices.Grow(kbin.AppendVarint(output, int32(sizeBytes)), sizeBytes)
	output = kbin.AppendVarint(append(output, zeroFields...), offsetDelta)
	output = kbin.AppendVarintBytes(kbin.AppendVarintBytes(output, key), value)
	output = kbin.AppendVarint(output, headerCount)
	for name, value := range source.Headers.All() {
		output = kbin.AppendVarintBytes(kbin.AppendVarintBytes(output, makeNullable(name, false)), value)
	}
	return output
}

// makeNullable returns nil if field is empty and isEmptyNull is set, and never otherwise.
func makeNullable(field []byte, isEmptyNull bool) []byte {
	switch {
	case len(field) > 0:
		return field
	case isEmptyNull:
		return nil
	default:
		return []byte{}
	}
}

// computeFieldSize also holds for null, whose length of -1 takes one byte.
func computeFieldSize(field []byte) int { return kbin.VarintLen(int32(len(field))) + len(field) }
