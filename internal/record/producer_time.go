package record

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"
)

// producerTimeMark starts the extension.
const producerTimeMark = "\x81\x00"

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

// FindMaxEventTime returns the highest Stored.EventTime in batch, if its log gave it timestamp. It ignores what follows
// a malformed record, and returns math.MinInt64 without any record.
func FindMaxEventTime(batch []byte, timestamp int64) int64 {
	maxTime := int64(math.MinInt64)
	for iterator := NewIterator(batch); iterator.Next(); {
		maxTime = max(maxTime, iterator.EventTime(timestamp))
	}
	return maxTime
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

func computeProducerTimeSize(producerTime int64) int {
	var buffer [binary.MaxVarintLen64]byte
	return len(producerTimeMark) + binary.PutVarint(buffer[:], producerTime)
}

func appendProducerTime(batch []byte, producerTime int64) []byte {
	return binary.AppendVarint(append(batch, producerTimeMark...), producerTime)
}

// cutProducerTime splits the extension from buffer, if it starts with one. rest is empty if the extension is malformed.
func cutProducerTime(buffer []byte) (producerTime int64, rest []byte) {
	if len(buffer) < len(producerTimeMark) || string(buffer[:len(producerTimeMark)]) != producerTimeMark {
		return 0, buffer
	}
	producerTime, sizeBytes := binary.Varint(buffer[len(producerTimeMark):])
	if sizeBytes <= 0 {
		return 0, nil
	}
	return producerTime, buffer[len(producerTimeMark)+sizeBytes:]
}
