package controller

import (
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/placement"
	"github.com/saltmarsh/weir/internal/ids"
)

// A node is the destination of at most this many moves at a time. The snapshot budget limits their
// bandwidth; the limit for repairs is high because small recoveries share fsyncs. A loan without history copies only a tail,
// and takes several rounds whatever its size, so the few lenders of a lost node must start all of its loans together.
const (
	maxTailLoansPerNode    = 2048
	maxRepairsPerNode      = 256
	maxBalanceMovesPerNode = 16
)

// replicaPlanner plans the replica moves of one round.
type replicaPlanner struct {
	*round
	// placer is built on first use, because most rounds move nothing.
	placer *placement.Placer
	// unhealthyNodes are available, but the last choice for a repair.
	unhealthyNodes []ids.NodeID
	// drainedNodes are healthy, and get a replica only if its log would otherwise have too few.
	drainedNodes []ids.NodeID
	// activeMoveCount omits the moves that wait for an unavailable voter, which would block all balancing.
	activeMoveCount int
	// isMassLoss is the result of hasMassLoss.
	isMassLoss bool
}

func (r *round) planReplicas() {
	p := &replicaPlanner{round: r, isMassLoss: r.hasMassLoss()}
	for _, node := range r.nodes {
		node.replicaRoom = node.ComputeReplicaLimit() - len(r.state.LogsOn(node.ID))
		if node.isAvailable && !node.isHealthy {
			p.unhealthyNodes = append(p.unhealthyNodes, node.ID)
		}
		if node.State == catalog.NodeDraining && node.isHealthy {
			p.drainedNodes = append(p.drainedNodes, node.ID)
		}
	}
	repairing := false
	for _, log := range r.logs {
		if log.report != nil && log.Moving {
			// A fetch for a loan is wasted once the absent node is back, so that must be noticed soon.
			r.plan.Moving = r.plan.Moving || log.isChangingVoters() || !log.DefersHistory
			p.countMove(log.Log, log)
			// A search for balance would slow down the rounds that finish a repair, and move history because of a loan.
			repairing = repairing || log.HasLoan() || (hasSameMembers(log.report.SettledVoters, log.Voters) &&
				slices.ContainsFunc(log.Retiring, func(replica ids.ReplicaID) bool { return r.getNode(replica.Node()).isLost }))
		}
	}
	for _, log := range r.logs {
		if log.report != nil && !p.isDeltaFull() {
			repairing = p.planRepair(log) || repairing
			p.countStep()
		}
	}
	if !repairing {
		p.planBalance()
	}
}

// isDeltaFull scales the limit with the number of logs, because a large cluster has fewer rounds.
func (p *replicaPlanner) isDeltaFull() bool {
	return len(p.plan.Delta.PutLogs) >= max(catalog.MaxLogsPerDelta, len(p.state.AllLogs())/10)
}

// countMove counts the unfinished copies of moved, which is the present or the planned entry of log.
func (p *replicaPlanner) countMove(moved *catalog.Log, log *logHistory) {
	isUnavailable := func(voter ids.ReplicaID) bool { return !p.getNode(voter.Node()).isAvailable }
	if !slices.ContainsFunc(moved.Voters, isUnavailable) {
		p.activeMoveCount++
	}
	for _, voter := range moved.Voters {
		if !log.isCurrent(voter) {
			p.getNode(voter.Node()).incomingCount++
		}
		isNew := log.ReplicaOn(voter.Node()) != voter
		if isNew {
			p.getNode(voter.Node()).replicaRoom--
		}
		// The first count of a move reserves room for the replicas that it has, and a later one for those that it adds.
		if isNew || (moved == log.Log && !log.hasHistory(voter)) {
			p.getNode(voter.Node()).diskRoomBytes -= int64(log.report.StoredBytes)
		}
	}
	for _, retiring := range moved.Retiring {
		p.getNode(retiring.Node()).outgoingCount++
	}
}

// startMove is putMove for a move to target.
func (p *replicaPlanner) startMove(log *logHistory, target []ids.NodeID, limit int) bool {
	moved := log.StartMove(target)
	if log.ID == ids.CatalogLog {
		moved.ReplicaCount = len(target)
		if len(target) == 1 {
			moved.ShrinkTerm = log.report.GetTerm()
		}
	}
	return p.putMove(log, moved, limit)
}

