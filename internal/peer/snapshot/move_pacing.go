package snapshot

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// isMove reports whether the receiver is to join a replicated log, all of whose voters are alive.
func (p *servedPull) isMove(configuration raft.Configuration) bool {
	config := &p.manager.config
	needsTransfer := func(voter ids.ReplicaID) bool {
		node := voter.Node()
		return node == p.peer || (node != config.Node && !config.PeerStatus(node).Alive)
	}
	voters := slices.Concat(configuration.Voters, configuration.OutgoingVoters)
	return !p.request.Urgent && len(configuration.Voters) > 1 && !slices.ContainsFunc(voters, needsTransfer)
}
