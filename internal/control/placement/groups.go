package placement

// This file derives the groups from the logs that nodes share, so the catalog stores none. A layout in groups is a
// fixed point, and any other one, such as that of v0.1.0, is drawn toward the groups that it is closest to.

import (
	"cmp"
	"slices"
)

// groupSize is the least multiple of three zones that holds a log of five replicas.
const groupSize = 6

// group is a set of nodes among which logs are kept. It has at most groupSize nodes, unless it is the only one.
type group struct{ nodes []*ringNode }

// formGroups assigns each node to a group, and orders the ring by group. Only its first call has an effect.
func (p *Placer) formGroups() {
	if p.hasGroups {
		return
	}
	p.hasGroups = true
	groups := make([]*group, len(p.ring))
	for index, node := range p.ring {
		node.group = &group{nodes: []*ringNode{node}}
		groups[index] = node.group
	}
	p.mergePeers()
	p.fillGroups(groups)

	firstPositions := map[*group]int{}
	for _, node := range slices.Backward(p.ring) {
		firstPositions[node.group] = node.position
	}
	slices.SortStableFunc(p.ring, func(a, b *ringNode) int { return firstPositions[a.group] - firstPositions[b.group] })
	for position, node := range p.ring {
		node.position = position
	}
}

// canJoin reports whether target has room for nodes, in all and in each zone.
func (p *Placer) canJoin(target *group, nodes ...*ringNode) bool {
	// The remainder would borrow from nearly every node of a single complete group.
	if len(p.ring) < 2*groupSize {
		return true
	}
	zoneCount := len(p.eligibleCounts)
	zoneLimit := (groupSize + zoneCount - 1) / zoneCount
	return len(target.nodes)+len(nodes) <= groupSize && !slices.ContainsFunc(nodes, func(node *ringNode) bool {
		return countInZone(target.nodes, node.zoneIndex)+countInZone(nodes, node.zoneIndex) > zoneLimit
	})
}

func (g *group) addNode(node *ringNode) {
	node.group.nodes = slices.DeleteFunc(node.group.nodes, func(other *ringNode) bool { return other == node })
	node.group = g
	g.nodes = append(g.nodes, node)
}

// mergePeers merges the groups of each pair of peers that fit in one, the pairs with the most shared logs first.
func (p *Placer) mergePeers() {
	type link struct {
		peer
		from *ringNode
	}
	var links []link
	for _, node := range p.ring {
		for _, other := range node.peers {
			if node.position < other.node.position {
				links = append(links, link{peer: other, from: node})
			}
		}
	}
	slices.SortFunc(links, func(a, b link) int {
		return cmp.Or(b.sharedLogCount-a.sharedLogCount, a.from.position-b.from.position,
			a.node.position-b.node.position)
	})
	for _, merged := range links {
		target := merged.from.group
		source := merged.node.group
		if target != source && p.canJoin(target, source.nodes...) {
			for len(source.nodes) > 0 {
				target.addNode(source.nodes[0])
			}
		}
	}
}

// fillGroups completes the largest incomplete groups with the nodes of the smallest.
func (p *Placer) fillGroups(groups []*group) {
	groups = slices.DeleteFunc(groups, func(g *group) bool { return len(g.nodes) == 0 || len(g.nodes) == groupSize })
	slices.SortStableFunc(groups, func(a, b *group) int { return len(a.nodes) - len(b.nodes) })
	var candidates []*ringNode
	for _, source := range groups {
		candidates = append(candidates, source.nodes...)
	}
	slices.SortStableFunc(groups, func(a, b *group) int { return len(b.nodes) - len(a.nodes) })
	for _, target := range groups {
		if len(target.nodes) == 0 {
			continue
		}
		for _, node := range candidates {
			if node.group != target && p.canJoin(target, node) {
				target.addNode(node)
			}
		}
		candidates = slices.DeleteFunc(candidates, func(node *ringNode) bool { return node.group == target })
	}
}

// computeForeignShare returns the fraction of the members other than node that are outside its group.
func computeForeignShare(node *ringNode, members []*ringNode) float64 {
	var otherCount, foreignCount int
	for _, member := range members {
		if member != node {
			otherCount++
		}
		if member.group != node.group {
			foreignCount++
		}
	}
	return float64(foreignCount) / float64(max(otherCount, 1))
}

// computeSpread is 0 for a log within one group, and 1 for a log that borrows one node.
func computeSpread(members []*ringNode) (spread float64) {
	for _, member := range members {
		spread += computeForeignShare(member, members) / 2
	}
	return spread
}

func (g *group) countLeaders() (count int) {
	for _, node := range g.nodes {
		count += node.leaderCount
	}
	return count
}
