package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// idleLoad is the least load of a log, so that idle logs are balanced by count. Added to every log's rate, it
	// would overrate the nodes that lead many quiet logs.
	idleLoad = 1.0

	// Leader balancing starts when, for leaderImbalanceDelay, a transfer could have helped a node that differs from
	// the median by leaderStartTolerance of the mean load. It goes on until no transfer closes a gap of
	// leaderStopTolerance.
	leaderStartTolerance = 0.10
	leaderStopTolerance  = 0.03
	leaderImbalanceDelay = 2 * time.Second
	// loadUncertainty is the share of a log's load by which its transfer must improve the balance beyond the tolerance.
	loadUncertainty = 0.1
	// maxLeaderPasses bounds the passes in which a round lets load spread from node to node.
	maxLeaderPasses = 8

	maxVoterCount = 5

	// leaderChangeCooldown is how long balancing leaves a log alone after any change of its leader.
	leaderChangeCooldown = 10 * time.Second

	// unanimousElectionInterval is the delay between attempts to clear a suspect replica.
	unanimousElectionInterval = 3 * time.Second

	// Limits on the transfers away from one node in one round.
	maxBalanceTransfersPerNode = 64
	maxDrainTransfersPerNode   = 256
)

// leaderCandidate is a log whose leader balancing may change.
type leaderCandidate struct {
	log             *logHistory
	load            float64
	leader, planned *nodeHistory
	// options are the nodes that may lead, followed by nils. Keeping them here makes a pass read memory in order.
	options [maxVoterCount]*nodeHistory
}

// getLeaderLoad rises quickly and falls slowly, so a pause of the publishers moves no leader.
func (l *logHistory) getLeaderLoad() float64 {
	return max(l.load.getSteady(), l.load.longTerm, idleLoad)
}

func (r *round) planLeaders() {
	r.acceptCommonRise()
	totalRate := 0.0
	for _, log := range r.logs {
		if log.report != nil {
			r.getNode(log.leader).leaderLoad += log.getLeaderLoad()
			totalRate += max(log.load.getSteady(), log.load.longTerm)
		}
	}
	for _, log := range r.logs {
		switch leader := r.getNode(log.leader); {
		case log.report == nil || leader.transferCount >= maxDrainTransfersPerNode:
		case len(log.rollbackNodes) > 0:
			r.planUnanimousElection(log)
		case !log.isChangingVoters() && !leader.isAvailable:
			r.transferLeader(log, func(node *nodeHistory) bool { return node.isAvailable && node.isHealthy })
		case log.zoneBackoff.isActive(r.now):
		case !r.isLeaderInOtherZone(log):
			log.zoneBackoff = backoff{}
		case r.canTransferLeader(log):
			if r.transferLeader(log, func(node *nodeHistory) bool { return node.isStable && log.Settings.PrefersLeaderOn(node.Node) }) {
				log.zoneBackoff.recordChange(r.now)
				log.leaderBackoff.extend(r.now + leaderChangeCooldown)
			}
		}
	}
	r.planLeaderBalance(totalRate)
}

// isLeaderInOtherZone reports whether log has a voter in its leader zone, but its leader elsewhere.
func (c *Controller) isLeaderInOtherZone(log *logHistory) bool {
	return !log.Settings.PrefersLeaderOn(c.getNode(log.leader).Node) && slices.ContainsFunc(log.Voters, func(voter ids.ReplicaID) bool {
		return log.Settings.PrefersLeaderOn(c.getNode(voter.Node()).Node)
	})
}

