package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// maxReplicaCount is the capacity of the member lists on the stack.
const maxReplicaCount = 5

// ErrTooFewNodes means that the cluster has fewer eligible nodes than the log needs.
var ErrTooFewNodes = errors.New("too few nodes")

// Placer tracks the replicas and the load of each node and chooses nodes for more. It is not goroutine-safe.
type Placer struct {
	ring []*ringNode
	// byID is indexed by node ID.
	byID []*ringNode
	// eligibleCounts is indexed by zone.
	eligibleCounts []int
	// The totals cover the nodes that are not pinned.
	totalNodeCount, totalReplicaCount int
	totalLoad                         float64

	hasGroups  bool
	neighbours []*ringNode
}

// NewPlacer returns a Placer with no replicas. The order of nodes within a zone decides which nodes without
// logs share a group. Count all existing logs before the first choice.
func NewPlacer(nodes []Node) *Placer {
	p := &Placer{}
	p.ring, p.eligibleCounts = buildRing(nodes)
	for _, node := range p.ring {
		p.byID = append(p.byID, make([]*ringNode, max(0, int(node.ID)+1-len(p.byID)))...)
		p.byID[node.ID] = node
		if !node.Pinned {
			p.totalNodeCount++
		}
	}
	return p
}

// AddLog counts a log whose replicas are on members, the first being its initial leader. load is in appends per second.
func (p *Placer) AddLog(members []ids.NodeID, load float64) { p.CountLogs(members, 1, load) }

// RemoveLog undoes AddLog.
func (p *Placer) RemoveLog(members []ids.NodeID, load float64) { p.CountLogs(members, -1, -load) }

// CountLogs adds increment logs, and load in all, to members. Either may be zero or negative.
func (p *Placer) CountLogs(members []ids.NodeID, increment int, load float64) {
	nodes := p.appendNodes(make([]*ringNode, 0, maxReplicaCount), members)
	for _, node := range nodes {
		node.replicaCount += increment
		node.load += load
		if !node.Pinned {
			p.totalReplicaCount += increment
			p.totalLoad += load
		}
		if node.ID == members[0] {
			node.leaderCount += increment
		}
		for _, other := range nodes {
			if other != node && increment != 0 {
				node.addSharedLogs(other, increment)
			}
		}
	}
}

func (p *Placer) findNode(id ids.NodeID) *ringNode {
	if int(id) < len(p.byID) {
		return p.byID[id]
	}
	return nil
}

