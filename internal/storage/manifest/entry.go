package manifest

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const (
	formatVersion = 1
	// headerVersion 1 has the same layout, but its offset may be the end of evicted records, so it proves no trim.
	headerVersion = 2
	// EntrySize is the size of an encoded Entry, and of the header.
	EntrySize    = 128
	checksumSize = 8
	// The bytes between the fields and the checksum are zero. They are reserved for flags and an object's reference.
	fieldsSize = 12 * 8
)

// Position has the fields of store.Position.
type Position struct {
	Byte, Offset uint64
	Timestamp    int64
	Hash         uint64
}

// Entry describes one closed segment.
type Entry struct {
	Start, End Position
	// Salt is that of the file's name. It also says whether the file is converted.
	Salt uint64
	// LogTime and TotalBytes are those of the first frame, or zero if they are unknown.
	LogTime    int64
	TotalBytes uint64
	// MaxEventTime is at least the event time of each record, in Unix milliseconds.
	MaxEventTime int64
}

// Append appends the EntrySize bytes of e to buffer. DecodeEntry needs the same seed.
func (e Entry) Append(buffer []byte, seed uint64) []byte {
	fields := make([]byte, 0, fieldsSize)
	for _, field := range [...]uint64{
		e.Start.Byte, e.Start.Offset, uint64(e.Start.Timestamp), e.Start.Hash,
		e.End.Byte, e.End.Offset, uint64(e.End.Timestamp), e.End.Hash,
		e.Salt, uint64(e.LogTime), e.TotalBytes, uint64(e.MaxEventTime),
	} {
		fields = binary.LittleEndian.AppendUint64(fields, field)
	}
	return appendSlot(buffer, fields, seed)
}

// DecodeEntry decodes the entry that begins encoded.
func DecodeEntry(encoded []byte, seed uint64) (entry Entry, isValid bool) {
	if !isValidSlot(encoded, seed) {
		return Entry{}, false
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[8*index:]) }
	return Entry{
		Start: Position{getField(0), getField(1), int64(getField(2)), getField(3)},
		End:   Position{getField(4), getField(5), int64(getField(6)), getField(7)},
		Salt:  getField(8), LogTime: int64(getField(9)), TotalBytes: getField(10), MaxEventTime: int64(getField(11)),
	}, true
}

// appendSlot pads fields and appends them with their checksum.
func appendSlot(buffer, fields []byte, seed uint64) []byte {
	var body [EntrySize - checksumSize]byte
	copy(body[:], fields)
	return binary.LittleEndian.AppendUint64(append(buffer, body[:]...), xxh3.HashSeed(body[:], seed))
}

func isValidSlot(encoded []byte, seed uint64) bool {
	const bodySize = EntrySize - checksumSize
	return len(encoded) >= EntrySize && xxh3.HashSeed(encoded[:bodySize], seed) == binary.LittleEndian.Uint64(encoded[bodySize:])
}
