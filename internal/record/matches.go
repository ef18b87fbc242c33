package record

import "bytes"

// KeyQuery selects the last MaxRecords records of a batch that have Key and an offset below Until.
type KeyQuery struct {
	Key        []byte
	Until      uint64
	MaxRecords int
}

// AppendMatches appends copies of the selected records of batch to found, in order. The batch's records start at
// firstOffset and have timestamp. It allocates nothing for the other records, and also returns the number of all.
func (q KeyQuery) AppendMatches(
	found []Stored, batch []byte, firstOffset uint64, timestamp int64,
) (_ []Stored, recordCount int, err error) {
	matchCount := 0
	iterator := NewIterator(batch)
	for ; iterator.Next(); recordCount++ {
		if firstOffset+uint64(recordCount) < q.Until && bytes.Equal(iterator.Key(), q.Key) {
			matchCount++
		}
	}
	if err := iterator.Err(); err != nil {
		return found, recordCount, err
	}
	iterator = NewIterator(batch)
	for offset, start := firstOffset, 0; matchCount > 0 && iterator.Next(); offset++ {
		end := len(batch) - iterator.RemainingBytes()
		if bytes.Equal(iterator.Key(), q.Key) {
			if matchCount <= q.MaxRecords {
				copied := NewIterator(bytes.Clone(batch[start:end]))
				copied.Next()
				match := Stored{Record: copied.Record(), Offset: offset, Timestamp: timestamp}
				match.ProducerTime, _ = iterator.ProducerTime() // It may be relative to an earlier record.
				found = append(found, match)
			}
			matchCount--
		}
		start = end
	}
	return found, recordCount, nil
}
