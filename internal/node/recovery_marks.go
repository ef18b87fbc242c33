package node

// This file records the forced recoveries that a replica has undergone in this directory. A survivor keeps its replica ID,
// so nothing else tells it from the same replica in another directory of the node.

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// recoveryMarkPrefix starts the key of the WAL value of a RecoveryMark, and names the version of its format.
const recoveryMarkPrefix = "recovery-v1."

// listedGenerationShift is the bit position of ListedGeneration in the first word of that value.
const listedGenerationShift = 32

// RecoveryMark describes the forced recoveries of one replica in this directory.
type RecoveryMark struct {
	// Generation is the recovery generation in which the replica was last forced to be the only voter, or 0.
	Generation uint32
	// ListedGeneration is the log's recovery generation in the last catalog that started or updated the replica, or 0.
	ListedGeneration uint32
	// Nonces has the nonce of each recovery that has chosen this directory. Not all of them have committed.
	Nonces []uint64
}

func (m RecoveryMark) encode() []byte {
	generations := uint64(m.ListedGeneration)<<listedGenerationShift | uint64(m.Generation)
	// It fails only for types without a fixed size.
	value, _ := binary.Append(nil, binary.LittleEndian, append([]uint64{generations}, m.Nonces...))
	return value
}

func formatRecoveryMarkKey(log ids.LogID, replica ids.ReplicaID) string {
	return fmt.Sprintf("%s%d.%d", recoveryMarkPrefix, uint64(log), uint64(replica))
}

func (n *Node) loadRecoveryMarks(values map[string][]byte) {
	for key, value := range values {
		wordCount := len(value) / binary.Size(uint64(0))
		if strings.HasPrefix(key, recoveryMarkPrefix) && wordCount > 0 {
			words := make([]uint64, wordCount)
			_, _ = binary.Decode(value, binary.LittleEndian, words) // It fails only if value is shorter than words.
			n.recoveryMarks.Store(key, RecoveryMark{
				Generation: uint32(words[0]), ListedGeneration: uint32(words[0] >> listedGenerationShift), Nonces: words[1:],
			})
		}
	}
}

// FindRecoveryMark returns the mark of replica, or the zero value. All of it but ListedGeneration is durable.
func (n *Node) FindRecoveryMark(log ids.LogID, replica ids.ReplicaID) RecoveryMark {
	value, _ := n.recoveryMarks.Load(formatRecoveryMarkKey(log, replica))
	mark, _ := value.(RecoveryMark)
	return mark
}

// SaveRecoveryNonce durably adds nonce to the mark of replica, which need not exist yet.
func (n *Node) SaveRecoveryNonce(log ids.LogID, replica ids.ReplicaID, nonce uint64) error {
	return n.updateRecoveryMark(log, replica, func(mark *RecoveryMark) { mark.Nonces = append(slices.Clip(mark.Nonces), nonce) })
}

// SaveRecoveryGeneration durably sets the Generation in the mark of replica.
func (n *Node) SaveRecoveryGeneration(log ids.LogID, replica ids.ReplicaID, generation uint32) error {
	return n.updateRecoveryMark(log, replica, func(mark *RecoveryMark) { mark.Generation = generation })
}

// RecordListedGeneration sets the ListedGeneration in the mark of replica. It does not wait for the WAL, because an
// earlier value only makes the node archive records that it could delete.
func (n *Node) RecordListedGeneration(log ids.LogID, replica ids.ReplicaID, generation uint32) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	key, mark := formatRecoveryMarkKey(log, replica), n.FindRecoveryMark(log, replica)
	if mark.ListedGeneration == generation {
		return
	}
	mark.ListedGeneration = generation
	batch := wal.NewBatch()
	batch.SetValue(key, mark.encode())
	n.wal.Submit(batch, nil)
	n.recoveryMarks.Store(key, mark)
}

func (n *Node) updateRecoveryMark(log ids.LogID, replica ids.ReplicaID, update func(*RecoveryMark)) error {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	key, mark := formatRecoveryMarkKey(log, replica), n.FindRecoveryMark(log, replica)
	update(&mark)
	batch := wal.NewBatch()
	batch.SetValue(key, mark.encode())
	if err := n.wal.Write(batch); err != nil {
		return fmt.Errorf("save the recovery mark of log=%d: %w", log, err)
	}
	n.recoveryMarks.Store(key, mark)
	return nil
}

// removeRecoveryMark requires lifecycleMutex.
func (n *Node) removeRecoveryMark(log ids.LogID, replica ids.ReplicaID) {
	key := formatRecoveryMarkKey(log, replica)
	if _, isMarked := n.recoveryMarks.LoadAndDelete(key); isMarked {
		batch := wal.NewBatch()
		batch.DeleteValue(key)
		n.wal.Submit(batch, nil)
	}
}
