package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// ErrMalformed means that bytes are not a valid encoding of a batch.
var ErrMalformed = errors.New("malformed record batch")

// Headers is a record's metadata: pairs of a name, which may repeat, and a value. They stay encoded, because a
// decoded header can take 24 times the memory. The zero value is empty.
type Headers struct {
	encoded []byte
	count   int
}

// Add appends a copy of a header.
func (h *Headers) Add(name string, value []byte) {
	h.encoded = appendField(appendField(h.encoded, name), value)
	h.count++
}

// AddNull appends a header whose value is null.
func (h *Headers) AddNull(name string) {
	h.encoded = append(appendField(h.encoded, name), markedField...)
	h.count++
}

// Reset removes all headers and keeps their memory, which must not be that of a batch.
func (h *Headers) Reset() { *h = Headers{encoded: h.encoded[:0]} }

// Count returns the number of headers.
func (h Headers) Count() int { return h.count }

// All yields the name and the value of each header, in order. Only a null value is nil.
func (h Headers) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for rest := h.encoded; len(rest) > 0; {
			var name, value []byte
			name, rest, _ = cutField(rest)
			isNull := isMarked(rest)
			value, rest, _ = cutField(rest)
			if value == nil && !isNull {
				value = []byte{}
			}
			if !yield(name, value) {
				return
			}
		}
	}
}

// Record is the unit that a client appends. All fields are opaque bytes.
type Record struct {
	Key     []byte
	Value   []byte
	Headers Headers
	// HasEmptyKey means that Key is empty but not null, and HasNullValue that Value is null. Each requires that
	// its field has no bytes.
	HasEmptyKey, HasNullValue bool
	// HasProducerTime means that the producer gave the record a timestamp. Encoding it needs ids.ClusterVersion4.
	HasProducerTime bool
	// ProducerTime is that timestamp in milliseconds since the Unix epoch, and 0 without HasProducerTime. It may have any
	// value, and need not increase within a log.
	ProducerTime int64
}

// Stored is a record together with the position and time that its log assigned.
type Stored struct {
	Record
	Offset uint64
	// Timestamp is in nanoseconds since the Unix epoch. It never decreases within a log.
	Timestamp int64
}

// EncodedSize returns the number of bytes that Append adds for r.
func (r Record) EncodedSize() int { return new(Encoder).Measure(&r) }

// Hash returns a hash of only the key, the value and the headers. Replicated state contains it, so it must not change.
func (r Record) Hash() uint64 {
	return xxh3.HashSeed(r.Headers.encoded, xxh3.HashSeed(r.Key, xxh3.Hash(r.Value)))
}

// BatchSize returns the number of bytes that AppendBatch adds for records.
func BatchSize(records []Record) int {
	var encoder Encoder
	size := 0
	for i := range records {
		size += encoder.Measure(&records[i])
	}
	return size
}

// Encoder takes consecutive records of one batch, either all in Measure or all in Append. The zero value is ready.
type Encoder struct {
	// baseTime is the first ProducerTime, to which the later ones are relative.
	baseTime    int64
	hasBaseTime bool
}

// Measure returns the number of bytes that Append adds for r.
func (e *Encoder) Measure(r *Record) int {
	size := fieldSize(r.Key, r.HasEmptyKey) + fieldSize(r.Value, r.HasNullValue) +
		uvarintSize(r.Headers.count) + len(r.Headers.encoded)
	if r.HasProducerTime {
		var buffer [maxExtensionBytes]byte
		size += len(e.appendProducerTime(buffer[:0], r.ProducerTime))
	}
	return size
}

// Append appends the encoding of r to batch and returns the extended slice.
func (e *Encoder) Append(batch []byte, r *Record) []byte {
	batch = appendMarkableField(batch, r.Key, r.HasEmptyKey)
	batch = appendMarkableField(batch, r.Value, r.HasNullValue)
	if r.HasProducerTime {
		batch = e.appendProducerTime(batch, r.ProducerTime)
	}
	batch = binary.AppendUvarint(batch, uint64(r.Headers.count))
	return append(batch, r.Headers.encoded...)
}

