package controller

import (
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// Reports holds the answer of each node that was reachable in a round.
type Reports map[ids.NodeID]*clusterv1.ReconcileLeadersResponse

// Plan is the result of a round.
type Plan struct {
	// Delta must be committed on the version that the round was given, or not at all. It may exceed
	// catalog.MaxLogsPerDelta; its logs are independent, so they can be split over consecutive versions.
	Delta catalog.Delta
	// Transfers lists the leadership transfers to request, by present leader.
	Transfers map[ids.NodeID][]*clusterv1.LeaderTransfer
	// Moving tells that moves are in progress, so the next round should follow soon.
	Moving bool
	// Quiet tells that every node and log is in order, so the next round can wait longer.
	Quiet bool
}

// Controller holds the history between rounds. It is not goroutine-safe.
type Controller struct {
	repairAfter time.Duration
	// state is the catalog of the last round. nodes and logs have its members in ID order.
	state *catalog.State
	nodes []*nodeHistory
	logs  []*logHistory
	// nodesByID is indexed by node ID.
	nodesByID []*nodeHistory
	logsByID  map[ids.LogID]*logHistory

	replicaBalance replicaBalanceState
	// leadersBalancedAt is the last time at which leader load was within the tolerances that start balancing.
	leadersBalancedAt time.Duration
	balancingLeaders  bool
}

// New returns a controller that replaces the replicas of a node that is unreachable for repairAfter.
func New(repairAfter time.Duration) *Controller {
	return &Controller{repairAfter: repairAfter, logsByID: map[ids.LogID]*logHistory{}}
}

// round holds the time and the result of one call of PlanRound.
type round struct {
	*Controller
	now  time.Duration
	plan Plan
}

// PlanRound runs one round, in a time that is linear in the number of logs. now is monotonic.
func (c *Controller) PlanRound(now time.Duration, state *catalog.State, reports Reports) Plan {
	r := &round{Controller: c, now: now}
	r.plan.Transfers = map[ids.NodeID][]*clusterv1.LeaderTransfer{}
	if state != c.state {
		c.state = state
		r.adoptNodes()
		r.adoptLogs()
	}
	r.recordNodes(reports)
	r.recordLogs(reports)
	r.planReplicas()
	r.planNodeRemovals()
	r.planLeaders()
	r.planClusterVersion(reports)
	r.plan.Quiet = r.isQuiet()
	return r.plan
}

// isQuiet ignores the long hold-downs and the old pauses, because a large cluster always has some.
func (r *round) isQuiet() bool {
	for _, node := range r.nodes {
		if !node.isAvailable || !node.isHealthy || r.now-node.recoveredAt < minHoldDown {
			return false
		}
	}
	for _, log := range r.logs {
		if log.report == nil || len(log.rollbackNodes) > 0 {
			return false
		}
		for _, pause := range log.pauses {
			if r.now-pause.lastSeenAt < minHoldDown {
				return false
			}
		}
	}
	return !r.plan.Moving && r.plan.Delta.IsEmpty() && len(r.plan.Transfers) == 0 && r.leadersBalancedAt == r.now
}

// planNodeRemovals removes the decommissioning and replaced nodes that host no replica.
func (r *round) planNodeRemovals() {
	for _, node := range r.nodes {
		if node.IsLeaving() && !node.hostsReplica {
			r.plan.Delta.DeleteNodes = append(r.plan.Delta.DeleteNodes, node.ID)
		}
	}
}
