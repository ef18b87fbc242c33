// Package history records what clients sent and received, and checks that record against the final contents
// of the logs. It imports nothing from the product.
//
// An append-only log has only one possible linearization, the order of its offsets. The check is therefore
// direct and takes linear time, which allows histories of tens of millions of operations.
//
// All times are monotonic durations from one origin, taken in one process.
package history

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

// Outcome is the result of an append as its caller saw it.
type Outcome uint8

const (
	// Pending means that the call has not returned.
	Pending Outcome = iota
	// Acknowledged means that the append must be stored exactly once, at Append.Offset.
	Acknowledged
	// Busy means that a server refused the append. It must never be stored.
	Busy
	// Shed means that the client refused the append because its buffer was full. It must never be stored.
	Shed
	// TimedOut means that the append may be stored once or not at all.
	TimedOut
	// Refused means any other error. The append must never be stored.
	Refused
)

// String returns the name of the outcome.
func (o Outcome) String() string {
	return [...]string{"pending", "acknowledged", "busy", "shed", "timed out", "refused"}[o]
}

// Append is one call that appends one record.
type Append struct {
	// DueTime is when the schedule asked for the call. StartTime and EndTime enclose the call.
	DueTime, StartTime, EndTime time.Duration
	Offset                      uint64
	Log                         uint32
	Outcome                     Outcome
}

// Read is one successful read.
type Read struct {
	Log                uint32
	StartTime, EndTime time.Duration
	// EndOffset is the length of the log according to the response.
	EndOffset uint64
	// Records lists the records of the response.
	Records []Observation
	// IsTail marks a response to a reader that has followed the log since StartTime. It need not be current.
	IsTail bool
}

// Observation is one record that a reader received.
type Observation struct {
	Offset uint64
	// ID is InvalidID if no writer produced the record's value.
	ID ID
}

// ID identifies an append: the index of its writer, and its number within that writer.
type ID uint64

const (
	// InvalidID stands for a value that no writer produced.
	InvalidID = ^ID(0)
	// MinValueBytes is the size of the ID that begins each value.
	MinValueBytes = 8

	numberBits      = 40
	chunkLength     = 1 << 14
	maxChunkCount   = 1 << 14
	randomIncrement = 0xa0761d6478bd642f
)

func (id ID) split() (writerIndex, number uint64) {
	return uint64(id) >> numberBits, uint64(id) & (1<<numberBits - 1)
}

// History is the record of one run. Its zero value is ready for use.
type History struct {
	mutex       sync.Mutex
	writers     atomic.Pointer[[]*Writer]
	reads       map[uint32][]Read
	cursorCalls map[uint32][]CursorCall
}

// Writer is a sequence of appends that one goroutine submits.
type Writer struct {
	index      uint64
	valueBytes int
	// isOrdered is true if the client promises to store the appends of a log in submission order.
	isOrdered bool
	count     atomic.Uint64
	// chunks never move, so that a callback can complete an append while later ones are added.
	chunks [maxChunkCount]*[chunkLength]Append
}

// AddWriter returns a new writer whose values have valueBytes bytes, at least MinValueBytes.
func (h *History) AddWriter(valueBytes int, isOrdered bool) *Writer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	writers := h.getWriters()
	writer := &Writer{index: uint64(len(writers)), valueBytes: valueBytes, isOrdered: isOrdered}
	h.writers.Store(new(append(writers[:len(writers):len(writers)], writer)))
	return writer
}

func (h *History) getWriters() []*Writer {
	if writers := h.writers.Load(); writers != nil {
		return *writers
	}
	return nil
}

// AddRead records read. It is safe for concurrent use.
func (h *History) AddRead(read Read) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.reads == nil {
		h.reads = map[uint32][]Read{}
	}
	h.reads[read.Log] = append(h.reads[read.Log], read)
}

// AddAppend records the start of an append and writes its unique, incompressible value to value. The caller
// sets Outcome, Offset and EndTime when the call returns.
func (w *Writer) AddAppend(log uint32, dueTime, startTime time.Duration, value []byte) *Append {
	number := w.count.Load()
	if number%chunkLength == 0 {
		w.chunks[number/chunkLength] = new([chunkLength]Append)
	}
	operation := w.getAppend(number)
	*operation = Append{Log: log, DueTime: dueTime, StartTime: startTime}
	fillValue(value[:w.valueBytes], w.getID(number))
	w.count.Add(1)
	return operation
}

func (w *Writer) getID(number uint64) ID { return ID(w.index<<numberBits | number) }

func (w *Writer) getAppend(number uint64) *Append {
	return &w.chunks[number/chunkLength][number%chunkLength]
}

// Appends iterates over the writer's appends in submission order. No call may be outstanding.
func (w *Writer) Appends() iter.Seq[*Append] {
	return func(yield func(*Append) bool) {
		for number := range w.count.Load() {
			if !yield(w.getAppend(number)) {
				return
			}
		}
	}
}

func mixBits(state uint64) uint64 {
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}

func fillValue(value []byte, id ID) {
	binary.LittleEndian.PutUint64(value, uint64(id))
	state := mixBits(uint64(id) + randomIncrement)
	for value = value[MinValueBytes:]; len(value) >= 8; value = value[8:] {
		state += randomIncrement
		binary.LittleEndian.PutUint64(value, mixBits(state))
	}
	clear(value)
}

// IdentifyValue returns the ID of the append whose value equals value in every byte, or InvalidID. It is safe
// for concurrent use.
func (h *History) IdentifyValue(value []byte) ID {
	if len(value) < MinValueBytes {
		return InvalidID
	}
	id := ID(binary.LittleEndian.Uint64(value))
	writerIndex, number := id.split()
	writers := h.getWriters()
	if writerIndex >= uint64(len(writers)) || number >= writers[writerIndex].count.Load() ||
		len(value) != writers[writerIndex].valueBytes {
		return InvalidID
	}
	var stackBuffer [1024]byte
	expected := append(stackBuffer[:0], value...)
	fillValue(expected, id)
	if !bytes.Equal(value, expected) {
		return InvalidID
	}
	return id
}
