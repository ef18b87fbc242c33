package controller

// This file lends a log a replica for each voter whose node is absent. The loan ends when that node returns, or when it
// has been absent for repairAfter and the replica on loan has the history. See journal/loans.md.

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// DefaultLendAfter exceeds the duration of a restart.
const DefaultLendAfter = 10 * time.Second

// MaxReturnDelay limits the hold-down after which a node that keeps failing gets its positions back.
const MaxReturnDelay = time.Minute

// The survivors cannot be expected to carry the load of 1/massLossDivisor of the nodes, if those are at least
// minMassLossCount.
const massLossDivisor, minMassLossCount = 4, 3

// getAbsence returns for how long the node has not been reachable and healthy.
func (r *round) getAbsence(node *nodeHistory) time.Duration {
	if node.isHealthy {
		return 0
	}
	return r.now - min(node.unhealthySince, node.unreachableSince)
}

// isAbsent reports whether another replica should vote instead of replica. One that has been replaced stays absent during
// its node's hold-down.
func (r *round) isAbsent(log *logHistory, replica ids.ReplicaID) bool {
	node := r.getNode(replica.Node())
	if !slices.Contains(log.Voters, replica) {
		return !node.isHealthy || r.now-node.recoveredAt < min(node.holdDown, MaxReturnDelay)
	}
	isUnusable := slices.Contains(log.report.UnusableReplicas, uint64(replica))
	return r.isLostFor(log, replica) || (isUnusable && r.getAbsence(node) >= min(r.lendAfter, r.repairAfter))
}

// isLostFor reports whether replica is on a lost node, and cannot serve log on loan. One on a decommissioning node can until
// the other voters include a majority with the history, because H1 admits no new replica before that.
func (r *round) isLostFor(log *logHistory, replica ids.ReplicaID) bool {
	node := r.getNode(replica.Node())
	isDecommissioning := node.Node != nil && node.State == catalog.NodeDecommissioning
	if !isDecommissioning || slices.Contains(log.ListHomeVoters(), replica) || !log.hasHistory(replica) {
		return node.isLost
	}
	completeCount := 0
	for _, voter := range log.Voters {
		if voter != replica && log.isComplete(voter) {
			completeCount++
		}
	}
	return completeCount > log.ReplicaCount/2
}

// isOverdue reports whether the node of an absent replica is no longer expected to return.
func (r *round) isOverdue(replica ids.ReplicaID) bool {
	node := r.getNode(replica.Node())
	return node.isLost || r.getAbsence(node) >= r.repairAfter
}

// canHaveLoan is false for a log whose home voters are to change, which chooseTarget does.
func (r *round) canHaveLoan(log *logHistory) bool {
	home := log.ListHomeVoters()
	isLeaving := func(voter ids.ReplicaID) bool {
		node := r.getNode(voter.Node())
		return node.Node == nil || node.IsLeaving()
	}
	// Without the catalog's majority nothing can be lent, and it has five voters wherever it can.
	return r.state.ClusterVersion() >= ids.ClusterVersion4 && log.ID != ids.CatalogLog && len(home) == log.ReplicaCount &&
		!slices.ContainsFunc(home, isLeaving)
}

// planLoan starts, changes or ends the log's loan. It reports whether it has changed the log.
func (p *replicaPlanner) planLoan(log *logHistory) bool {
	home := log.ListHomeVoters()
	absent := slices.DeleteFunc(slices.Clone(home), func(voter ids.ReplicaID) bool { return !p.isAbsent(log, voter) })
	if len(absent) == 0 || !p.canHaveLoan(log) {
		return log.HasLoan() && p.putMove(log, log.StartMove(listNodes(home)), maxRepairsPerNode)
	}
	target := p.chooseLoanTarget(log, absent)
	if hasSameMembers(target, listNodes(home)) {
		return log.HasLoan() && p.putMove(log, log.StartMove(target), maxRepairsPerNode)
	}
	isUnchanged := hasSameMembers(target, log.VoterNodes())
	if isUnchanged && p.isLoanPermanent(log, absent) {
		return p.putMove(log, log.EndLoan(), maxRepairsPerNode)
	}
	defersHistory := p.canDeferHistory(log, absent)
	if isUnchanged && defersHistory == log.DefersHistory {
		return false
	}
	limit := maxRepairsPerNode
	if defersHistory {
		limit = maxTailLoansPerNode
	}
	return p.putMove(log, log.StartLoan(target, defersHistory), limit)
}

