package node

import (
	"math"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// unreachablePosition is ahead of every log.
var unreachablePosition = raft.Position{Term: math.MaxUint64}

// findAwaitedPosition returns what a candidate's log must reach to be elected before the recovered replica of log has
// started. A disk can hang while its stores are opened.
func (n *Node) findAwaitedPosition(log ids.LogID, state *wal.LogState) raft.Position {
	// A suspect replica follows only a leader that it has voted for, and a diverged one must stop its log.
	if n.IsRollbackPossible() || n.divergenceMarks[log] == state.Replica {
		return unreachablePosition
	}
	if count := len(state.Entries); count > 0 {
		return raft.Position{Term: state.Entries[count-1].Term, Index: state.Entries[count-1].Index}
	}
	if state.Checkpoint == nil {
		return raft.Position{}
	}
	saved, err := checkpoint.Decode(state.Checkpoint)
	if err != nil {
		return unreachablePosition
	}
	return raft.Position{Term: saved.Term, Index: saved.Index}
}
