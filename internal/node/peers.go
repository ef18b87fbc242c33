package node

import (
	"maps"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// peerSets holds the addresses of the nodes to which this node keeps connections.
type peerSets struct {
	mutex sync.Mutex
	// permanent has the nodes that share a log with this one, and temporary the arguments of AddTemporaryPeers.
	permanent map[ids.NodeID]string
	temporary []*map[ids.NodeID]string
}

// SetPeers replaces the nodes that share a log with this one.
func (n *Node) SetPeers(addresses map[ids.NodeID]string) {
	n.updatePeers(func() { n.peers.permanent = addresses })
}

// AddTemporaryPeers keeps connections to nodes that may share no log with this one, until remove is called.
func (n *Node) AddTemporaryPeers(addresses map[ids.NodeID]string) (remove func()) {
	n.updatePeers(func() { n.peers.temporary = append(n.peers.temporary, &addresses) })
	return func() {
		n.updatePeers(func() {
			n.peers.temporary = slices.DeleteFunc(n.peers.temporary,
				func(set *map[ids.NodeID]string) bool { return set == &addresses })
		})
	}
}

// updatePeers calls change, and passes the union of the sets to the transport.
func (n *Node) updatePeers(change func()) {
	n.peers.mutex.Lock()
	defer n.peers.mutex.Unlock()
	change()
	addresses := map[ids.NodeID]string{}
	for _, set := range n.peers.temporary {
		maps.Copy(addresses, *set)
	}
	maps.Copy(addresses, n.peers.permanent)
	n.transport.SetPeers(addresses)
}

// peerHandler is the node's transport.Handler.
type peerHandler struct{ node *Node }

func (h peerHandler) HandleMessages(_ ids.NodeID, lane transport.Lane, messages []raft.Message) {
	h.node.DeliverMessages(lane, messages)
}

func (h peerHandler) HandleLinkReset(peer ids.NodeID) { h.node.PostPeerEvent(peer) }

func (h peerHandler) HandleDataLoss(err error) { h.node.reportFailure(err) }
