package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// Checkpoint layout, little endian: version u8, index u64, term u64, sequencer length u32, store length u32,
// configuration, sequencer state, store state.
const (
	checkpointVersion     = 1
	checkpointHeaderBytes = 25
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed checkpoint")

// Checkpoint is a replica's state as of one applied index. It is also the metadata of a snapshot.
type Checkpoint struct {
	Index, Term   uint64
	Configuration raft.Configuration
	// Sequencer is the result of sequencer.AppliedState.Encode. It is empty for a new log.
	Sequencer []byte
	// Store is opaque to the replica.
	Store []byte

	// The remaining fields describe the local store, and are not encoded.

	// LacksHistory means that the store has a missing range once it is at this checkpoint.
	LacksHistory bool
	// Tail is nil unless the installation of this snapshot adds a missing range.
	Tail *Tail
}

// Tail describes a snapshot whose transfer has skipped records.
type Tail struct {
	// CopiedEntry is the receiver's last entry at the time of the transfer. No record of an entry up to it was skipped.
	CopiedEntry raft.Position
}

// ToSnapshot returns the part of c that Raft needs.
func (c *Checkpoint) ToSnapshot() raft.Snapshot {
	return raft.Snapshot{Index: c.Index, Term: c.Term, Configuration: c.Configuration}
}

// Append appends the encoding of checkpoint to destination.
func Append(destination []byte, checkpoint *Checkpoint) []byte {
	order := binary.LittleEndian
	destination = append(destination, checkpointVersion)
	destination = order.AppendUint64(destination, checkpoint.Index)
	destination = order.AppendUint64(destination, checkpoint.Term)
	destination = order.AppendUint32(destination, uint32(len(checkpoint.Sequencer)))
	destination = order.AppendUint32(destination, uint32(len(checkpoint.Store)))
	destination = raft.AppendConfiguration(destination, checkpoint.Configuration)
	return append(append(destination, checkpoint.Sequencer...), checkpoint.Store...)
}

// Decode is the inverse of Append. The result does not alias data.
func Decode(data []byte) (Checkpoint, error) {
	if len(data) < checkpointHeaderBytes {
		return Checkpoint{}, fmt.Errorf("%w: %d bytes, minimum is %d", ErrMalformed, len(data), checkpointHeaderBytes)
	}
	if data[0] != checkpointVersion {
		return Checkpoint{}, fmt.Errorf("%w: unknown version=%d, expected %d", ErrMalformed, data[0], checkpointVersion)
	}
	configuration, rest, err := raft.DecodeConfiguration(data[checkpointHeaderBytes:])
	if err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	order := binary.LittleEndian
	sequencerBytes := uint64(order.Uint32(data[17:]))
	storeBytes := uint64(order.Uint32(data[21:]))
	if sequencerBytes+storeBytes != uint64(len(rest)) {
		return Checkpoint{}, fmt.Errorf("%w: sequencerBytes=%d plus storeBytes=%d is not the remaining %d bytes",
			ErrMalformed, sequencerBytes, storeBytes, len(rest))
	}
	checkpoint := Checkpoint{Index: order.Uint64(data[1:]), Term: order.Uint64(data[9:]), Configuration: configuration}
	if sequencerBytes > 0 {
		checkpoint.Sequencer = bytes.Clone(rest[:sequencerBytes])
	}
	if storeBytes > 0 {
		checkpoint.Store = bytes.Clone(rest[sequencerBytes:])
	}
	return checkpoint, nil
}
