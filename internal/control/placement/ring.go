package placement

import (
	"cmp"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// copysetSpan is the greatest ring distance at which two nodes become peers.
	copysetSpan = 8
	// targetPeerCount is the number of peers from which a node accepts only new peers that have few others.
	targetPeerCount = 2 * copysetSpan
	// maxPeerCount is exceeded only for zone diversity, or if a log has no other choice.
	maxPeerCount = targetPeerCount + 4
)

// Node is a node that may host replicas.
type Node struct {
	ID   ids.NodeID
	Zone string
	// Eligible nodes may receive new replicas.
	Eligible bool
	// Pinned nodes lose no replica to balancing, and do not count towards the mean. They must not be Eligible.
	Pinned bool
	// MaxReplicaCount, unless zero, is the number of replicas from which ChooseAddition and a Balancer skip the node.
	MaxReplicaCount int
}

type ringNode struct {
	Node
	position, zoneIndex       int
	replicaCount, leaderCount int
	load                      float64
	peers                     []peer
	// group is nil until Placer.formGroups.
	group *group
}

func (n *ringNode) canReceiveReplica() bool {
	return n.Eligible && (n.MaxReplicaCount == 0 || n.replicaCount < n.MaxReplicaCount)
}

type peer struct {
	node           *ringNode
	sharedLogCount int
}

// buildRing returns nodes in ring order, and the number of eligible nodes in each zone.
func buildRing(nodes []Node) (ring []*ringNode, eligibleCounts []int) {
	zoneIndexes := map[string]int{}
	ranks := make(map[*ringNode]int, len(nodes))
	var zoneSizes []int
	for _, node := range nodes {
		zoneIndex, exists := zoneIndexes[node.Zone]
		if !exists {
			zoneIndex = len(zoneSizes)
			zoneIndexes[node.Zone] = zoneIndex
			zoneSizes = append(zoneSizes, 0)
			eligibleCounts = append(eligibleCounts, 0)
		}
		added := &ringNode{Node: node, zoneIndex: zoneIndex, peers: make([]peer, 0, targetPeerCount)}
		ring = append(ring, added)
		ranks[added] = zoneSizes[zoneIndex]
		zoneSizes[zoneIndex]++
		if node.Eligible {
			eligibleCounts[zoneIndex]++
		}
	}
	// Sorting by rank/zoneSize spreads each zone evenly around the ring.
	slices.SortFunc(ring, func(a, b *ringNode) int {
		return cmp.Or(cmp.Compare(ranks[a]*zoneSizes[b.zoneIndex], ranks[b]*zoneSizes[a.zoneIndex]),
			cmp.Compare(a.Zone, b.Zone))
	})
	for position, node := range ring {
		node.position = position
	}
	return ring, eligibleCounts
}

func (n *ringNode) countSharedLogs(other *ringNode) int {
	for _, peer := range n.peers {
		if peer.node == other {
			return peer.sharedLogCount
		}
	}
	return 0
}

func (n *ringNode) addSharedLogs(other *ringNode, increment int) {
	for i := range n.peers {
		if peer := &n.peers[i]; peer.node == other {
			peer.sharedLogCount += increment
			if peer.sharedLogCount == 0 {
				n.peers = slices.Delete(n.peers, i, i+1)
			}
			return
		}
	}
	n.peers = append(n.peers, peer{other, increment})
}

func (p *Placer) isWithinSpan(a, b *ringNode) bool {
	distance := max(a.position-b.position, b.position-a.position)
	return min(distance, len(p.ring)-distance) <= copysetSpan
}

// canBecomePeers lets a node with few peers exceed its neighbour's target, because a new node between saturated
// ones would otherwise receive nothing.
func (p *Placer) canBecomePeers(a, b *ringNode) bool {
	if a.group == b.group {
		return true
	}
	fewer := min(len(a.peers), len(b.peers))
	more := max(len(a.peers), len(b.peers))
	return p.isWithinSpan(a, b) && (more < targetPeerCount || (more < maxPeerCount && fewer < targetPeerCount/2))
}

// listNeighbours returns the nodes within the span of node and its other peers. The next call overwrites the result.
func (p *Placer) listNeighbours(node *ringNode) []*ringNode {
	if len(p.ring) <= 2*copysetSpan+1 {
		return p.ring
	}
	p.neighbours = p.neighbours[:0]
	for offset := -copysetSpan; offset <= copysetSpan; offset++ {
		p.neighbours = append(p.neighbours, p.ring[(node.position+offset+len(p.ring))%len(p.ring)])
	}
	for _, peer := range node.peers {
		if !p.isWithinSpan(node, peer.node) {
			p.neighbours = append(p.neighbours, peer.node)
		}
	}
	return p.neighbours
}
