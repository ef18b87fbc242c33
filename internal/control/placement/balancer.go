package placement

import (
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// A node is an outlier if its replica count or its load differs from the mean by more than a fraction, and only
	// moves that involve an outlier are made. The fraction is lower once balancing has begun, so that it does not
	// end where noise would start it again.
	startTolerance = 0.10
	stopTolerance  = 0.05
	// minGain is the least difference in utilisation for which a replica moves, as a fraction of the mean.
	minGain = 0.04
)

// Reason says what a move improves. A higher value is more urgent.
type Reason int

// The reasons for a move.
const (
	ReasonNone Reason = iota
	ReasonLoad
	ReasonCount
	// ReasonLocality brings a log into one group.
	ReasonLocality
	ReasonDiversity
)

// Balancer finds the moves that improve a Placer's layout. It is valid for one pass over the logs.
type Balancer struct {
	*Placer
	meanCount, meanLoad, tolerance float64
	hasOutlier                     bool
	// underusedNodes are tried in turn as the first node of a whole new copyset.
	underusedNodes []*ringNode
	nextIndex      int
}

// NewBalancer returns a Balancer for the logs that placer has counted. hasBegun says that the previous pass
// made a move.
func NewBalancer(placer *Placer, hasBegun bool) *Balancer {
	placer.formGroups()
	b := &Balancer{Placer: placer, tolerance: startTolerance}
	if hasBegun {
		b.tolerance = stopTolerance
	}
	b.meanCount, b.meanLoad = placer.computeMeans()
	var belowMean []*ringNode
	for _, node := range placer.ring {
		isOutlier := !node.Pinned && b.classifyNode(node) != ReasonNone
		b.hasOutlier = b.hasOutlier || isOutlier
		if node.Eligible && (float64(node.replicaCount) < b.meanCount || node.load < b.meanLoad) {
			belowMean = append(belowMean, node)
			if isOutlier {
				b.underusedNodes = append(b.underusedNodes, node)
			}
		}
	}
	if len(b.underusedNodes) == 0 {
		b.underusedNodes = belowMean
	}
	return b
}

// classifyNode returns the measure by which node is an outlier.
func (b *Balancer) classifyNode(node *ringNode) Reason {
	switch {
	case math.Abs(float64(node.replicaCount)-b.meanCount) > b.tolerance*b.meanCount:
		return ReasonCount
	case math.Abs(node.load-b.meanLoad) > b.tolerance*max(b.meanLoad, minMeanLoad):
		return ReasonLoad
	}
	return ReasonNone
}

// ChooseMove returns better nodes for a counted log. It replaces one member by a neighbour, or all members by a
// copyset elsewhere on the ring. Moving a log one replica at a time to distant nodes would copy it at every step.
func (b *Balancer) ChooseMove(members []ids.NodeID, load float64) (target []ids.NodeID, reason Reason) {
	current := b.appendNodes(make([]*ringNode, 0, maxReplicaCount), members)
	if len(current) < len(members) {
		return nil, ReasonNone
	}
	rater := b.newRater(load, current)
	isSpread := computeSpread(current) > 0
	bestGain := minGain
	considerTarget := func(nodes []*ringNode) {
		if nodesReason, gain := b.rateMove(current, nodes, &rater); nodesReason != ReasonNone && gain > bestGain {
			target = listIDs(nodes)
			reason = nodesReason
			bestGain = gain
		}
	}
	for index, source := range current {
		if source.Pinned {
			continue
		}
		others := slices.Delete(append(make([]*ringNode, 0, maxReplicaCount), current...), index, index+1)
		if count := countInZone(others, source.zoneIndex); count > 0 && count > b.computeMinSameZoneCount(others) {
			if id := b.ChooseAddition(listIDs(others), members, load); id != 0 && countInZone(others, b.byID[id].zoneIndex) < count {
				return listIDs(slices.Insert(others, index, b.byID[id])), ReasonDiversity
			}
		}
		if (b.hasOutlier || isSpread) && len(others) > 0 {
			if node, _ := b.selectNode(b.listNeighbours(others[0]), others, members, &rater); node != nil {
				considerTarget(slices.Insert(others, index, node))
			}
		}
	}
	if b.hasOutlier && len(b.underusedNodes) > 0 {
		b.nextIndex = (b.nextIndex + 1) % len(b.underusedNodes)
		considerTarget(b.buildCopyset(b.underusedNodes[b.nextIndex], len(current), &rater))
	}
	return target, reason
}

// buildCopyset returns first and its best neighbours, or nil if there are fewer than count.
func (b *Balancer) buildCopyset(first *ringNode, count int, rater *rater) []*ringNode {
	if !first.canReceiveReplica() {
		return nil
	}
	nodes := append(make([]*ringNode, 0, maxReplicaCount), first)
	neighbours := b.listNeighbours(first)
	for len(nodes) < count {
		node, _ := b.selectNode(neighbours, nodes, nil, rater)
		if node == nil {
			return nil
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// rateMove returns the least decrease in cost for each moved replica, or ReasonNone if the move is not allowed.
func (b *Balancer) rateMove(current, target []*ringNode, rater *rater) (reason Reason, gain float64) {
	sameZoneIncrease := 0
	minSource := math.Inf(1)
	maxDestination := math.Inf(-1)
	copyCount := 0
	for index, destination := range target {
		source := current[index]
		destinationScore := b.scoreNode(destination, target, rater)
		sameZoneIncrease += destinationScore.sameZoneCount - (countInZone(current, source.zoneIndex) - 1)
		if !slices.Contains(current, destination) {
			copyCount++
			reason = max(reason, b.classifyNode(destination))
			maxDestination = max(maxDestination, rater.computeUtilisation(destination))
		}
		isRemoved := !slices.Contains(target, source)
		if isRemoved {
			reason = max(reason, b.classifyNode(source))
			minSource = min(minSource, rater.computeUtilisation(source))
		}
		if destinationScore.excessPeerCount > 0 || (isRemoved && source.Pinned) {
			return ReasonNone, 0
		}
	}
	if sameZoneIncrease > 0 || copyCount == 0 {
		return ReasonNone, 0
	}
	spreadDecrease := computeSpread(current) - computeSpread(target)
	if spreadDecrease > 0 {
		reason = ReasonLocality
	}
	return reason, minSource - maxDestination + rater.borrowingCost*spreadDecrease/float64(copyCount)
}
