package record

import (
	"fmt"
	"time"
)

// Batch is the records of one stored append, still encoded.
type Batch struct {
	// Offset is that of the first record, and Timestamp the Stored.Timestamp of all.
	Offset      uint64
	Timestamp   int64
	RecordCount uint32
	// IsCompressed means that Body is the encoding of a Compressed.
	IsCompressed bool
	Body         []byte
}

// EndOffset returns the offset after the last record.
func (b *Batch) EndOffset() uint64 { return b.Offset + uint64(b.RecordCount) }

// VisitRecords calls visit for each record, in order, until it returns false. The fields of a compressed record are
// valid only during that call. The error wraps ErrMalformed or ErrExpansion.
func (b *Batch) VisitRecords(visit func(*Stored) bool) error {
	current := Stored{Offset: b.Offset, Timestamp: b.Timestamp}
	needsMore := true
	var err error
	if b.IsCompressed {
		var compressed Compressed
		compressed, err = DecodeCompressed(b.Body)
		if err == nil {
			err = compressed.visitRecords(func(r *Record) bool {
				current.Record = *r
				needsMore = visit(&current)
				current.Offset++
				return needsMore
			})
		}
	} else {
		iterator := NewIterator(b.Body)
		for ; needsMore && iterator.Next(); current.Offset++ {
			iterator.LoadRecord(&current.Record)
			needsMore = visit(&current)
		}
		err = iterator.Err()
	}
	if err == nil && needsMore && current.Offset != b.EndOffset() {
		return fmt.Errorf("%w: the batch has %d records, expected %d", ErrMalformed, current.Offset-b.Offset, b.RecordCount)
	}
	return err
}

// CopyRecords returns an uncompressed batch of at most maxRecords records from offset from on, which must be below EndOffset. It
// has at least one record, and ends with the one at which it reaches maxBytes. So a reader holds no more than it asked for.
func (b *Batch) CopyRecords(from uint64, maxRecords, maxBytes int) (Batch, error) {
	copied := Batch{Offset: max(from, b.Offset), Timestamp: b.Timestamp}
	sizeBytes := len(b.Body)
	if b.IsCompressed {
		compressed, _ := DecodeCompressed(b.Body) // VisitRecords reports the error.
		sizeBytes = compressed.ExpandedBytes
	}
	meanBytes := sizeBytes/int(max(b.RecordCount, 1)) + 1
	copied.Body = make([]byte, 0, max(min(meanBytes*min(maxRecords, int(b.EndOffset()-copied.Offset)), maxBytes), 0)+2*meanBytes)
	var encoder Encoder
	err := b.VisitRecords(func(current *Stored) bool {
		if current.Offset < from {
			return true
		}
		copied.Body = encoder.Append(copied.Body, &current.Record)
		copied.RecordCount++
		return int(copied.RecordCount) < maxRecords && len(copied.Body) < maxBytes
	})
	return copied, err
}

// Summarize calls visitKey with the HashKey of each key that is not empty, possibly repeatedly, and returns the highest
// Stored.EventTime. It decompresses nothing, and ignores what is malformed.
func (b *Batch) Summarize(visitKey func(hash uint32)) (maxEventTime int64) {
	if !b.IsCompressed {
		return summarizeRecords(b.Body, b.Timestamp, visitKey)
	}
	compressed, _ := DecodeCompressed(b.Body)
	for hash := range compressed.KeyHashes() {
		visitKey(hash)
	}
	if compressed.HasProducerTimes {
		return compressed.MaxTime
	}
	return b.Timestamp / int64(time.Millisecond)
}