// appendNodes appends the members that are on the ring.
func (p *Placer) appendNodes(nodes []*ringNode, members []ids.NodeID) []*ringNode {
	for _, id := range members {
		if node := p.findNode(id); node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func listIDs(nodes []*ringNode) []ids.NodeID {
	members := make([]ids.NodeID, len(nodes))
	for i, node := range nodes {
		members[i] = node.ID
	}
	return members
}

// PlaceLog chooses and counts the nodes of a new log. The first is to be its leader.
func (p *Placer) PlaceLog(replicaCount int) ([]ids.NodeID, error) {
	p.formGroups()
	var leader *ringNode
	eligibleCount := 0
	for _, node := range p.ring {
		if !node.Eligible {
			continue
		}
		eligibleCount++
		if leader == nil || isBetterLeader(node, leader) {
			leader = node
		}
	}
	if leader == nil || eligibleCount < replicaCount {
		return nil, fmt.Errorf("%w: %d replicas requested, %d nodes available",
			ErrTooFewNodes, replicaCount, eligibleCount)
	}
	members := []ids.NodeID{leader.ID}
	for len(members) < replicaCount {
		members = append(members, p.ChooseAddition(members, nil, 0))
	}
	p.AddLog(members, 0)
	return members, nil
}

// isBetterLeader puts consecutive logs in different groups, because the busiest logs are often created together.
func isBetterLeader(node, other *ringNode) bool {
	if node.leaderCount != other.leaderCount {
		return node.leaderCount < other.leaderCount
	}
	return cmp.Or(node.group.countLeaders()-other.group.countLeaders(), node.replicaCount-other.replicaCount) < 0
}

// score rates a node as a member of a log. Lower is better, field by field.
type score struct {
	sameZoneCount, excessPeerCount int
	// cost is the utilisation, and the cost of being outside the group of the other members.
	cost           float64
	sharedLogCount int
}

func (s score) isBetterThan(other score) bool {
	return cmp.Or(s.sameZoneCount-other.sameZoneCount, s.excessPeerCount-other.excessPeerCount,
		cmp.Compare(s.cost, other.cost), s.sharedLogCount-other.sharedLogCount) < 0
}

func countInZone(nodes []*ringNode, zoneIndex int) (count int) {
	for _, node := range nodes {
		if node.zoneIndex == zoneIndex {
			count++
		}
	}
	return count
}

// scoreNode rates node against the members other than itself.
func (p *Placer) scoreNode(node *ringNode, members []*ringNode, rater *rater) score {
	result := score{cost: rater.computeUtilisation(node) + rater.borrowingCost*computeForeignShare(node, members)}
	for _, member := range members {
		if member == node {
			continue
		}
		if member.zoneIndex == node.zoneIndex {
			result.sameZoneCount++
		}
		sharedLogCount := member.countSharedLogs(node)
		if sharedLogCount == 0 && !p.canBecomePeers(member, node) {
			result.excessPeerCount++
		}
		result.sharedLogCount += sharedLogCount
	}
	return result
}

// ChooseAddition returns the best eligible node for a log with the given load that is in neither members nor
// excluded, or zero.
func (p *Placer) ChooseAddition(members, excluded []ids.NodeID, load float64) ids.NodeID {
	p.formGroups()
	rater := p.newRater(load, nil)
	memberNodes := p.appendNodes(make([]*ringNode, 0, maxReplicaCount), members)
	var best *ringNode
	var bestScore score
	if len(memberNodes) > 0 {
		best, bestScore = p.selectNode(p.listNeighbours(memberNodes[0]), memberNodes, excluded, &rater)
	}
	// A node that is no neighbour of the first member would be an excess peer, so it can only add diversity.
	if best == nil || bestScore.sameZoneCount > p.computeMinSameZoneCount(memberNodes) {
		best, _ = p.selectNode(p.ring, memberNodes, excluded, &rater)
	}
	if best == nil {
		return 0
	}
	return best.ID
}

func (p *Placer) selectNode(
	candidates, members []*ringNode, excluded []ids.NodeID, rater *rater,
) (best *ringNode, bestScore score) {
	for _, node := range candidates {
		if !node.canReceiveReplica() || slices.Contains(members, node) ||
			(best != nil && countInZone(members, node.zoneIndex) > bestScore.sameZoneCount) {
			continue
		}
		if nodeScore := p.scoreNode(node, members, rater); (best == nil || nodeScore.isBetterThan(bestScore)) &&
			!slices.Contains(excluded, node.ID) {
			best = node
			bestScore = nodeScore
		}
	}
	return best, bestScore
}

// computeMinSameZoneCount returns the lowest score.sameZoneCount of any eligible node that is not in members.
func (p *Placer) computeMinSameZoneCount(members []*ringNode) int {
	minCount := len(members)
	for zoneIndex, spareCount := range p.eligibleCounts {
		for _, member := range members {
			if member.Eligible && member.zoneIndex == zoneIndex {
				spareCount--
			}
		}
		if spareCount > 0 {
			minCount = min(minCount, countInZone(members, zoneIndex))
			if minCount == 0 {
				break
			}
		}
	}
	return minCount
}

// ChooseRemoval returns the member that the log can best do without: an ineligible one if there is one.
func (p *Placer) ChooseRemoval(members []ids.NodeID, load float64) ids.NodeID {
	p.formGroups()
	memberNodes := p.appendNodes(nil, members)
	rater := p.newRater(load, memberNodes)
	var worst ids.NodeID
	var worstScore score
	for _, id := range members {
		node := p.findNode(id)
		if node == nil || !node.Eligible {
			return id
		}
		if nodeScore := p.scoreNode(node, memberNodes, &rater); worst == 0 || worstScore.isBetterThan(nodeScore) {
			worst = id
			worstScore = nodeScore
		}
	}
	return worst
}