// planUnanimousElection transfers the leadership of a log with a suspect replica. If every voter takes part,
// the election proves that the new leader has whatever the replica may have forgotten, and the replica
// follows again with the data that it has.
func (r *round) planUnanimousElection(log *logHistory) {
	// An election of the catalog's leader replaces the controller, so its start counts as the last one.
	if log.ID == ids.CatalogLog {
		log.nextElectionAt = max(log.nextElectionAt, unanimousElectionInterval)
	}
	if r.now < log.nextElectionAt ||
		slices.ContainsFunc(log.Voters, func(voter ids.ReplicaID) bool { return !r.getNode(voter.Node()).isReachable }) {
		return
	}
	isIntact := func(node *nodeHistory) bool { return node.isReachable && !slices.Contains(log.rollbackNodes, node.ID) }
	to := r.chooseSteadyFollower(log, isIntact)
	if to == nil {
		// A leader that falls behind hands over by itself, so it is better than a voter that stays out of the quorum.
		to = r.chooseFollower(log, isIntact)
	}
	if to != nil {
		r.moveLeader(log, to)
		log.nextElectionAt = r.now + unanimousElectionInterval
	}
}

// transferLeader plans a transfer to the best acceptable follower, and reports whether there is one.
func (r *round) transferLeader(log *logHistory, isAcceptable func(*nodeHistory) bool) bool {
	to := r.chooseSteadyFollower(log, func(node *nodeHistory) bool { return isAcceptable(node) && log.hasHistory(log.ReplicaOn(node.ID)) })
	if to != nil {
		r.moveLeader(log, to)
	}
	return to != nil
}

// moveLeader plans a transfer and accounts for its load.
func (r *round) moveLeader(log *logHistory, to *nodeHistory) {
	from := r.getNode(log.leader)
	from.leaderLoad, to.leaderLoad = from.leaderLoad-log.getLeaderLoad(), to.leaderLoad+log.getLeaderLoad()
	from.transferCount++
	r.addTransfer(log, to)
}

func (r *round) addTransfer(log *logHistory, to *nodeHistory) {
	r.plan.Transfers[log.leader] = append(r.plan.Transfers[log.leader], &clusterv1.LeaderTransfer{
		LogId: uint64(log.ID), NodeId: uint32(to.ID),
	})
}

// chooseSteadyFollower is chooseFollower without the voters that may pause again.
func (r *round) chooseSteadyFollower(log *logHistory, isAcceptable func(*nodeHistory) bool) *nodeHistory {
	return r.chooseFollower(log, func(node *nodeHistory) bool {
		return isAcceptable(node) && !r.mayPauseAgain(log, log.ReplicaOn(node.ID))
	})
}

// chooseFollower returns the least loaded acceptable node with a follower that is caught up, or nil.
func (r *round) chooseFollower(log *logHistory, isAcceptable func(*nodeHistory) bool) (best *nodeHistory) {
	for _, voter := range log.report.CurrentVoters {
		node := r.getNode(ids.ReplicaID(voter).Node())
		if (best == nil || node.leaderLoad < best.leaderLoad) && node.ID != log.leader && isAcceptable(node) {
			best = node
		}
	}
	return best
}

func (r *round) planLeaderBalance(totalRate float64) {
	var loads []float64
	meanLoad := 0.0
	for _, node := range r.nodes {
		if node.isStable {
			loads = append(loads, node.leaderLoad)
			meanLoad += node.leaderLoad
		}
	}
	if len(loads) == 0 {
		r.balancingLeaders = false
		r.leadersBalancedAt = r.now
		return
	}
	meanLoad /= float64(len(loads))
	// This is about three standard deviations of a node's measured rate, if appends arrive independently.
	rateNoise := 2 * math.Sqrt(totalRate/float64(len(loads))/recentLoadTimeConstant.Seconds())
	if !r.balancingLeaders {
		// A log that is busier than a node's share raises the mean above every other node, but not the median.
		slices.Sort(loads)
		if !r.hasLeaderImbalance(loads[len(loads)/2], leaderStartTolerance*meanLoad+rateNoise) {
			r.leadersBalancedAt = r.now
		}
		if r.now-r.leadersBalancedAt < leaderImbalanceDelay {
			return
		}
	}
	r.balancingLeaders = false
	r.leadersBalancedAt = r.now
	for _, candidate := range r.assignLeaders(max(leaderStopTolerance*meanLoad, rateNoise)) {
		if log := candidate.log; candidate.planned != candidate.leader {
			log.leaderBackoff.recordChange(r.now)
			r.addTransfer(log, candidate.planned)
			r.balancingLeaders = true
		}
	}
}

