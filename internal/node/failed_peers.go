package node

import (
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
)

// ListFailedPeers returns the peers that are suspected, or whose verdict is health.Failed.
func (n *Node) ListFailedPeers() (peers []ids.NodeID) {
	for peer, status := range n.monitor.Load().Peers() {
		if status.IsSuspected() || (*n.health.Load())[peer].State == health.Failed {
			peers = append(peers, peer)
		}
	}
	return peers
}
