package record

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// hashChunkBytes is the size from which a Summarizer hashes the records that it has encoded.
const hashChunkBytes = 8 << 10

// Summarizer derives the fields of a Compressed from its records, in the pass that validates them. The zero value is ready.
type Summarizer struct {
	hasher      xxh3.Hasher
	unhashed    []byte
	keyHashes   []uint32
	maxTime     int64
	recordCount int
}

// Reset prepares s for another batch, and keeps its memory.
func (s *Summarizer) Reset() {
	*s = Summarizer{unhashed: s.unhashed[:0], keyHashes: s.keyHashes[:0]}
}

// Add takes the next record.
func (s *Summarizer) Add(r *Record) {
	if s.recordCount == 0 || r.ProducerTime > s.maxTime {
		s.maxTime = r.ProducerTime
	}
	s.recordCount++
	if len(r.Key) > 0 {
		s.keyHashes = append(s.keyHashes, HashKey(r.Key))
	}
	contents := *r
	contents.HasProducerTime = false
	s.unhashed = Append(s.unhashed, contents)
	if len(s.unhashed) >= hashChunkBytes {
		s.hashEncodedRecords()
	}
}

func (s *Summarizer) hashEncodedRecords() {
	_, _ = s.hasher.Write(s.unhashed) // It never fails.
	s.unhashed = s.unhashed[:0]
}

// Complete sets MaxTime, ContentHash and the key hashes of target.
func (s *Summarizer) Complete(target *Compressed) {
	s.hashEncodedRecords()
	target.MaxTime = s.maxTime
	target.ContentHash = s.hasher.Sum64()
	slices.Sort(s.keyHashes)
	s.keyHashes = slices.Compact(s.keyHashes)
	target.keyHashes = make([]byte, 0, keyHashBytes*len(s.keyHashes))
	for _, hash := range s.keyHashes {
		target.keyHashes = binary.LittleEndian.AppendUint32(target.keyHashes, hash)
	}
}
