package controller

import (
	"cmp"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// idleLoad is the least load of a log, so that idle logs are balanced by count. Added to every log's rate, it
	// would overrate the nodes that lead many quiet logs.
	idleLoad = 1.0

	// Leader balancing starts when two nodes that share a log have differed by leaderStartTolerance of the
	// mean load for leaderImbalanceDelay, and goes on until they differ by leaderStopTolerance.
	leaderStartTolerance = 0.15
	leaderStopTolerance  = 0.05
	leaderImbalanceDelay = 5 * time.Second

	// leaderChangeCooldown is how long balancing leaves a log alone after any change of its leader.
	leaderChangeCooldown = 10 * time.Second
	// The delay before balancing transfers the same log again doubles from minTransferBackoff. A log whose
	// replicas undo the transfer, because the chosen node is slow for it, is thus disturbed ever less.
	minTransferBackoff = 30 * time.Second
	maxTransferBackoff = time.Hour

	// unanimousElectionInterval is the delay between attempts to clear a suspect replica.
	unanimousElectionInterval = 3 * time.Second

	// Limits on the transfers away from one node in one round.
	maxBalanceTransfersPerNode = 64
	maxDrainTransfersPerNode   = 256
)

// leaderPlanner plans the leadership transfers of one round.
type leaderPlanner struct {
	*round
	nodeLoads map[ids.NodeID]float64
}

func (r *round) planLeaders() {
	p := &leaderPlanner{round: r, nodeLoads: map[ids.NodeID]float64{}}
	var movable []*catalog.Log
	for _, log := range r.state.AllLogs() {
		if history := r.logs[log.ID]; history.report != nil {
			p.nodeLoads[history.leader] += p.getLoad(log)
		}
	}
	for _, log := range r.state.AllLogs() {
		switch history := r.logs[log.ID]; {
		case history.report == nil:
		case len(history.suspectNodes) > 0:
			p.planUnanimousElection(log)
		case log.Moving:
		case !r.isAvailable(history.leader):
			if to := p.chooseLeader(log, p.isHealthy); to != 0 && len(r.plan.Transfers[history.leader]) < maxDrainTransfersPerNode {
				p.addTransfer(log, to)
			}
		case log.ID != ids.CatalogLog && r.isStable(history.leader) && r.now >= history.leaderFixedUntil:
			movable = append(movable, log)
		}
	}
	p.planBalance(movable)
}

// planUnanimousElection transfers the leadership of a log with a suspect replica. If every voter takes part,
// the election proves that the new leader has whatever the replica may have forgotten, and the replica
// follows again with the data that it has.
func (p *leaderPlanner) planUnanimousElection(log *catalog.Log) {
	history := p.logs[log.ID]
	if p.now < history.nextElectionAt || len(p.plan.Transfers[history.leader]) >= maxDrainTransfersPerNode ||
		slices.ContainsFunc(log.Voters, func(voter ids.ReplicaID) bool { return !p.isReachable(voter.Node()) }) {
		return
	}
	to := p.chooseLeader(log, func(node ids.NodeID) bool { return p.isReachable(node) && !slices.Contains(history.suspectNodes, node) })
	if to != 0 {
		history.nextElectionAt = p.now + unanimousElectionInterval
		p.addTransfer(log, to)
	}
}

func (p *leaderPlanner) planBalance(movable []*catalog.Log) {
	totalLoad, stableCount := 0.0, 0
	for _, node := range p.state.Nodes() {
		if p.isStable(node.ID) {
			totalLoad += p.nodeLoads[node.ID]
			stableCount++
		}
	}
	meanLoad := totalLoad / float64(max(1, stableCount))
	if !p.balancingLeaders {
		if !slices.ContainsFunc(movable, func(log *catalog.Log) bool { return p.findGain(log, leaderStartTolerance*meanLoad) != 0 }) {
			p.leadersBalancedAt = p.now
		}
		if p.now-p.leadersBalancedAt < leaderImbalanceDelay {
			return
		}
	}
	// Taking the busiest logs first needs the fewest transfers.
	slices.SortStableFunc(movable, func(a, b *catalog.Log) int { return cmp.Compare(p.getLoad(b), p.getLoad(a)) })
	p.balancingLeaders, p.leadersBalancedAt = false, p.now
	for _, log := range movable {
		history := p.logs[log.ID]
		to := p.findGain(log, leaderStopTolerance*meanLoad)
		if to == 0 || len(p.plan.Transfers[history.leader]) >= maxBalanceTransfersPerNode {
			continue
		}
		if p.now-history.transferredAt > 2*maxTransferBackoff {
			history.transferBackoff = 0
		}
		history.transferBackoff = min(max(2*history.transferBackoff, minTransferBackoff), maxTransferBackoff)
		history.transferredAt, history.leaderFixedUntil = p.now, p.now+history.transferBackoff
		p.addTransfer(log, to)
		p.balancingLeaders = true
	}
}

// findGain returns the follower whose load is below the leader's by more than tolerance, and that would
// not end up busier than the leader. It returns zero if there is none.
func (p *leaderPlanner) findGain(log *catalog.Log, tolerance float64) ids.NodeID {
	to := p.chooseLeader(log, p.isStable)
	gap := p.nodeLoads[p.logs[log.ID].leader] - p.nodeLoads[to]
	// The factor is just under 2 so that rounding errors cannot block a transfer that equalises exactly.
	if to == 0 || gap <= tolerance || gap < 1.9*p.getLoad(log) {
		return 0
	}
	return to
}

// chooseLeader returns the least loaded acceptable node with a follower that is caught up, or zero.
func (p *leaderPlanner) chooseLeader(log *catalog.Log, isAcceptable func(ids.NodeID) bool) ids.NodeID {
	history := p.logs[log.ID]
	var best ids.NodeID
	for _, voter := range history.report.CurrentVoters {
		node := ids.ReplicaID(voter).Node()
		if node != history.leader && history.pauses[ids.ReplicaID(voter)] == nil && isAcceptable(node) &&
			(best == 0 || p.nodeLoads[node] < p.nodeLoads[best]) {
			best = node
		}
	}
	return best
}

func (p *leaderPlanner) isHealthy(node ids.NodeID) bool {
	return p.isAvailable(node) && p.nodes[node].healthy
}

func (p *leaderPlanner) getLoad(log *catalog.Log) float64 {
	return max(p.logs[log.ID].appendsPerSecond, idleLoad)
}

func (p *leaderPlanner) addTransfer(log *catalog.Log, to ids.NodeID) {
	from := p.logs[log.ID].leader
	p.plan.Transfers[from] = append(p.plan.Transfers[from], &clusterv1.LeaderTransfer{LogId: uint64(log.ID), NodeId: uint32(to)})
	p.nodeLoads[from] -= p.getLoad(log)
	p.nodeLoads[to] += p.getLoad(log)
}
