package record

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"
)

// The marks that start an extension. With relative times, a batch is no larger than in Kafka's encoding.
const (
	absoluteTimeMark  = "\x81\x00"
	relativeTimeMark  = "\x82\x00"
	timeMarkBytes     = 2
	maxExtensionBytes = timeMarkBytes + binary.MaxVarintLen64
)

// EventTime returns the record's ProducerTime or, if it has none, its Timestamp, in milliseconds since the Unix epoch.
func (s *Stored) EventTime() int64 {
	if s.HasProducerTime {
		return s.ProducerTime
	}
	return s.Timestamp / int64(time.Millisecond)
}

// EventTime returns the Stored.EventTime of the current record, if its log gave it timestamp.
func (it *Iterator) EventTime(timestamp int64) int64 {
	if producerTime, isPresent := it.ProducerTime(); isPresent {
		return producerTime
	}
	return timestamp / int64(time.Millisecond)
}

// summarizeRecords is Batch.Summarize for uncompressed records. It returns math.MinInt64 without any.
func summarizeRecords(batch []byte, timestamp int64, visitKey func(hash uint32)) (maxEventTime int64) {
	maxEventTime = math.MinInt64
	for iterator := NewIterator(batch); iterator.Next(); {
		maxEventTime = max(maxEventTime, iterator.EventTime(timestamp))
		if key := iterator.Key(); len(key) > 0 {
			visitKey(HashKey(key))
		}
	}
	return maxEventTime
}

// HashContents returns the XXH3 hash that batch would have without its producer timestamps, which KafkaJS renews in each
// retry. Replicated state contains it, so it must not change.
func HashContents(batch []byte) uint64 {
	var hasher xxh3.Hasher
	hashedBytes := 0
	for iterator := NewIterator(batch); iterator.Next(); {
		if iterator.extensionStart != iterator.extensionEnd {
			_, _ = hasher.Write(batch[hashedBytes : len(batch)-iterator.extensionStart]) // It never fails.
			hashedBytes = len(batch) - iterator.extensionEnd
		}
	}
	if hashedBytes == 0 {
		return xxh3.Hash(batch)
	}
	_, _ = hasher.Write(batch[hashedBytes:])
	return hasher.Sum64()
}

func (e *Encoder) appendProducerTime(batch []byte, producerTime int64) []byte {
	if e.hasBaseTime {
		return binary.AppendVarint(append(batch, relativeTimeMark...), producerTime-e.baseTime)
	}
	e.baseTime = producerTime
	e.hasBaseTime = true
	return binary.AppendVarint(append(batch, absoluteTimeMark...), producerTime)
}

// cutProducerTime reads the extension, if buffer starts with one. rest is empty if the extension is malformed.
func (it *Iterator) cutProducerTime(buffer []byte) (rest []byte) {
	it.producerTime = 0
	if len(buffer) < timeMarkBytes {
		return buffer
	}
	isAbsolute := string(buffer[:timeMarkBytes]) == absoluteTimeMark
	if !isAbsolute && string(buffer[:timeMarkBytes]) != relativeTimeMark {
		return buffer
	}
	value, sizeBytes := binary.Varint(buffer[timeMarkBytes:])
	switch {
	case sizeBytes <= 0:
		return nil
	case isAbsolute:
		it.baseTime = value
		it.producerTime = value
	default:
		it.producerTime = it.baseTime + value
	}
	return buffer[timeMarkBytes+sizeBytes:]
}
