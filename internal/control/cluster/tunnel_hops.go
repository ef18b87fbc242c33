package cluster

// This file finds a path of open connections to a node that accepts no new one. Every node polls the catalog, and the
// controller calls every node, directly or through the relay of its batch. Those connections never go idle.

import (
	"slices"

	"google.golang.org/grpc/connectivity"

	"github.com/saltmarsh/weir/internal/ids"
)

// MaxTunnelHops allows a former and the current leader of the catalog, the relay of a batch, and the target.
const MaxTunnelHops = 4

// FindTunnelHop returns the next node on that path to target, or 0. It returns 0 for a suspected target, so that the
// clients of a failed node add no load to the catalog's leader.
func (c *Cluster) FindTunnelHop(target ids.NodeID) ids.NodeID {
	local := c.Node()
	if local == nil || slices.Contains(local.ListSuspectedNodes(), target) {
		return 0
	}
	if c.isConnected(target) {
		return target
	}
	if c.findCatalogLeader() == c.NodeID() {
		return c.findBatchRelay(target)
	}
	for _, candidate := range c.ListLeaderCandidates() {
		if candidate != target && candidate != c.NodeID() {
			return candidate
		}
	}
	return 0
}

// findBatchRelay returns the node that divideCalls has last chosen to call target, or 0.
func (c *Cluster) findBatchRelay(target ids.NodeID) ids.NodeID {
	for members := range slices.Chunk(c.Catalog().NodeIDs(), relayFanout) {
		if !slices.Contains(members, target) {
			continue
		}
		for _, member := range slices.Backward(members) {
			if member != c.NodeID() && c.isConnected(member) {
				return member
			}
		}
	}
	return 0
}

func (c *Cluster) isConnected(id ids.NodeID) bool {
	connection, err := c.Connection(id)
	return err == nil && connection.GetState() == connectivity.Ready
}
