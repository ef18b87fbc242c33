package node

import (
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// SetPeers replaces the nodes to which this node keeps connections: those that share a log with it.
func (n *Node) SetPeers(addresses map[ids.NodeID]string) { n.transport.SetPeers(addresses) }

// peerHandler is the node's transport.Handler.
type peerHandler struct{ node *Node }

func (h peerHandler) HandleMessages(_ ids.NodeID, lane transport.Lane, messages []raft.Message) {
	h.node.DeliverMessages(lane, messages)
}

func (h peerHandler) HandleLinkReset(peer ids.NodeID) { h.node.PostPeerEvent(peer) }

func (h peerHandler) HandleDataLoss(err error) { h.node.reportFailure(err) }
