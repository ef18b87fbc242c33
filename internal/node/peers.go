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
	var hasMessages [maxShards]bool
	for i := range messages {
		hasMessages[h.node.findShardIndex(messages[i].Log)] = true
	}
	for index, s := range h.node.shards {
		if hasMessages[index] {
			s.inbox.addMessages(lane, messages, func(log ids.LogID) bool { return h.node.findShardIndex(log) == index })
		}
	}
	if lane == transport.LaneControl {
		h.node.loop.wake() // This goroutine also reads the heartbeats.
	} else {
		h.node.loop.runInline()
	}
}

func (h peerHandler) HandleLinkReset(peer ids.NodeID) { h.node.postPeerEvent(peer) }

func (h peerHandler) HandleDataLoss(err error) { h.node.reportFailure(err) }