// Append appends an encoding of r that depends on no other record.
func Append(batch []byte, r Record) []byte { return new(Encoder).Append(batch, &r) }

// AppendBatch appends the encoding of records to batch and returns the extended slice.
func AppendBatch(batch []byte, records []Record) []byte {
	var encoder Encoder
	for i := range records {
		batch = encoder.Append(batch, &records[i])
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
	remaining  []byte
	key, value []byte
	headers    Headers
	err        error

	// extensionStart and extensionEnd are the distances from the extension's bounds to the end of the batch. They are
	// equal if the record has none.
	extensionStart, extensionEnd int
	// baseTime is the last absolute producerTime.
	producerTime, baseTime int64

	hasEmptyKey, hasNullValue bool
}

// NewIterator returns an iterator positioned before the first record of batch.
func NewIterator(batch []byte) Iterator { return Iterator{remaining: batch} }

// Next advances to the next record. It returns false at the end of the batch or on an error; see Err.
func (it *Iterator) Next() bool {
	if len(it.remaining) == 0 || it.err != nil {
		return false
	}
	key, rest, keyOK := cutField(it.remaining)
	it.hasEmptyKey = isMarked(it.remaining)
	it.hasNullValue = isMarked(rest)
	value, rest, valueOK := cutField(rest)
	it.extensionStart = len(rest)
	rest = it.cutProducerTime(rest)
	it.extensionEnd = len(rest)
	headerCount, countSize := binary.Uvarint(rest)
	if !keyOK || !valueOK || countSize <= 0 || headerCount > uint64(len(rest)) {
		return it.setMalformed()
	}
	headers := rest[countSize:]
	rest = headers
	for range 2 * headerCount {
		var ok bool
		_, rest, ok = cutField(rest)
		if !ok {
			return it.setMalformed()
		}
	}
	it.key = key
	it.value = value
	it.headers = Headers{count: int(headerCount)}
	if headerBytes := len(headers) - len(rest); headerBytes > 0 {
		it.headers.encoded = headers[:headerBytes:headerBytes]
	}
	it.remaining = rest
	return true
}

func (it *Iterator) setMalformed() bool {
	it.err = fmt.Errorf("%w: invalid length in the record %d bytes before the end", ErrMalformed, len(it.remaining))
	return false
}

// Key returns the current record's key.
func (it *Iterator) Key() []byte { return it.key }

// ProducerTime returns the current record's Record.ProducerTime and Record.HasProducerTime.
func (it *Iterator) ProducerTime() (unixMilliseconds int64, isPresent bool) {
	return it.producerTime, it.extensionStart != it.extensionEnd
}

// Record returns the current record.
func (it *Iterator) Record() Record {
	var r Record
	it.LoadRecord(&r)
	return r
}

// LoadRecord sets the zero value target to the current record, which saves the copies of Record in a long loop.
func (it *Iterator) LoadRecord(target *Record) {
	target.Key = it.key
	target.Value = it.value
	target.Headers = it.headers
	target.HasEmptyKey = it.hasEmptyKey
	target.HasNullValue = it.hasNullValue
	target.ProducerTime, target.HasProducerTime = it.ProducerTime()
}

// RemainingBytes returns the size of the records after the current one.
func (it *Iterator) RemainingBytes() int { return len(it.remaining) }

// Err returns the error that stopped the iteration, or nil.
func (it *Iterator) Err() error { return it.err }

func uvarintSize(value int) int { return (bits.Len(uint(value)|1) + 6) / 7 }

// markedField is the encoding of a marked, empty field.
const markedField = "\x80\x00"

func isMarked(buffer []byte) bool {
	return len(buffer) >= len(markedField) && string(buffer[:len(markedField)]) == markedField
}

func fieldSize(field []byte, hasMark bool) int {
	if hasMark {
		return len(markedField)
	}
	return uvarintSize(len(field)) + len(field)
}

func appendMarkableField(buffer, field []byte, hasMark bool) []byte {
	if hasMark {
		return append(buffer, markedField...)
	}
	return appendField(buffer, field)
}

func appendField[Field string | []byte](buffer []byte, field Field) []byte {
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