func (r *round) canBalanceLeader(log *logHistory) bool {
	return !log.leaderBackoff.isActive(r.now) && r.canTransferLeader(log)
}

// canTransferLeader accepts a leader on an unhealthy node, which may be unhealthy because of its load.
func (r *round) canTransferLeader(log *logHistory) bool {
	return log.report != nil && len(log.rollbackNodes) == 0 &&
		r.getNode(log.leader).isAvailable && !log.isChangingVoters() && log.ID != ids.CatalogLog && !log.report.TransferSlow
}

func (r *round) hasLeaderImbalance(medianLoad, margin float64) bool {
	isOverloaded := func(node *nodeHistory) bool { return node.leaderLoad > medianLoad+margin }
	isUnderused := func(node *nodeHistory) bool { return node.isStable && node.leaderLoad < medianLoad-margin }
	hasUnderusedNode := slices.ContainsFunc(r.nodes, isUnderused)
	return slices.ContainsFunc(r.logs, func(log *logHistory) bool {
		if (!hasUnderusedNode && !isOverloaded(r.getNode(log.leader))) || !r.canBalanceLeader(log) {
			return false
		}
		candidate := r.newLeaderCandidate(log)
		to := candidate.findBetterLeader(margin / 2)
		return to != nil && (isOverloaded(candidate.leader) || isUnderused(to))
	})
}

// assignLeaders improves the assignment in several passes, so that a log is transferred once, to its final leader.
func (r *round) assignLeaders(tolerance float64) []leaderCandidate {
	candidates := make([]leaderCandidate, 0, len(r.logs))
	for _, log := range r.logs {
		if r.canBalanceLeader(log) {
			candidates = append(candidates, r.newLeaderCandidate(log))
			r.countStep()
		}
	}
	// Taking the busiest logs first needs the fewest transfers.
	slices.SortFunc(candidates, func(a, b leaderCandidate) int { return cmp.Compare(b.load, a.load) })
	for pass, hasChanged := 0, true; hasChanged && pass < maxLeaderPasses; pass++ {
		hasChanged = false
		for index := range candidates {
			r.countStep()
			candidate := &candidates[index]
			leader := candidate.leader
			from := candidate.planned
			to := candidate.findBetterLeader(tolerance)
			if to == nil || (from == leader && leader.transferCount >= maxBalanceTransfersPerNode) {
				continue
			}
			switch leader {
			case from:
				leader.transferCount++
			case to:
				leader.transferCount--
			}
			from.leaderLoad, to.leaderLoad = from.leaderLoad-candidate.load, to.leaderLoad+candidate.load
			candidate.planned = to
			hasChanged = true
		}
	}
	return candidates
}

func (r *round) newLeaderCandidate(log *logHistory) leaderCandidate {
	leader := r.getNode(log.leader)
	candidate := leaderCandidate{log: log, load: log.getLeaderLoad(), leader: leader, planned: leader}
	count := 0
	isInLeaderZone := log.Settings.PrefersLeaderOn(leader.Node)
	for _, voter := range log.report.CurrentVoters {
		if node := r.getNode(ids.ReplicaID(voter).Node()); node.isStable && count < maxVoterCount &&
			log.hasHistory(ids.ReplicaID(voter)) && !r.mayPauseAgain(log, ids.ReplicaID(voter)) &&
			(!isInLeaderZone || log.Settings.PrefersLeaderOn(node.Node)) {
			candidate.options[count] = node
			count++
		}
	}
	return candidate
}

// findBetterLeader returns the least loaded option if, with the log, it would have less load than the planned leader
// has now, by more than tolerance. It returns nil otherwise.
func (c *leaderCandidate) findBetterLeader(tolerance float64) (best *nodeHistory) {
	maxLoad := c.planned.leaderLoad - (1+loadUncertainty)*c.load - tolerance
	for _, node := range c.options {
		if node != nil && node.leaderLoad < maxLoad {
			best = node
			maxLoad = node.leaderLoad
		}
	}
	return best
}
