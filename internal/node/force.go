package node

import "github.com/saltmarsh/weir/internal/ids"

// ForceSoleVoter makes the local replica the only voter of log, which may lose acknowledged appends; see
// raft.Raft.ForceSoleVoter.
func (n *Node) ForceSoleVoter(log ids.LogID) error {
	return n.callReplica(log, func(hosted *hostedReplica) error {
		hosted.touch().ForceSoleVoter()
		return nil
	})
}