// canDeferHistory reports whether every absent voter is expected to return, and the others are an intact majority. Otherwise
// the history may have a single reachable copy, and H1 would refuse another loan.
func (p *replicaPlanner) canDeferHistory(log *logHistory, absent []ids.ReplicaID) bool {
	isIntact := len(log.damagedNodes)+len(log.rollbackNodes) == 0
	return isIntact && 2*len(absent) < log.ReplicaCount && !slices.ContainsFunc(absent, p.isOverdue) && !p.isLoanBlocked(log, absent)
}

// isLoanBlocked reports whether a replica on loan has waited for lendAfter for a home voter that lacks history. The log needs
// that voter, which may then have no bandwidth left for its fetch.
func (p *replicaPlanner) isLoanBlocked(log *logHistory, absent []ids.ReplicaID) bool {
	isWaiting := func(voter ids.ReplicaID) bool {
		return log.IsOnLoan(voter) && slices.Contains(log.report.Learners, uint64(voter))
	}
	isFetching := func(voter ids.ReplicaID) bool { return log.isCurrent(voter) && !log.hasHistory(voter) }
	isLongAbsent := func(voter ids.ReplicaID) bool { return p.getAbsence(p.getNode(voter.Node())) >= 2*p.lendAfter }
	return slices.ContainsFunc(log.Voters, isWaiting) && slices.ContainsFunc(log.ListHomeVoters(), isFetching) &&
		slices.ContainsFunc(absent, isLongAbsent)
}

// canVoteWithoutHistory reports whether H1 would admit one more loan beside the replicas on target. Otherwise it would only
// share the sources with the loan whose history it waits for.
func (l *logHistory) canVoteWithoutHistory(target []ids.NodeID) bool {
	lackingCount := 1
	for _, voter := range l.Voters {
		if l.IsOnLoan(voter) && !l.hasHistory(voter) && slices.Contains(target, voter.Node()) {
			lackingCount++
		}
	}
	return lackingCount == 1 || 2*lackingCount < l.ReplicaCount
}

// isLoanPermanent reports whether the return of the absent voters would no longer save a copy.
func (p *replicaPlanner) isLoanPermanent(log *logHistory, absent []ids.ReplicaID) bool {
	isExpected := func(voter ids.ReplicaID) bool { return !p.isOverdue(voter) }
	isIncomplete := func(voter ids.ReplicaID) bool { return log.IsOnLoan(voter) && !log.isComplete(voter) }
	return !slices.ContainsFunc(absent, isExpected) && !slices.ContainsFunc(log.Voters, isIncomplete)
}

