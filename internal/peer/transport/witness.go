package transport

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/ids"
)

// Both versions of the witness table have the same layout; see RaiseWitnessFormat.
const (
	firstWitnessFormatVersion = 1
	witnessFormatVersion      = 2
)

// RaiseWitnessFormat returns encoded, which may be empty, in the version that v0.2.0 refuses. A node needs it once it
// announces more than its WAL's position, because that release would take its peers' witnesses for a loss of data.
func RaiseWitnessFormat(encoded []byte) []byte {
	return append([]byte{max(getWitnessVersion(encoded), witnessFormatVersion)}, encoded[min(len(encoded), 1):]...)
}

func getWitnessVersion(encoded []byte) byte {
	if len(encoded) == 0 {
		return firstWitnessFormatVersion
	}
	return encoded[0]
}

// witness is the highest durable WAL position that a node has announced, and the process that announced it.
type witness struct {
	BootEpoch, Position uint64
}

// provesDataLoss reports whether the process bootEpoch, which started at startPosition, lacks writes that
// an earlier process had made durable. The comparison uses the position at start because the current
// position of a rolled-back WAL soon passes the witnessed one.
func (w witness) provesDataLoss(bootEpoch, startPosition uint64) bool {
	return w.BootEpoch != bootEpoch && w.Position > startPosition
}

// DataLossError is an ErrDataLoss with its evidence.
type DataLossError struct {
	Witness                          ids.NodeID
	WitnessedPosition, StartPosition uint64
}

func (e *DataLossError) Error() string {
	return fmt.Sprintf("%v: node=%d witnessed WAL position=%d, but this node started at position=%d",
		ErrDataLoss, e.Witness, e.WitnessedPosition, e.StartPosition)
}

func (e *DataLossError) Unwrap() error { return ErrDataLoss }

// witnessRecord is the persisted form of one witness.
type witnessRecord struct {
	Node    ids.NodeID
	Witness witness
}

// witnessTable holds a witness for every node that has sent messages, current peer or not.
type witnessTable struct {
	mutex   sync.Mutex
	entries map[ids.NodeID]witness
	// version is that of Config.Witnesses, or 0.
	version byte
}

func (w *witnessTable) find(node ids.NodeID) witness {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.entries[node]
}

func (w *witnessTable) record(node ids.NodeID, announced witness) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if announced.Position > w.entries[node].Position {
		w.entries[node] = announced
	}
}

func (w *witnessTable) encode() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	encoded := []byte{max(w.version, firstWitnessFormatVersion)}
	for _, node := range slices.Sorted(maps.Keys(w.entries)) {
		// binary.Append fails only for types without a fixed size.
		encoded, _ = binary.Append(encoded, binary.LittleEndian, witnessRecord{node, w.entries[node]})
	}
	return encoded
}

func decodeWitnesses(encoded []byte) (map[ids.NodeID]witness, error) {
	entries := make(map[ids.NodeID]witness)
	if len(encoded) == 0 {
		return entries, nil
	}
	if encoded[0] < firstWitnessFormatVersion || encoded[0] > witnessFormatVersion {
		return nil, fmt.Errorf("witness table has format version=%d, expected %d", encoded[0], witnessFormatVersion)
	}
	for rest := encoded[1:]; len(rest) > 0; {
		var record witnessRecord
		recordBytes, err := binary.Decode(rest, binary.LittleEndian, &record)
		if err != nil {
			return nil, fmt.Errorf("witness table of %d bytes is truncated: %w", len(encoded), err)
		}
		entries[record.Node] = record.Witness
		rest = rest[recordBytes:]
	}
	return entries, nil
}

// encodePositionFrame returns a frame without messages, whose WAL position covers those sent to any peer. With it, two
// followers witness each other.
func (t *Transport) encodePositionFrame() []byte {
	if t.hasSentMessages.Swap(false) {
		t.heartbeatPosition.Store(t.config.DurablePosition())
	}
	return appendFrame(nil, frameMessages, binary.LittleEndian.AppendUint64(nil, t.heartbeatPosition.Load()))
}

// EncodeWitnesses returns the WAL positions that this node has witnessed, for Config.Witnesses after a
// restart. The owner persists the result periodically, when it differs from the previous one. It is
// constant while all logs are idle.
func (t *Transport) EncodeWitnesses() []byte { return t.witnesses.encode() }
