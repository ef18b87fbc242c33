package shard

// This file passes link resets, suspicions and the node's own degradation to the replicas that they concern. The work
// of an iteration is bounded, and the events of one peer merge while they wait. An overloaded node would otherwise
// cause events faster than it handles them; see journal/scale.md.

import (
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
)

// maxPeerEventVisits is how many replicas of a shard get a peer's event in one iteration.
const maxPeerEventVisits = 512

// peerReplicas lists the replicas of one shard that depend on a node. The local node has a list too.
type peerReplicas struct {
	node                  ids.NodeID
	replicas              map[*HostedReplica]struct{}
	isSuspected, isQueued bool
}

// peerEvents belongs to a shard's goroutine.
type peerEvents struct {
	peers map[ids.NodeID]*peerReplicas
	// queue has the peers with a new event. unvisited has the replicas that still lack the event of current.
	queue     []*peerReplicas
	current   *peerReplicas
	unvisited []*HostedReplica
}

func (e *peerEvents) isPending() bool { return len(e.queue)+len(e.unvisited) > 0 }

// PostPeerEvent reports a link reset or a new status of peer. If peer is this node, replicas check their leaders.
func (set *Set) PostPeerEvent(peer ids.NodeID) {
	for _, s := range set.shards {
		s.inbox.addPeerEvent(peer)
	}
	set.loop.wake()
}

func (s *shard) dispatchPeerEvents(nodes []ids.NodeID) {
	e := &s.peerEvents
	for _, node := range nodes {
		peer := e.peers[node]
		if peer == nil {
			continue
		}
		// The monitor forgets a former peer, which stays suspected here.
		if status := s.set.services.GetPeerStatus(node); status.Alive || status.IsSuspected() {
			peer.isSuspected = status.IsSuspected()
		}
		if !peer.isQueued {
			peer.isQueued, e.queue = true, append(e.queue, peer)
		}
	}
	for visitCount := 0; visitCount < maxPeerEventVisits && e.isPending(); {
		if len(e.unvisited) == 0 {
			e.current = e.queue[0]
			e.queue = e.queue[1:]
			e.current.isQueued, e.unvisited = false, slices.Collect(maps.Keys(e.current.replicas))
		}
		count := min(len(e.unvisited), maxPeerEventVisits-visitCount)
		for _, hosted := range e.unvisited[:count] {
			if _, isListed := e.current.replicas[hosted]; isListed {
				hosted.handlePeerEvent(e.current)
			}
		}
		visitCount += count
		e.unvisited = e.unvisited[count:]
		if len(e.unvisited) == 0 {
			e.current = nil
			e.unvisited = nil
		}
	}
}

func (h *HostedReplica) handlePeerEvent(peer *peerReplicas) {
	if peer.node == h.id.Node() {
		if leader := h.leader.load().Node; leader != 0 && h.GetHealth(leader).State != health.Healthy {
			h.touch()
		}
		return
	}
	r := h.touch()
	if peer.isSuspected {
		r.OnPeerSuspected(peer.node)
	} else {
		r.OnPeerAlive(peer.node)
	}
	r.OnLinkReset(peer.node)
}

// updatePeers lists the replica under the nodes that it depends on. It reports whether that gave the replica an input.
func (h *HostedReplica) updatePeers() (hasInput bool) {
	nodes, isChanged := h.replica.TakeChangedPeers()
	return isChanged && h.setPeers(nodes)
}

func (h *HostedReplica) setPeers(nodes []ids.NodeID) (hasInput bool) {
	peers := h.shard.peerEvents.peers
	for _, node := range h.peerNodes {
		if slices.Contains(nodes, node) {
			continue
		}
		delete(peers[node].replicas, h)
		if len(peers[node].replicas) == 0 {
			delete(peers, node)
		}
		if h.replica != nil {
			h.replica.OnPeerAlive(node)
		}
	}
	for _, node := range nodes {
		if slices.Contains(h.peerNodes, node) {
			continue
		}
		peer := peers[node]
		if peer == nil {
			peer = &peerReplicas{
				node: node, replicas: map[*HostedReplica]struct{}{},
				isSuspected: h.shard.set.services.GetPeerStatus(node).IsSuspected(),
			}
			peers[node] = peer
		}
		peer.replicas[h] = struct{}{}
		if peer.isSuspected {
			h.replica.OnPeerSuspected(node)
			hasInput = true
		}
	}
	h.peerNodes = nodes
	return hasInput
}
