package record

import "bytes"

// KeyQuery selects the last MaxRecords records of a batch that have Key and an offset below Until. MaxRecords is positive.
type KeyQuery struct {
	Key        []byte
	Until      uint64
	MaxRecords int
}

// AppendMatches appends copies of the selected records of batch to found, in order. It allocates nothing for records with
// another key, and holds at most MaxRecords copies at a time.
func (q KeyQuery) AppendMatches(found []Stored, batch *Batch) ([]Stored, error) {
	// matches is a ring, whose elements keep their memory in encodings.
	var matches []Stored
	var encodings [][]byte
	matchCount := 0
	err := batch.VisitRecords(func(current *Stored) bool {
		if current.Offset >= q.Until || !bytes.Equal(current.Key, q.Key) {
			return true
		}
		if matchCount < q.MaxRecords {
			matches = append(matches, Stored{})
			encodings = append(encodings, nil)
		}
		index := matchCount % q.MaxRecords
		encodings[index] = Append(encodings[index][:0], current.Record)
		copied := NewIterator(encodings[index])
		copied.Next()
		matches[index] = Stored{Record: copied.Record(), Offset: current.Offset, Timestamp: current.Timestamp}
		matchCount++
		return true
	})
	if err != nil {
		return found, err
	}
	oldestIndex := matchCount % max(len(matches), 1)
	return append(append(found, matches[oldestIndex:]...), matches[:oldestIndex]...), nil
}
