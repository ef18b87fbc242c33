package node

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// positionBaseKey names the WAL value of Node.positionBase, and the version of its format.
const positionBaseKey = "position-base-v1"

// recordRollbackMark combines the evidence of a rollback, and makes the caller's part of it durable in the WAL.
func (n *Node) recordRollbackMark(recovered *wal.Recovered) error {
	if recovered.IsRollbackPossible {
		n.config.Logger.Warn("the WAL may have lost writes, so the node is suspect", "reason", recovered.RollbackCause)
	}
	hasNewEvidence := n.config.IsRollbackPossible
	position := n.wal.DurablePosition()
	if n.config.CleanStopPosition != 0 && position != n.config.CleanStopPosition {
		n.config.Logger.Warn("the WAL does not end where the node's last stop left it",
			"position", position, "expected_position", n.config.CleanStopPosition)
		hasNewEvidence = true
	}
	n.isRollbackPossible.Store(hasNewEvidence || recovered.IsRollbackPossible)
	if !hasNewEvidence {
		n.confirmedReplicas = decodeReplicas(recovered.RollbackExceptions)
		return nil
	}
	n.confirmedReplicas = map[ids.LogID]ids.ReplicaID{}
	if recovered.IsRollbackPossible && len(recovered.RollbackExceptions) == 0 {
		return nil
	}
	batch := wal.NewBatch()
	batch.SetRollbackMark()
	return n.wal.Write(batch)
}

// narrowRollbackMark makes it durable that the replicas of statuses without a suspicion are exempt from the mark, so that
// one waiting log does not make the others suspect again at a restart. The caller holds lifecycleMutex.
func (n *Node) narrowRollbackMark(statuses []ReplicaStatus) {
	confirmed := maps.Clone(n.confirmedReplicas)
	for _, status := range statuses {
		if !status.IsRollbackPossible {
			confirmed[status.Log] = status.ID
		}
	}
	if maps.Equal(confirmed, n.confirmedReplicas) {
		return
	}
	batch := wal.NewBatch()
	batch.NarrowRollbackMark(encodeReplicas(confirmed))
	if n.wal.Write(batch) == nil {
		n.confirmedReplicas = confirmed
	}
}

// loadPositionBase sets positionBase, and raises it above all earlier announcements if the rollback mark is durable
// and covers every replica.
// The mark already accounts for any write that a peer has witnessed, so that witness must not stop the node after an
// election or an operator has cleared the mark. A wall clock that is behind costs one more transport.DataLossError.
func (n *Node) loadPositionBase(recovered *wal.Recovered) {
	n.positionBase, _ = binary.Uvarint(recovered.Values[positionBaseKey])
	if !n.IsRollbackPossible() || len(n.confirmedReplicas) > 0 {
		return
	}
	n.positionBase = max(n.positionBase, n.config.WitnessedPosition, uint64(max(time.Now().UnixNano(), 0)))
	batch := wal.NewBatch()
	batch.SetValue(positionBaseKey, binary.AppendUvarint(nil, n.positionBase))
	recovered.Values[witnessKey] = transport.RaiseWitnessFormat(recovered.Values[witnessKey])
	batch.SetValue(witnessKey, recovered.Values[witnessKey])
	// The value is durable before the mark is cleared.
	n.wal.Submit(batch, nil)
}

// computeAnnouncedPosition returns the position that peers witness.
func (n *Node) computeAnnouncedPosition() uint64 { return n.positionBase + n.wal.DurablePosition() }

// WALPosition returns the WAL's durable position. After Close, it is the next Config.CleanStopPosition.
func (n *Node) WALPosition() uint64 { return n.wal.DurablePosition() }
