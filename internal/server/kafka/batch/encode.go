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

// AppendBatches appends records as uncompressed batches.
func AppendBatches(output []byte, records []record.Stored, leaderEpoch int32) []byte {
	for len(records) > 0 {
		count := 1
		for count < len(records) && canShareBatch(&records[0], &records[count], count) {
			count++
		}
		output = appendBatch(output, records[:count], leaderEpoch)
		records = records[count:]
	}
	return output
}

// canShareBatch reports whether later can have offsetDelta in the batch that starts with first. A batch has one type of
// timestamp, and one log append time. Some clients convert a timestamp delta to nanoseconds, so it must be small.
func canShareBatch(first, later *record.Stored, offsetDelta int) bool {
	if later.Offset-first.Offset != uint64(offsetDelta) || later.HasProducerTime != first.HasProducerTime {
		return false
	}
	timestampDelta := later.EventTime() - first.EventTime()
	return timestampDelta == 0 || (first.HasProducerTime && timestampDelta == int64(int32(timestampDelta)))
}

func appendBatch(output []byte, records []record.Stored, leaderEpoch int32) []byte {
	start := len(output)
	baseTimestamp := records[0].EventTime()
	envelope := kmsg.RecordBatch{
		FirstOffset: int64(records[0].Offset), PartitionLeaderEpoch: leaderEpoch, Magic: magic,
		LastOffsetDelta: int32(len(records) - 1), FirstTimestamp: baseTimestamp, MaxTimestamp: baseTimestamp,
		ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1, NumRecords: int32(len(records)),
	}
	if records[0].HasProducerTime {
		for index := range records {
			envelope.MaxTimestamp = max(envelope.MaxTimestamp, records[index].ProducerTime)
		}
	} else {
		envelope.Attributes = logAppendTimeFlag
	}
	output = envelope.AppendTo(output)
	for index := range records {
		output = appendRecord(output, &records[index].Record, int32(index), records[index].EventTime()-baseTimestamp)
	}
	encoded := output[start:]
	binary.BigEndian.PutUint32(encoded[lengthPosition:], uint32(len(encoded)-lengthEndPosition))
	binary.BigEndian.PutUint32(encoded[checksumPosition:], crc32.Checksum(encoded[attributesPosition:], checksumTable))
	return output
}

// CountFittingRecords returns the length of the longest prefix of records that AppendBatches encodes in maxBytes.
func CountFittingRecords(records []record.Stored, maxBytes int) int {
	const batchHeaderBytes = 61
	firstIndex := 0
	for index := range records {
		current := &records[index]
		if index == 0 || !canShareBatch(&records[firstIndex], current, index-firstIndex) {
			maxBytes -= batchHeaderBytes
			firstIndex = index
		}
		sizeBytes := computeRecordSize(&current.Record, int32(index-firstIndex), current.EventTime()-records[firstIndex].EventTime())
		maxBytes -= kbin.VarintLen(int32(sizeBytes)) + sizeBytes
		if maxBytes < 0 {
			return index
		}
	}
	return len(records)
}

// recordAttributes are unused.
const recordAttributes = "\x00"

// computeRecordSize returns the encoded size of source without its length prefix.
func computeRecordSize(source *record.Record, offsetDelta int32, timestampDelta int64) int {
	sizeBytes := len(recordAttributes) + kbin.VarlongLen(timestampDelta) + kbin.VarintLen(offsetDelta) +
		computeFieldSize(source.Key) + computeFieldSize(source.Value) + kbin.VarintLen(int32(source.Headers.Count()))
	for name, value := range source.Headers.All() {
		sizeBytes += computeFieldSize(name) + computeFieldSize(value)
	}
	return sizeBytes
}

func appendRecord(output []byte, source *record.Record, offsetDelta int32, timestampDelta int64) []byte {
	key := makeNullable(source.Key, !source.HasEmptyKey)
	value := makeNullable(source.Value, source.HasNullValue)
	headerCount := int32(source.Headers.Count())
	sizeBytes := computeRecordSize(source, offsetDelta, timestampDelta)
	output = slices.Grow(kbin.AppendVarint(output, int32(sizeBytes)), sizeBytes)
	output = kbin.AppendVarint(kbin.AppendVarlong(append(output, recordAttributes...), timestampDelta), offsetDelta)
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
