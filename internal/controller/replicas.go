package controller

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/placement"
)

const (
	// A node is the destination of at most this many moves at a time. The snapshot budget limits their
	// bandwidth; the limit for repairs is high because small recoveries share fsyncs.
	maxRepairsPerNode      = 256
	maxBalanceMovesPerNode = 16

	// replicaBalanceInterval is the delay after a search that found nothing to rebalance.
	replicaBalanceInterval = 10 * time.Second
	// pauseMoveCooldown keeps balancing from returning a replica to the node on which it kept pausing.
	pauseMoveCooldown = time.Hour
)

// replicaPlanner plans the replica moves of one round.
type replicaPlanner struct {
	*round
	// placer is built on first use, because most rounds move nothing.
	placer         *placement.Placer
	unhealthyNodes []ids.NodeID
	incomingCounts map[ids.NodeID]int
}

func (r *round) planReplicas() {
	p := &replicaPlanner{round: r, incomingCounts: map[ids.NodeID]int{}}
	for _, node := range r.state.Nodes() {
		if !r.nodes[node.ID].healthy {
			p.unhealthyNodes = append(p.unhealthyNodes, node.ID)
		}
	}
	for _, log := range r.state.AllLogs() {
		if report := r.logs[log.ID].report; log.Moving && report != nil {
			r.plan.Moving = true
			for _, voter := range log.Voters {
				if !slices.Contains(report.CurrentVoters, uint64(voter)) {
					p.incomingCounts[voter.Node()]++
				}
			}
		}
	}
	repairing := false
	for _, log := range r.state.AllLogs() {
		if r.logs[log.ID].report != nil && !p.isDeltaFull() {
			repairing = p.planRepair(log) || repairing
		}
	}
	if !repairing && r.now >= r.nextReplicaBalanceAt {
		p.planBalance()
	}
}

func (p *replicaPlanner) isDeltaFull() bool {
	return len(p.plan.Delta.PutLogs) >= catalog.MaxLogsPerDelta
}

// planRepair finishes the log's move or starts one that the log needs. It reports whether it started one.
func (p *replicaPlanner) planRepair(log *catalog.Log) bool {
	settledVoters := p.logs[log.ID].report.SettledVoters
	settled := hasSameMembers(settledVoters, log.Voters)
	if log.Moving && settled {
		p.plan.Delta.PutLogs = append(p.plan.Delta.PutLogs, log.FinishMove())
		return false
	}
	// A learner has no vote with which to clear its suspicion, and nothing depends on its data.
	for _, node := range p.logs[log.ID].suspectNodes {
		if replica := log.ReplicaOn(node); slices.Contains(log.Voters, replica) && slices.Contains(p.logs[log.ID].report.Learners, uint64(replica)) {
			p.plan.Delta.PutLogs = append(p.plan.Delta.PutLogs, log.RenewReplica(replica))
			return true
		}
	}
	target := p.chooseTarget(log)
	// A leader that acted on an older target can leave a configuration that differs from the catalog.
	if target == nil && !log.Moving && !settled && len(settledVoters) > 0 {
		target = log.VoterNodes()
	}
	return target != nil && p.startMove(log, target, maxRepairsPerNode)
}

// chooseTarget returns the nodes that the log's voters should be on, or nil if they should stay.
func (p *replicaPlanner) chooseTarget(log *catalog.Log) []ids.NodeID {
	replicaCount := log.ReplicaCount
	if log.ID == ids.CatalogLog {
		replicaCount = CatalogReplicaCount(p.state.CountStayingNodes())
	}
	needsReplacement := func(voter ids.ReplicaID) bool {
		return p.isLost(voter.Node()) || !log.Moving && p.keepsPausing(log, voter)
	}
	if len(log.Voters) == replicaCount && !slices.ContainsFunc(log.Voters, needsReplacement) {
		return nil
	}
	if p.placer == nil {
		p.placer = BuildPlacer(p.state, p.isAvailable)
	}
	var target, lost, pausing []ids.NodeID
	for _, voter := range log.Voters {
		switch {
		case p.isLost(voter.Node()):
			lost = append(lost, voter.Node())
		case needsReplacement(voter):
			pausing = append(pausing, voter.Node())
		default:
			target = append(target, voter.Node())
		}
	}
	for len(target) > replicaCount {
		target = removeNode(target, p.chooseRemoval(log, target))
	}
	// In order of preference: healthy nodes, pausing voters, any available node, and lost voters.
	target = p.addNodes(target, replicaCount, slices.Concat(lost, pausing, p.unhealthyNodes))
	target = appendUpTo(target, pausing, replicaCount)
	target = p.addNodes(target, replicaCount, lost)
	target = appendUpTo(target, lost, min(replicaCount, len(log.Voters)))
	if len(target)%2 == 0 && len(target) > len(log.Voters) {
		target = target[:len(target)-1] // An even count tolerates no more failures than one less.
	}
	if hasSameMembers(target, log.VoterNodes()) {
		return nil
	}
	if len(pausing) > 0 {
		p.logs[log.ID].replicasFixedUntil = p.now + pauseMoveCooldown
	}
	return target
}