// putMove adds the log's new entry to the plan, unless a destination already has limit incoming moves.
func (p *replicaPlanner) putMove(log *logHistory, moved catalog.Log, limit int) bool {
	target := moved.VoterNodes()
	if slices.ContainsFunc(target, func(id ids.NodeID) bool { return log.ReplicaOn(id) == 0 && p.getNode(id).incomingCount >= limit }) {
		return false
	}
	if p.placer != nil {
		p.placer.RemoveLog(log.VoterNodes(), log.load.getSustained())
		p.placer.AddLog(target, log.load.getSustained())
	}
	log.hasPlannedMove = true
	p.countMove(&moved, log)
	p.plan.Delta.PutLogs = append(p.plan.Delta.PutLogs, moved)
	p.plan.Moving = true
	return true
}

// listNodesWithoutRoom returns the nodes whose disks cannot take a replica of log.
func (p *replicaPlanner) listNodesWithoutRoom(log *logHistory) (nodes []ids.NodeID) {
	for _, node := range p.nodes {
		if !node.hasRoomFor(log) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// hasRoomFor is true for a node that has a replica of log already.
func (n *nodeHistory) hasRoomFor(log *logHistory) bool {
	return n.diskRoomBytes > int64(log.report.StoredBytes) || log.ReplicaOn(n.ID) != 0
}

func (p *replicaPlanner) buildRepairPlacer() {
	if p.placer == nil {
		p.buildPlacer(repairLimitPercent, func(node *nodeHistory) bool { return node.isAvailable })
	}
}

// repairLimitPercent lets a repair exceed a node's replica limit, because lost redundancy is the greater risk.
const fullLimitPercent, repairLimitPercent = 100, 150

// buildPlacer counts every log with its load. It adds replicas to a node up to limitPercent of its replica limit.
func (p *replicaPlanner) buildPlacer(limitPercent int, isEligible func(*nodeHistory) bool) {
	p.placer = newPlacer(p.state, limitPercent, func(id ids.NodeID) (eligible, pinned bool) {
		return isEligible(p.getNode(id)), !p.getNode(id).isAvailable
	})
	var members []ids.NodeID
	for _, log := range p.logs {
		members = appendVoterNodes(members[:0], log.Log)
		p.placer.CountLogs(members, 0, log.load.getSustained())
		p.countStep()
	}
}

// BuildPlacer returns a Placer that counts every log in state, without its load. It ignores replica limits.
func BuildPlacer(state *catalog.State, isEligible func(ids.NodeID) bool) *placement.Placer {
	return newPlacer(state, 0, func(id ids.NodeID) (eligible, pinned bool) { return isEligible(id), !isEligible(id) })
}

// newPlacer counts every log without its load. It orders the ring by node name, so a node that lost its disk returns to
// its old copysets.
func newPlacer(
	state *catalog.State, limitPercent int, classify func(ids.NodeID) (eligible, pinned bool),
) *placement.Placer {
	catalogNodes := slices.DeleteFunc(slices.Clone(state.Nodes()), func(node *catalog.Node) bool { return node.State == catalog.NodeReplaced })
	slices.SortFunc(catalogNodes, catalog.CompareNodeNames)
	nodes := make([]placement.Node, len(catalogNodes))
	for i, node := range catalogNodes {
		nodes[i] = placement.Node{ID: node.ID, Zone: node.CanonicalZone()}
		nodes[i].MaxReplicaCount = node.ComputeReplicaLimit() * limitPercent / 100
		nodes[i].Eligible, nodes[i].Pinned = classify(node.ID)
	}
	placer := placement.NewPlacer(nodes)
	for copyset := range state.ListCopysets() {
		placer.CountLogs(copyset.Nodes, copyset.LogCount, 0)
	}
	return placer
}

func appendVoterNodes(nodes []ids.NodeID, log *catalog.Log) []ids.NodeID {
	for _, voter := range log.Voters {
		nodes = append(nodes, voter.Node())
	}
	return nodes
}
