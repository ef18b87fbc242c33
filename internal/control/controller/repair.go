package controller

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/control/placement"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// pauseMoveCooldown keeps balancing from returning a replica to the node on which it kept pausing.
	pauseMoveCooldown = time.Hour
	// successorTimeout is how long the repair of a replaced node waits for its successor to be reachable and healthy.
	// The join itself starts a round, which usually precedes the successor's first report.
	successorTimeout = 10 * time.Second
)

// planRepair finishes the log's move or starts one that the log needs. It reports whether it started one.
func (p *replicaPlanner) planRepair(log *logHistory) bool {
	settledVoters := log.report.SettledVoters
	settled := hasSameMembers(settledVoters, log.Voters)
	if log.Moving && settled && !log.HasLoan() && !log.hasUncheckedHolder {
		p.plan.Delta.PutLogs = append(p.plan.Delta.PutLogs, log.FinishMove())
		if !log.hasPlannedMove {
			log.replicaBackoff.extend(p.now + minBackoff) // Balancing must not undo an operator's move at once.
		}
		log.hasPlannedMove = false
		return false
	}
	if replica := log.findRenewableReplica(); replica != 0 {
		p.plan.Delta.PutLogs = append(p.plan.Delta.PutLogs, log.RenewReplica(replica))
		return true
	}
	if hasChanged := p.planLoan(log); hasChanged || log.HasLoan() {
		return hasChanged
	}
	target := p.chooseTarget(log)
	// A leader that acted on an older target can leave a configuration that differs from the catalog, and so can a
	// recovery of the catalog.
	if target == nil && !log.Moving && !settled && len(settledVoters)+len(log.report.Learners) > 0 {
		target = log.VoterNodes()
	}
	return target != nil && p.startMove(log, target, maxRepairsPerNode)
}

// chooseTarget returns the nodes that the log's voters should be on, or nil if they should stay.
func (p *replicaPlanner) chooseTarget(log *logHistory) []ids.NodeID {
	replicaCount := log.ReplicaCount
	if log.ID == ids.CatalogLog {
		replicaCount = CatalogReplicaCount(p.state.CountStayingNodes())
	}
	needsReplacement := func(voter ids.ReplicaID) bool {
		return p.getNode(voter.Node()).isLost || (log.isReplaceable(voter) && p.keepsPausing(log, voter))
	}
	if len(log.Voters) == replicaCount && !slices.ContainsFunc(log.Voters, needsReplacement) {
		return nil
	}
	p.buildRepairPlacer()
	var target, lost, pausing []ids.NodeID
	for _, voter := range log.Voters {
		switch {
		case p.getNode(voter.Node()).isLost:
			lost = append(lost, voter.Node())
		case needsReplacement(voter):
			pausing = append(pausing, voter.Node())
		default:
			target = append(target, voter.Node())
		}
	}
	for len(target) > replicaCount {
		target = removeNode(target, p.chooseRemoval(log, target, replicaCount))
	}
	// A node that has joined again may still have the log's records, and its zone keeps the log's diversity.
	// A drained node gets its own replicas back too, because it would have kept them.
	for _, id := range lost {
		successor := p.getNode(p.getNode(id).successor)
		switch {
		case successor.isLost || successor.CanonicalZone() != p.getNode(id).CanonicalZone():
		case log.ReplicaOn(successor.ID) != 0 || slices.Contains(target, successor.ID):
		case successor.isHealthy:
			target = appendUpTo(target, []ids.NodeID{successor.ID}, replicaCount)
		case p.now-successor.unhealthySince < successorTimeout:
			return nil
		}
	}
	// Then, in order of preference: healthy holders, healthy nodes, pausing voters, any available node, drained nodes, and
	// lost voters. A node without room gets no new replica.
	for _, holder := range log.Retiring {
		if p.getNode(holder.Node()).isAvailable && p.canReuseHolder(log, holder, target) {
			target = appendUpTo(target, []ids.NodeID{holder.Node()}, replicaCount)
		}
	}
	full := p.listNodesWithoutRoom(log)
	target = addNodes(p.placer, log, target, replicaCount, slices.Concat(lost, full, pausing, p.unhealthyNodes))
	target = appendUpTo(target, pausing, replicaCount)
	target = addNodes(p.placer, log, target, replicaCount, slices.Concat(lost, full))
	target = appendUpTo(target, p.listDrainedNodes(slices.Concat(target, full)), replicaCount)
	target = appendUpTo(target, lost, min(replicaCount, len(log.Voters)))
	if len(target)%2 == 0 && len(target) > len(log.Voters) {
		target = target[:len(target)-1] // An even count tolerates no more failures than one less.
	}
	if hasSameMembers(target, log.VoterNodes()) {
		return nil
	}
	if len(pausing) > 0 {
		log.replicaBackoff.extend(p.now + pauseMoveCooldown)
	}
	return target
}

// listDrainedNodes returns the healthy drained nodes that are not in excluded.
func (p *replicaPlanner) listDrainedNodes(excluded []ids.NodeID) (drained []ids.NodeID) {
	for _, id := range p.drainedNodes {
		if !slices.Contains(excluded, id) {
			drained = append(drained, id)
		}
	}
	return drained
}

// chooseRemoval prefers a voter that is not caught up or not healthy, so that a smaller log keeps its best replicas.
func (p *replicaPlanner) chooseRemoval(log *logHistory, members []ids.NodeID, replicaCount int) ids.NodeID {
	for _, node := range members {
		if !log.isCurrent(log.ReplicaOn(node)) {
			return node
		}
	}
	var unhealthy []ids.NodeID
	countsByZone := map[string]int{}
	for _, node := range members {
		countsByZone[p.getNode(node).CanonicalZone()]++
		if !p.getNode(node).isHealthy {
			unhealthy = append(unhealthy, node)
		}
	}
	for _, node := range unhealthy {
		if countsByZone[p.getNode(node).CanonicalZone()] > 1 || len(countsByZone) > replicaCount {
			return node
		}
	}
	// The log loses a zone only if the unhealthy voters could otherwise be its majority.
	if len(unhealthy) > replicaCount/2 {
		return unhealthy[0]
	}
	return p.placer.ChooseRemoval(members, log.load.getSustained())
}

func addNodes(
	placer *placement.Placer, log *logHistory, members []ids.NodeID, count int, excluded []ids.NodeID,
) []ids.NodeID {
	for len(members) < count {
		node := placer.ChooseAddition(members, excluded, log.load.getSustained())
		if node == 0 {
			break
		}
		members = append(members, node)
	}
	return members
}

// CatalogReplicaCount returns the number of voters that the catalog has in a cluster of nodeCount nodes.
func CatalogReplicaCount(nodeCount int) int {
	switch {
	case nodeCount >= 5:
		return 5
	case nodeCount >= 3:
		return 3
	default:
		return 1
	}
}

// hasSameMembers compares two lists without duplicates as sets.
func hasSameMembers[A, B ~uint32 | ~uint64](a []A, b []B) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(member A) bool { return !slices.Contains(b, B(member)) })
}

func removeNode(nodes []ids.NodeID, removed ids.NodeID) []ids.NodeID {
	return slices.DeleteFunc(nodes, func(node ids.NodeID) bool { return node == removed })
}

func appendUpTo(nodes, candidates []ids.NodeID, count int) []ids.NodeID {
	return append(nodes, candidates[:min(len(candidates), max(0, count-len(nodes)))]...)
}
