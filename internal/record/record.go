package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// ErrMalformed means that bytes are not a valid encoding of a batch.
var ErrMalformed = errors.New("malformed record batch")

// Header is one item of a record's metadata. Names may repeat.
type Header struct {
	Name  []byte
	Value []byte
}

// Record is the unit that a client appends. All fields are opaque bytes.
type Record struct {
	Key     []byte
	Value   []byte
	Headers []Header
}

// Stored is a record together with the position and time that its log assigned.
type Stored struct {
	Record
	Offset uint64
	// Timestamp is in nanoseconds since the Unix epoch. It never decreases within a log.
	Timestamp int64
}

// EncodedSize returns the number of bytes that Append adds for r.
func (r Record) EncodedSize() int {
	size := fieldSize(r.Key) + fieldSize(r.Value) + uvarintSize(len(r.Headers))
	for _, header := range r.Headers {
		size += fieldSize(header.Name) + fieldSize(header.Value)
	}
	return size
}

// BatchSize returns the number of bytes that AppendBatch adds for records.
func BatchSize(records []Record) int {
	size := 0
	for i := range records {
		size += records[i].EncodedSize()
	}
	return size
}

// Append appends the encoding of r to batch and returns the extended slice.
func Append(batch []byte, r Record) []byte {
	batch = appendField(appendField(batch, r.Key), r.Value)
	batch = binary.AppendUvarint(batch, uint64(len(r.Headers)))
	for _, header := range r.Headers {
		batch = appendField(appendField(batch, header.Name), header.Value)
	}
	return batch
}

// AppendBatch appends the encoding of records to batch and returns the extended slice.
func AppendBatch(batch []byte, records []Record) []byte {
	for i := range records {
		batch = Append(batch, records[i])
	}
	return batch
}

// DecodeBatch returns all records of batch. They alias batch.
func DecodeBatch(batch []byte) ([]Record, error) {
	var records []Record
	iterator := NewIterator(batch)
	for iterator.Next() {
		records = append(records, iterator.Record())
	}
	return records, iterator.Err()
}

// FirstKey returns the key of the first record of batch without reading past it, or nil if batch is malformed.
func FirstKey(batch []byte) []byte {
	key, _, _ := cutField(batch)
	return key
}

// Iterator visits the records of a batch in order, without copying them.
type Iterator struct {
	remaining   []byte
	key, value  []byte
	headers     []byte
	headerCount int
	err         error
}

// NewIterator returns an iterator positioned before the first record of batch.
func NewIterator(batch []byte) Iterator { return Iterator{remaining: batch} }

// Next advances to the next record. It returns false at the end of the batch or on an error; see Err.
func (it *Iterator) Next() bool {
	if len(it.remaining) == 0 || it.err != nil {
		return false
	}
	key, rest, keyOK := cutField(it.remaining)
	value, rest, valueOK := cutField(rest)
	headerCount, countSize := binary.Uvarint(rest)
	if !keyOK || !valueOK || countSize <= 0 || headerCount > uint64(len(rest)) {
		return it.setMalformed()
	}
	headers := rest[countSize:]
	rest = headers
	for range 2 * headerCount {
		var ok bool
		if _, rest, ok = cutField(rest); !ok {
			return it.setMalformed()
		}
	}
	it.key, it.value, it.headers, it.headerCount, it.remaining = key, value, headers, int(headerCount), rest
	return true
}

func (it *Iterator) setMalformed() bool {
	it.err = fmt.Errorf("%w: invalid length in the record %d bytes before the end", ErrMalformed, len(it.remaining))
	return false
}

// Key returns the current record's key.
func (it *Iterator) Key() []byte { return it.key }

// Record returns the current record. It allocates only if the record has headers.
func (it *Iterator) Record() Record {
	var r Record
	it.LoadRecord(&r)
	return r
}

// LoadRecord sets the zero value target to the current record, which saves the copies of Record in a long loop.
func (it *Iterator) LoadRecord(target *Record) {
	if target.Key, target.Value = it.key, it.value; it.headerCount > 0 {
		target.Headers = make([]Header, it.headerCount)
		rest := it.headers
		for i := range target.Headers {
			target.Headers[i].Name, rest, _ = cutField(rest)
			target.Headers[i].Value, rest, _ = cutField(rest)
		}
	}
}

// RemainingBytes returns the size of the records after the current one.
func (it *Iterator) RemainingBytes() int { return len(it.remaining) }

// Err returns the error that stopped the iteration, or nil.
func (it *Iterator) Err() error { return it.err }

func uvarintSize(value int) int { return (bits.Len(uint(value)|1) + 6) / 7 }

func fieldSize(field []byte) int { return uvarintSize(len(field)) + len(field) }

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// cutField splits one length-prefixed field from buffer. An empty field is returned as nil.
func cutField(buffer []byte) (field, rest []byte, ok bool) {
	length, lengthSize := binary.Uvarint(buffer)
	if lengthSize <= 0 || length > uint64(len(buffer)-lengthSize) {
		return nil, nil, false
	}
	end := lengthSize + int(length)
	if length > 0 {
		field = buffer[lengthSize:end:end]
	}
	return field, buffer[end:], true
}
