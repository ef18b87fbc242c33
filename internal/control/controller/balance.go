package controller

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/control/placement"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// The delay after a search that found nothing to rebalance. It grows with the cost of counting all logs.
	replicaBalanceInterval       = 5 * time.Second
	replicaBalanceIntervalPerLog = 200 * time.Microsecond
	// loadImbalanceDelay is how long load alone must call for moves before any data is copied.
	loadImbalanceDelay = 20 * time.Second
	// maxSearchedLogs bounds the CPU time of one search. The next search continues with other logs.
	maxSearchedLogs = 10_000
	// maxOutgoingMovesPerNode bounds the balancing moves away from one node, whose logs' replicas are the sources.
	maxOutgoingMovesPerNode = 2 * maxBalanceMovesPerNode
)

type replicaBalanceState struct {
	nextSearchAt time.Duration
	// hasBegun lasts from a move until a search starts none and none is in progress.
	hasBegun bool
	// hasImbalance says that every search since imbalanceSince has found a move.
	hasImbalance   bool
	imbalanceSince time.Duration
	// unsearched holds the rest of a random order of log indexes. In ID order the oldest logs, which tend to be
	// the largest, would always move first.
	unsearched []int
}

// planBalance moves replicas of healthy logs to stable nodes. A source need not be healthy: its load may be the cause.
func (p *replicaPlanner) planBalance() {
	state := &p.replicaBalance
	if p.now < state.nextSearchAt {
		return
	}
	if !state.hasImbalance {
		state.imbalanceSince = p.now
	}
	if len(state.unsearched) == 0 {
		state.unsearched = rand.New(rand.NewPCG(p.state.Version, uint64(p.now))).Perm(len(p.logs))
	}
	indexes := state.unsearched[:min(len(state.unsearched), maxSearchedLogs)]
	state.unsearched = state.unsearched[len(indexes):]
	p.buildPlacer(fullLimitPercent, func(node *nodeHistory) bool { return node.isStable })
	balancer := placement.NewBalancer(p.placer, state.hasBegun)
	hasImbalance := false
	var members []ids.NodeID
	for _, index := range indexes {
		if index >= len(p.logs) || p.isDeltaFull() {
			continue
		}
		log := p.logs[index]
		if log.report == nil || log.Moving || log.replicaBackoff.isActive(p.now) {
			continue
		}
		members = appendVoterNodes(members[:0], log.Log)
		target, reason := balancer.ChooseMove(members, log.load.getSustained())
		// Moving the catalog can move the controller, which then starts without its history.
		if reason == placement.ReasonNone || (log.ID == ids.CatalogLog && reason != placement.ReasonDiversity) ||
			!p.canMove(log, target) {
			continue
		}
		hasImbalance = true
		isDue := reason != placement.ReasonLoad || p.now-state.imbalanceSince >= loadImbalanceDelay
		if isDue && p.startMove(log, target, maxBalanceMovesPerNode) && reason != placement.ReasonDiversity {
			log.replicaBackoff.recordChange(p.now)
			state.hasBegun = true
		}
	}
	if !p.plan.Moving {
		state.nextSearchAt = p.now + max(replicaBalanceInterval,
			time.Duration(len(p.logs))*replicaBalanceIntervalPerLog)
		state.hasBegun = false
	}
	state.hasImbalance = hasImbalance || (p.plan.Moving && state.hasImbalance)
}

// canMove requires that the voters which stay are caught up, and that those which leave are neither paused nor
// at their node's limit.
func (p *replicaPlanner) canMove(log *logHistory, target []ids.NodeID) bool {
	return len(log.report.PausedReplicas)+len(log.rollbackNodes) == 0 && !slices.ContainsFunc(log.Voters, func(voter ids.ReplicaID) bool {
		if slices.Contains(target, voter.Node()) {
			return !log.isCurrent(voter)
		}
		return p.getNode(voter.Node()).outgoingCount >= maxOutgoingMovesPerNode
	})
}
