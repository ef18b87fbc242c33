package batch

import (
	"encoding/binary"
	"hash/crc32"
	"time"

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
// timestamp, and one log append time.
func canShareBatch(first, later *record.Stored, offsetDelta int) bool {
	if later.Offset-first.Offset != uint64(offsetDelta) || later.HasProducerTime != first.HasProducerTime {
		return false
	}
	timestampDelta := later.EventTime() - first.EventTime()
	return timestampDelta == 0 || (first.HasProducerTime && isSmallDelta(timestampDelta))
}

// isSmallDelta reports whether the clients that convert timestampDelta to nanoseconds can do so.
func isSmallDelta(timestampDelta int64) bool { return timestampDelta == int64(int32(timestampDelta)) }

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
		output = record.AppendKafkaRecord(output, &records[index].Record, computeDeltas(&records[0], &records[index]))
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
		maxBytes -= record.MeasureKafkaRecord(&current.Record, computeDeltas(&records[firstIndex], current))
		if maxBytes < 0 {
			return index
		}
	}
	return len(records)
}

func computeDeltas(first, later *record.Stored) record.KafkaDeltas {
	return record.KafkaDeltas{Offset: int32(later.Offset - first.Offset), Timestamp: later.EventTime() - first.EventTime()}
}
