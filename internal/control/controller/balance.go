package controller

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/placement"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// replicaBalanceInterval is the delay after a search that found nothing to rebalance.
	replicaBalanceInterval = 5 * time.Second
	// loadImbalanceDelay is how long load alone must call for moves before any data is copied.
	loadImbalanceDelay = 20 * time.Second
	// A search examines sampledLogCount logs, and searchedLogsPerMove more for each move that it finds, up to
	// maxSearchedLogs. The next search continues with other logs.
	searchedLogsPerMove = 32
	maxSearchedLogs     = 10_000
	// maxOutgoingMovesPerNode bounds the balancing moves away from one node, whose logs' replicas are the sources.
	maxOutgoingMovesPerNode = 2 * maxBalanceMovesPerNode
	// minClusterMoveLimit is the lowest limit on the moves in progress in the cluster; see hasMoveCapacity.
	minClusterMoveLimit = 64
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
	entries := p.state.AllLogs()
	if len(state.unsearched) == 0 {
		state.unsearched = rand.New(rand.NewPCG(p.state.Version, uint64(p.now))).Perm(len(entries))
	}
	p.buildPlacer(fullLimitPercent, func(node *nodeHistory) bool { return node.isStable })
	balancer := placement.NewBalancer(p.placer, state.hasBegun)
	hasImbalance := false
	searchedCount := 0
	for limit := sampledLogCount; searchedCount < min(limit, len(state.unsearched)) && p.hasMoveCapacity(); searchedCount++ {
		index := state.unsearched[searchedCount]
		if index >= len(entries) || p.isDeltaFull() {
			continue
		}
		hasMove := p.balanceLog(balancer, entries[index])
		if hasMove {
			hasImbalance = true
			limit = min(limit+searchedLogsPerMove, maxSearchedLogs)
		}
		p.countStep()
	}
	state.unsearched = state.unsearched[searchedCount:]
	if !p.plan.Moving {
		state.nextSearchAt = p.now + replicaBalanceInterval
		state.hasBegun = false
	}
	state.hasImbalance = hasImbalance || (p.plan.Moving && state.hasImbalance)
}

// balanceLog reports whether entry has better nodes to which it can move, and starts that move if it is due.
func (p *replicaPlanner) balanceLog(balancer *placement.Balancer, entry *catalog.Log) bool {
	log := p.awakeLogs[entry.ID]
	_, isDormant := p.dormantLogs[entry.ID]
	load := 0.0
	if !isDormant {
		if log == nil || log.report == nil || log.Moving || log.replicaBackoff.isActive(p.now) {
			return false
		}
		load = log.load.getSustained()
	}
	target, reason := balancer.ChooseMove(entry.VoterNodes(), load)
	// Moving the catalog can move the controller, which then starts without its history.
	if reason == placement.ReasonNone || (entry.ID == ids.CatalogLog && reason != placement.ReasonDiversity) {
		return false
	}
	if isDormant {
		log = p.wakeLog(entry.ID)
		defer p.maybeMakeDormant(log) // The rest of the round counts it as dormant.
	}
	if log.replicaBackoff.isActive(p.now) || !p.canMove(log, target) {
		return false
	}
	isDue := reason != placement.ReasonLoad || p.now-p.replicaBalance.imbalanceSince >= loadImbalanceDelay
	if isDue && p.startMove(log, target, maxBalanceMovesPerNode) && reason != placement.ReasonDiversity {
		log.replicaBackoff.recordChange(p.now)
		p.replicaBalance.hasBegun = true
	}
	return true
}

// hasMoveCapacity limits balancing to one move in progress per node of the cluster, or to minClusterMoveLimit.
// The limits of each node alone let all nodes open connections and start copies in the same round.
func (p *replicaPlanner) hasMoveCapacity() bool {
	return p.activeMoveCount < max(minClusterMoveLimit, len(p.nodes))
}

// canMove requires that the nodes of target are healthy and have room, that the voters which stay are caught up, and that
// those which leave are neither paused nor at their node's limit.
func (p *replicaPlanner) canMove(log *logHistory, target []ids.NodeID) bool {
	isUnfit := func(id ids.NodeID) bool { return p.getNode(id).hasFailed || !p.getNode(id).hasRoomFor(log) }
	problemCount := len(log.report.PausedReplicas) + len(log.report.ReplicasWithoutHistory) + len(log.rollbackNodes)
	return problemCount == 0 && !slices.ContainsFunc(target, isUnfit) && !slices.ContainsFunc(log.Voters, func(voter ids.ReplicaID) bool {
		if slices.Contains(target, voter.Node()) {
			return !log.isCurrent(voter)
		}
		return p.getNode(voter.Node()).outgoingCount >= maxOutgoingMovesPerNode
	})
}
