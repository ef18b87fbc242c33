package node

import "github.com/saltmarsh/weir/internal/storage/wal"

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

// WALPosition returns the WAL's durable position. After Close, it is the next Config.CleanStopPosition.
func (n *Node) WALPosition() uint64 { return n.wal.DurablePosition() }
