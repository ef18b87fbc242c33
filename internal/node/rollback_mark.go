package node

import (
	"encoding/binary"
	"time"

	"github.com/saltmarsh/weir/internal/storage/wal"
)

// positionBaseKey names the WAL value of Node.positionBase, and the version of its format.
const positionBaseKey = "position-base-v1"

// recordRollbackMark combines the evidence of a rollback, and makes the caller's part of it durable in the WAL.
func (n *Node) recordRollbackMark(recovered *wal.Recovered) error {
	hasNewEvidence := n.config.IsRollbackPossible
	position := n.wal.DurablePosition()
	if n.config.CleanStopPosition != 0 && position != n.config.CleanStopPosition {
		n.config.Logger.Warn("the WAL does not end where the node's last stop left it",
			"position", position, "expected_position", n.config.CleanStopPosition)
		hasNewEvidence = true
	}
	n.isRollbackPossible.Store(hasNewEvidence || recovered.IsRollbackPossible)
	if !hasNewEvidence || recovered.IsRollbackPossible {
		return nil
	}
	batch := wal.NewBatch()
	batch.SetRollbackMark()
	return n.wal.Write(batch)
}

// loadPositionBase sets positionBase, and raises it above all earlier announcements if the rollback mark is durable.
// The mark already accounts for any write that a peer has witnessed, so that witness must not stop the node after an
// election or an operator has cleared the mark. A wall clock that is behind costs one more transport.DataLossError.
func (n *Node) loadPositionBase(recovered *wal.Recovered) {
	n.positionBase, _ = binary.Uvarint(recovered.Values[positionBaseKey])
	if !n.IsRollbackPossible() {
		return
	}
	n.positionBase = max(n.positionBase, n.config.WitnessedPosition, uint64(max(time.Now().UnixNano(), 0)))
	batch := wal.NewBatch()
	batch.SetValue(positionBaseKey, binary.AppendUvarint(nil, n.positionBase))
	// The value is durable before the mark is cleared.
	n.wal.Submit(batch, nil)
}

// computeAnnouncedPosition returns the position that peers witness.
func (n *Node) computeAnnouncedPosition() uint64 { return n.positionBase + n.wal.DurablePosition() }

// WALPosition returns the WAL's durable position. After Close, it is the next Config.CleanStopPosition.
func (n *Node) WALPosition() uint64 { return n.wal.DurablePosition() }
