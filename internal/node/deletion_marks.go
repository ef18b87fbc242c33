package node

// This file keeps the deletion of replicas durable while the catalog that orders it cannot be saved.

import (
	"encoding/binary"
	"errors"
	"maps"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// deletionMarksKey names the WAL value of SaveDeletionMarks, and the version of its format.
const deletionMarksKey = "deleted-replicas-v1"

var errDeleted = errors.New("the replica was deleted with its log, or after its move")

// deletionMark is one element of the WAL value.
type deletionMark struct {
	Log     ids.LogID
	Replica ids.ReplicaID
}

// DeletionMarks returns the last argument of SaveDeletionMarks, which must not be modified.
func (n *Node) DeletionMarks() map[ids.LogID]ids.ReplicaID { return *n.deletionMarks.Load() }

// SaveDeletionMarks durably replaces the set of replicas that must not start again. The WAL has reserved space, so the
// call succeeds on a full disk.
func (n *Node) SaveDeletionMarks(marks map[ids.LogID]ids.ReplicaID) error {
	if maps.Equal(marks, n.DeletionMarks()) {
		return nil
	}
	batch := wal.NewBatch()
	batch.SetValue(deletionMarksKey, encodeReplicas(marks))
	if err := n.wal.Write(batch); err != nil {
		return err
	}
	n.deletionMarks.Store(&marks)
	return nil
}

func (n *Node) loadDeletionMarks(value []byte) { n.deletionMarks.Store(new(decodeReplicas(value))) }

func encodeReplicas(marks map[ids.LogID]ids.ReplicaID) (value []byte) {
	for log, replica := range marks {
		// It fails only for types without a fixed size.
		value, _ = binary.Append(value, binary.LittleEndian, deletionMark{Log: log, Replica: replica})
	}
	return value
}

func decodeReplicas(value []byte) map[ids.LogID]ids.ReplicaID {
	decoded := make([]deletionMark, len(value)/binary.Size(deletionMark{}))
	_, _ = binary.Decode(value, binary.LittleEndian, decoded) // It fails only if value is shorter than decoded.
	marks := map[ids.LogID]ids.ReplicaID{}
	for _, mark := range decoded {
		marks[mark.Log] = mark.Replica
	}
	return marks
}