// chooseLoanTarget returns the nodes on which the log should vote while the home voters in absent do not.
func (p *replicaPlanner) chooseLoanTarget(log *logHistory, absent []ids.ReplicaID) (target []ids.NodeID) {
	home := log.ListHomeVoters()
	add := func(replica ids.ReplicaID) {
		if len(target) < len(home) && !slices.Contains(target, replica.Node()) {
			target = append(target, replica.Node())
		}
	}
	// A holder with the history precedes a replica on loan without it, which H1 may keep from voting.
	withHistory := slices.DeleteFunc(slices.Concat(log.Voters, log.Retiring), func(replica ids.ReplicaID) bool { return !log.hasHistory(replica) })
	for _, replica := range slices.Concat(home, withHistory, log.Voters) {
		isHolder := !slices.Contains(home, replica) && !slices.Contains(log.Voters, replica)
		if !p.isAbsent(log, replica) && (!isHolder || p.canReuseHolder(log, replica, target)) {
			add(replica)
		}
	}
	// After repairAfter, lost redundancy is a greater risk than an uneven placement or load.
	isRepair := slices.ContainsFunc(absent, p.isOverdue)
	for _, holder := range log.Retiring {
		if p.canReuseHolder(log, holder, target) {
			add(holder)
		}
	}
	for len(target) < len(home) && (isRepair || (!p.isMassLoss && log.canVoteWithoutHistory(target))) {
		node := p.chooseLoanNode(log, target, isRepair)
		if node == 0 {
			break
		}
		target = append(target, node)
	}
	for _, voter := range log.Voters {
		add(voter)
	}
	return target
}

// canReuseHolder reports whether a retiring replica, which has most of the log, can join the voters on target.
func (p *replicaPlanner) canReuseHolder(log *logHistory, holder ids.ReplicaID, target []ids.NodeID) bool {
	node := p.getNode(holder.Node())
	return node.isHealthy && !p.isLostFor(log, holder) && !slices.Contains(target, node.ID) && p.keepsZoneTolerance(log, target, node)
}

// chooseLoanNode returns a healthy node with room for another replica beside those on target, or 0.
func (p *replicaPlanner) chooseLoanNode(log *logHistory, target []ids.NodeID, isRepair bool) ids.NodeID {
	p.buildRepairPlacer()
	excluded := slices.Concat(listNodes(slices.Collect(log.Replicas())), p.unhealthyNodes, p.listNodesWithoutRoom(log))
	if !isRepair {
		excluded = append(excluded, p.listNodesAtReplicaLimit()...)
	}
	id := p.placer.ChooseAddition(target, excluded, log.load.getSustained())
	if id == 0 || (!isRepair && !p.keepsZoneTolerance(log, target, p.getNode(id))) {
		return 0
	}
	return id
}

// keepsZoneTolerance reports whether, with node added to target, its zone has a minority of the voters, or no more of them
// than at home. A lost zone is therefore not replaced from the other two.
func (p *replicaPlanner) keepsZoneTolerance(log *logHistory, target []ids.NodeID, node *nodeHistory) bool {
	countInZone := func(nodes []ids.NodeID) (count int) {
		for _, id := range nodes {
			if member := p.getNode(id); member.Node != nil && member.CanonicalZone() == node.CanonicalZone() {
				count++
			}
		}
		return count
	}
	return countInZone(target) < max(log.ReplicaCount/2, countInZone(listNodes(log.ListHomeVoters())))
}

// listNodesAtReplicaLimit includes the replicas that this round has planned.
func (p *replicaPlanner) listNodesAtReplicaLimit() (nodes []ids.NodeID) {
	for _, node := range p.nodes {
		if node.replicaRoom <= 0 {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// hasMassLoss reports whether so many nodes are unreachable that loans would overload the others.
func (r *round) hasMassLoss() bool {
	unreachableCount := 0
	for _, node := range r.nodes {
		if !node.isReachable && !node.IsLeaving() {
			unreachableCount++
		}
	}
	return unreachableCount >= minMassLossCount && massLossDivisor*unreachableCount >= r.state.CountStayingNodes()
}

// isChangingVoters reports whether the log has a move that needs the controller's attention. An established loan does not.
func (l *logHistory) isChangingVoters() bool {
	isPending := func(voter ids.ReplicaID) bool { return l.IsOnLoan(voter) && !l.isCurrent(voter) }
	return l.Moving && (!l.HasLoan() || slices.ContainsFunc(l.Voters, isPending))
}

func listNodes(replicas []ids.ReplicaID) []ids.NodeID {
	return (&catalog.Log{Voters: replicas}).VoterNodes()
}
