package batch

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/record"
)

// headerBytes is the size of a batch without its records.
const headerBytes = 61

// ConvertTimestamp returns a record's timestamp in Kafka's unit.
func ConvertTimestamp(unixNanos int64) (unixMilliseconds int64) {
	return unixNanos / int64(time.Millisecond)
}

// Encoder appends stored records to the batches of a Fetch response. Output is complete after Flush.
type Encoder struct {
	Output []byte
	// MaxBytes limits Output, except for its first record or compressed batch.
	MaxBytes    int
	LeaderEpoch int32
	// NextOffset follows the last record in Output. Earlier records are skipped, except in a compressed batch.
	NextOffset uint64

	// envelope describes the uncompressed batch that begins at Output[start]. Without one, its NumRecords is 0.
	envelope kmsg.RecordBatch
	start    int
}

// AddCompressed adds a stored batch with the bytes that its producer sent, and reports whether it fits.
func (e *Encoder) AddCompressed(stored *record.Batch, compressed *record.Compressed) bool {
	if len(e.Output) > 0 && len(e.Output)+headerBytes+len(compressed.Data) > e.MaxBytes {
		return false
	}
	e.beginBatch(stored.Offset, compressed.BaseTime, compressed.HasProducerTimes)
	e.envelope.MaxTimestamp = compressed.MaxTime
	if !compressed.HasProducerTimes {
		e.envelope.FirstTimestamp = ConvertTimestamp(stored.Timestamp)
		e.envelope.MaxTimestamp = e.envelope.FirstTimestamp
	}
	e.envelope.Attributes |= int16(compressed.Codec)
	e.envelope.NumRecords = int32(stored.RecordCount)
	e.Output = append(e.Output, compressed.Data...)
	e.NextOffset = stored.EndOffset()
	e.Flush()
	return true
}

// AddRecords adds the records of stored without compression, and reports whether all fit. It avoids dividing any but the first
// batch, because the next fetch would read that again.
func (e *Encoder) AddRecords(stored *record.Batch) (isComplete bool, err error) {
	if len(e.Output) > 0 && len(e.Output)+len(stored.Body) > e.MaxBytes {
		return false, nil
	}
	isComplete = true
	err = stored.VisitRecords(func(current *record.Stored) bool {
		isComplete = current.Offset < e.NextOffset || e.addRecord(current)
		return isComplete
	})
	return isComplete, err
}

func (e *Encoder) addRecord(current *record.Stored) bool {
	eventTime := current.EventTime()
	deltas := record.KafkaDeltas{Offset: e.envelope.NumRecords, Timestamp: eventTime - e.envelope.FirstTimestamp}
	addedBytes := 0
	if !e.canContinueBatch(current, deltas.Timestamp) {
		deltas = record.KafkaDeltas{}
		addedBytes = headerBytes
	}
	if len(e.Output) > 0 && len(e.Output)+addedBytes+record.MeasureKafkaRecord(&current.Record, deltas) > e.MaxBytes {
		return false
	}
	if addedBytes > 0 {
		e.beginBatch(current.Offset, eventTime, current.HasProducerTime)
	}
	e.Output = record.AppendKafkaRecord(e.Output, &current.Record, deltas)
	e.envelope.NumRecords++
	e.envelope.MaxTimestamp = max(e.envelope.MaxTimestamp, eventTime)
	e.NextOffset = current.Offset + 1
	return true
}

// canContinueBatch reports whether the open batch can take current. A batch has one type of timestamp, and one log append time.
func (e *Encoder) canContinueBatch(current *record.Stored, timestampDelta int64) bool {
	hasProducerTimes := e.envelope.Attributes&logAppendTimeFlag == 0
	return e.envelope.NumRecords > 0 && current.Offset == e.NextOffset && current.HasProducerTime == hasProducerTimes &&
		(timestampDelta == 0 || (hasProducerTimes && isSmallDelta(timestampDelta)))
}

// isSmallDelta reports whether the clients that convert timestampDelta to nanoseconds can do so.
func isSmallDelta(timestampDelta int64) bool { return timestampDelta == int64(int32(timestampDelta)) }

func (e *Encoder) beginBatch(firstOffset uint64, baseTimestamp int64, hasProducerTimes bool) {
	e.Flush()
	e.envelope = kmsg.RecordBatch{
		FirstOffset: int64(firstOffset), PartitionLeaderEpoch: e.LeaderEpoch, Magic: magic,
		FirstTimestamp: baseTimestamp, MaxTimestamp: baseTimestamp, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
	}
	if !hasProducerTimes {
		e.envelope.Attributes = logAppendTimeFlag
	}
	e.start = len(e.Output)
	e.Output = append(e.Output, make([]byte, headerBytes)...)
}

// Flush writes the header of the open batch. A later record begins another.
func (e *Encoder) Flush() {
	if e.envelope.NumRecords == 0 {
		return
	}
	encoded := e.Output[e.start:]
	e.envelope.Length = int32(len(encoded) - lengthEndPosition)
	e.envelope.LastOffsetDelta = e.envelope.NumRecords - 1
	e.envelope.AppendTo(encoded[:0])
	binary.BigEndian.PutUint32(encoded[checksumPosition:], crc32.Checksum(encoded[attributesPosition:], checksumTable))
	e.envelope.NumRecords = 0
}