// chooseRemoval prefers a voter that is not caught up, so that a smaller log keeps its best replicas.
func (p *replicaPlanner) chooseRemoval(log *catalog.Log, members []ids.NodeID) ids.NodeID {
	for _, node := range members {
		if !slices.Contains(p.logs[log.ID].report.CurrentVoters, uint64(log.ReplicaOn(node))) {
			return node
		}
	}
	return p.placer.ChooseRemoval(members)
}

func (p *replicaPlanner) addNodes(members []ids.NodeID, count int, excluded []ids.NodeID) []ids.NodeID {
	for len(members) < count {
		node := p.placer.ChooseAddition(members, excluded)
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

// startMove adds the move to the plan, unless a destination already has limit incoming moves.
func (p *replicaPlanner) startMove(log *catalog.Log, target []ids.NodeID, limit int) bool {
	destinations := slices.DeleteFunc(slices.Clone(target), func(node ids.NodeID) bool { return log.ReplicaOn(node) != 0 })
	if slices.ContainsFunc(destinations, func(node ids.NodeID) bool { return p.incomingCounts[node] >= limit }) {
		return false
	}
	for _, node := range destinations {
		p.incomingCounts[node]++
	}
	if p.placer != nil {
		p.placer.RemoveLog(log.VoterNodes())
		p.placer.AddLog(target)
	}
	moved := log.StartMove(target)
	if log.ID == ids.CatalogLog {
		moved.ReplicaCount = len(target)
	}
	p.plan.Delta.PutLogs = append(p.plan.Delta.PutLogs, moved)
	p.plan.Moving = true
	return true
}

// planBalance moves replicas of fully healthy logs between stable nodes.
func (p *replicaPlanner) planBalance() {
	p.placer = BuildPlacer(p.state, p.isStable)
	// In ID order the oldest logs, which tend to be the busiest, would all end up on the new nodes.
	logs := p.state.AllLogs()
	for _, index := range rand.New(rand.NewPCG(p.state.Version, 0)).Perm(len(logs)) {
		log := logs[index]
		history := p.logs[log.ID]
		if log.Moving || p.now < history.replicasFixedUntil || p.isDeltaFull() ||
			!hasSameMembers(history.report.GetCurrentVoters(), log.Voters) {
			continue
		}
		members := log.VoterNodes()
		// Moving the catalog can move the controller, which then starts without its history.
		if move, found := p.placer.ChooseRebalance(members); found && (move.AddsDiversity || log.ID != ids.CatalogLog) {
			members[slices.Index(members, move.From)] = move.To
			p.startMove(log, members, maxBalanceMovesPerNode)
		}
	}
	if !p.plan.Moving {
		p.nextReplicaBalanceAt = p.now + replicaBalanceInterval
	}
}

// BuildPlacer returns a Placer that counts every log in state. The ring is ordered by node name, so
// a node that lost its disk returns to its old copysets.
func BuildPlacer(state *catalog.State, isEligible func(ids.NodeID) bool) *placement.Placer {
	catalogNodes := slices.DeleteFunc(state.Nodes(), func(node *catalog.Node) bool { return node.State == catalog.NodeReplaced })
	slices.SortFunc(catalogNodes, catalog.CompareNodeNames)
	nodes := make([]placement.Node, len(catalogNodes))
	for i, node := range catalogNodes {
		nodes[i] = placement.Node{ID: node.ID, Zone: node.Zone, Eligible: isEligible(node.ID)}
	}
	placer := placement.NewPlacer(nodes)
	for _, log := range state.AllLogs() {
		placer.AddLog(log.VoterNodes())
	}
	return placer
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
