package store

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var (
	// ErrCorrupt means that bytes failed verification. They are never returned to a caller.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrTrimmed means that retention has removed the requested data.
	ErrTrimmed = errors.New("offset was removed by retention")
	// ErrNotLocal means that the log retains the requested records, and that this replica does not store them.
	ErrNotLocal = errors.New("retained records are not stored on this node")
	// ErrDiverged means that a position is not on this replica's stream, so the histories differ.
	ErrDiverged = errors.New("streams have diverged")
	// ErrUnconnected means that nothing shows another replica's frames to be part of this replica's stream.
	ErrUnconnected = errors.New("no intact frame continues the other replica's frames")
	// ErrVersion means that data has a format version that this program does not support.
	ErrVersion = errors.New("unsupported store format version")
	// ErrClosed means that the store was closed or removed.
	ErrClosed = errors.New("store is closed")
)

// PositionSize is the length of an encoded Position.
const PositionSize = 32

// Position is a frame boundary in a log's stream. It is the same on every replica. The zero value is the
// start of the stream.
type Position struct {
	// Byte is the number of stream bytes before the boundary.
	Byte uint64
	// Offset is the number of records before the boundary, which is the offset of the next record.
	Offset uint64
	// Timestamp is the timestamp of the frame that ends at the boundary.
	Timestamp int64
	// Hash is the running hash of the stream up to the boundary.
	Hash uint64
}

// AppendPosition appends PositionSize bytes that encode p to buffer.
func AppendPosition(buffer []byte, p Position) []byte {
	for _, field := range [...]uint64{p.Byte, p.Offset, uint64(p.Timestamp), p.Hash} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return buffer
}

// DecodePosition decodes the first PositionSize bytes of buffer.
func DecodePosition(buffer []byte) (Position, error) {
	if len(buffer) < PositionSize {
		return Position{}, fmt.Errorf("%w: position has %d bytes, expected %d", ErrCorrupt, len(buffer), PositionSize)
	}
	return getPosition(buffer), nil
}

func getPosition(buffer []byte) Position {
	return Position{
		Byte:      binary.LittleEndian.Uint64(buffer),
		Offset:    binary.LittleEndian.Uint64(buffer[8:]),
		Timestamp: int64(binary.LittleEndian.Uint64(buffer[16:])),
		Hash:      binary.LittleEndian.Uint64(buffer[24:]),
	}
}

// Chunk is a run of whole frames that one replica exports and another imports. Frames carry their own
// checksums and chain to Start.Hash, so a transport need not add any.
type Chunk struct {
	// Start is the position of the first frame. It is beyond the requested position if retention has
	// removed that position from the source.
	Start Position
	// Frames is empty if the source has nothing beyond Start.
	Frames []byte
	// End is the position after Frames. Export sets it, and a receiver computes its own with Verify.
	End Position
	// SourceEnd is the stream length in bytes that the source has applied.
	SourceEnd uint64

	// isVerified means that Frames have been verified up to End.
	isVerified bool
}
