package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// copysetSpan is the greatest ring distance between two replicas of a log.
const copysetSpan = 8

// ErrTooFewNodes means that the cluster has fewer eligible nodes than the log needs.
var ErrTooFewNodes = errors.New("too few nodes")

// Node is a node that may host replicas.
type Node struct {
	ID   ids.NodeID
	Zone string
	// Eligible nodes may receive new replicas. Others only keep their position on the ring.
	Eligible bool
}

type ringNode struct {
	Node
	position     int
	replicaCount int
	leaderCount  int
	// sharedLogCounts is the number of logs shared with the node at each position.
	sharedLogCounts []int32
}

// Placer tracks how many replicas each node has and chooses nodes for more. It is not goroutine-safe.
type Placer struct {
	ring []*ringNode
	byID map[ids.NodeID]*ringNode
}

// NewPlacer returns a Placer with no replicas. The order of nodes within a zone is their ring order.
func NewPlacer(nodes []Node) *Placer {
	zoneSizes := map[string]int{}
	ranks := map[ids.NodeID]int{}
	p := &Placer{byID: map[ids.NodeID]*ringNode{}}
	for _, node := range nodes {
		ranks[node.ID] = zoneSizes[node.Zone]
		zoneSizes[node.Zone]++
		p.byID[node.ID] = &ringNode{Node: node, sharedLogCounts: make([]int32, len(nodes))}
		p.ring = append(p.ring, p.byID[node.ID])
	}
	// Sorting by rank/zoneSize spreads each zone evenly around the ring.
	slices.SortFunc(p.ring, func(a, b *ringNode) int {
		return cmp.Or(cmp.Compare(ranks[a.ID]*zoneSizes[b.Zone], ranks[b.ID]*zoneSizes[a.Zone]), cmp.Compare(a.Zone, b.Zone))
	})
	for position, node := range p.ring {
		node.position = position
	}
	return p
}

// AddLog counts a log whose replicas are on members, the first being its initial leader.
func (p *Placer) AddLog(members []ids.NodeID) { p.countLog(members, 1) }

// RemoveLog undoes AddLog.
func (p *Placer) RemoveLog(members []ids.NodeID) { p.countLog(members, -1) }

func (p *Placer) countLog(members []ids.NodeID, increment int) {
	nodes := p.lookUpNodes(members)
	for _, node := range nodes {
		node.replicaCount += increment
		if node.ID == members[0] {
			node.leaderCount += increment
		}
		for _, peer := range nodes {
			node.sharedLogCounts[peer.position] += int32(increment)
		}
	}
}

func (p *Placer) lookUpNodes(members []ids.NodeID) []*ringNode {
	nodes := make([]*ringNode, 0, len(members))
	for _, id := range members {
		if node := p.byID[id]; node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// PlaceLog chooses and counts the nodes of a new log. The first is to be its leader.
func (p *Placer) PlaceLog(replicaCount int) ([]ids.NodeID, error) {
	var leader *ringNode
	eligibleCount := 0
	for _, node := range p.ring {
		if !node.Eligible {
			continue
		}
		eligibleCount++
		if leader == nil || node.leaderCount < leader.leaderCount ||
			node.leaderCount == leader.leaderCount && node.replicaCount < leader.replicaCount {
			leader = node
		}
	}
	if leader == nil || eligibleCount < replicaCount {
		return nil, fmt.Errorf("%w: %d replicas requested, %d nodes available", ErrTooFewNodes, replicaCount, eligibleCount)
	}
	members := []ids.NodeID{leader.ID}
	for len(members) < replicaCount {
		members = append(members, p.ChooseAddition(members, nil))
	}
	p.AddLog(members)
	return members, nil
}

// score rates a node as a member of a log. Lower is better, field by field.
type score struct {
	sameZoneCount, outsideCopysetCount, replicaCount, sharedLogCount int
}

func (s score) compare(other score) int {
	return cmp.Or(s.sameZoneCount-other.sameZoneCount, s.outsideCopysetCount-other.outsideCopysetCount,
		s.replicaCount-other.replicaCount, s.sharedLogCount-other.sharedLogCount)
}

// scoreNode rates node against the members other than itself.
func (p *Placer) scoreNode(node *ringNode, members []*ringNode) score {
	result := score{replicaCount: node.replicaCount}
	for _, member := range members {
		if member == node {
			continue
		}
		if member.Zone == node.Zone {
			result.sameZoneCount++
		}
		distance := max(member.position-node.position, node.position-member.position)
		if min(distance, len(p.ring)-distance) > copysetSpan {
			result.outsideCopysetCount++
		}
		result.sharedLogCount += int(member.sharedLogCounts[node.position])
	}
	return result
}

// ChooseAddition returns the best eligible node that is in neither members nor excluded, or zero.
func (p *Placer) ChooseAddition(members, excluded []ids.NodeID) ids.NodeID {
	memberNodes := p.lookUpNodes(members)
	var best ids.NodeID
	var bestScore score
	for _, node := range p.ring {
		if !node.Eligible || slices.Contains(members, node.ID) || slices.Contains(excluded, node.ID) {
			continue
		}
		if nodeScore := p.scoreNode(node, memberNodes); best == 0 || nodeScore.compare(bestScore) < 0 {
			best, bestScore = node.ID, nodeScore
		}
	}
	return best
}

// ChooseRemoval returns the member that the log can best do without: an ineligible one if there is one.
func (p *Placer) ChooseRemoval(members []ids.NodeID) ids.NodeID {
	memberNodes := p.lookUpNodes(members)
	var worst ids.NodeID
	var worstScore score
	for _, id := range members {
		node := p.byID[id]
		if node == nil || !node.Eligible {
			return id
		}
		if nodeScore := p.scoreNode(node, memberNodes); worst == 0 || nodeScore.compare(worstScore) > 0 {
			worst, worstScore = id, nodeScore
		}
	}
	return worst
}

// Move is the move of one replica.
type Move struct {
	From, To ids.NodeID
	// AddsDiversity tells that fewer of the log's replicas share a zone afterwards.
	AddsDiversity bool
}

// ChooseRebalance returns a move of one of a counted log's replicas that improves its zone diversity or,
// at equal diversity, the balance of replica counts. Every such move lowers the pair (replicas sharing a
// zone, sum of squared replica counts), so rebalancing terminates.
func (p *Placer) ChooseRebalance(members []ids.NodeID) (move Move, found bool) {
	source := p.byID[p.ChooseRemoval(members)]
	if source == nil || !source.Eligible {
		return Move{}, false
	}
	remaining := slices.DeleteFunc(slices.Clone(members), func(id ids.NodeID) bool { return id == source.ID })
	target := p.byID[p.ChooseAddition(remaining, members)]
	if target == nil {
		return Move{}, false
	}
	remainingNodes := p.lookUpNodes(remaining)
	sourceScore, targetScore := p.scoreNode(source, remainingNodes), p.scoreNode(target, remainingNodes)
	move = Move{From: source.ID, To: target.ID, AddsDiversity: targetScore.sameZoneCount < sourceScore.sameZoneCount}
	addsBalance := targetScore.sameZoneCount == sourceScore.sameZoneCount &&
		targetScore.outsideCopysetCount <= sourceScore.outsideCopysetCount &&
		source.replicaCount-target.replicaCount > max(1, source.replicaCount/replicaToleranceDivisor)
	return move, move.AddsDiversity || addsBalance
}

// replicaToleranceDivisor sets the difference in replica counts that is left alone: 1/20 of the higher.
const replicaToleranceDivisor = 20
