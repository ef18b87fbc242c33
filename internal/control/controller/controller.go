package controller

import (
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// Plan is the result of a round.
type Plan struct {
	// Delta is for the version that the round was given, and Rebase moves it to a later one. It may exceed
	// catalog.MaxLogsPerDelta; its logs are independent, so they can be split over several versions.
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
	// Yield, if not nil, is called between short parts of the computation, so that the caller can pause it.
	Yield func()

	lendAfter, repairAfter time.Duration
	hasRunRound            bool
	// state is the catalog of the last round. nodes has its nodes in ID order.
	state *catalog.State
	nodes []*nodeHistory
	// nodesByID is indexed by node ID.
	nodesByID []*nodeHistory
	// No log is in both awakeLogs and dormantLogs. sampleIndex is the position of wakeSample among all logs.
	awakeLogs   map[ids.LogID]*logHistory
	dormantLogs map[ids.LogID]dormantLog
	sampleIndex int
	// stepCount measures the computation so far. A step is one operation on one log.
	stepCount int

	replicaBalance replicaBalanceState
	// leadersBalancedAt is the last time at which leader load was within the tolerances that start balancing.
	leadersBalancedAt time.Duration
	balancingLeaders  bool
}

// New returns a controller that lends replicas for those of a node that is absent for lendAfter, and replaces them after
// repairAfter.
func New(lendAfter, repairAfter time.Duration) *Controller {
	return &Controller{
		lendAfter: lendAfter, repairAfter: repairAfter, state: &catalog.State{},
		awakeLogs: map[ids.LogID]*logHistory{}, dormantLogs: map[ids.LogID]dormantLog{},
	}
}

func (c *Controller) countStep() {
	const stepsPerYield = 32
	c.stepCount++
	if c.stepCount%stepsPerYield == 0 && c.Yield != nil {
		c.Yield()
	}
}

// round holds the time and the result of one call of PlanRound.
type round struct {
	*Controller
	now  time.Duration
	plan Plan
	// logs has the awake logs in ID order.
	logs []*logHistory
}

func newRound(c *Controller, now time.Duration) *round {
	return &round{Controller: c, now: now, plan: Plan{Transfers: map[ids.NodeID][]*clusterv1.LeaderTransfer{}}}
}

// PlanRound runs one round, in a time that is linear in the number of nodes and awake logs. now is the time since New.
func (c *Controller) PlanRound(now time.Duration, state *catalog.State, reports Reports) Plan {
	r := newRound(c, now)
	r.recordInputs(state, reports)
	r.wakeSample()
	r.examineLogs()
	r.planReplicas()
	r.planNodeRemovals()
	r.planLeaders()
	r.planClusterVersion(reports)
	r.plan.Quiet = r.isQuiet()
	for _, log := range r.logs {
		r.maybeMakeDormant(log)
		r.countStep()
	}
	return r.plan
}

func (r *round) recordInputs(state *catalog.State, reports Reports) {
	r.adoptState(state)
	if !r.hasRunRound {
		r.hasRunRound = true
		r.adoptPeerContacts(reports)
	}
	r.recordNodes(reports)
	r.recordReports(reports)
}

// adoptState takes a time that is linear in the number of nodes and changed logs.
func (r *round) adoptState(state *catalog.State) {
	if state == r.state {
		return
	}
	if len(r.nodes) > 0 && state.HasForcedOperationSince(r.state) {
		for _, node := range r.nodes {
			node.hasNoArchives = false
		}
	}
	for id := range state.ListChangedLogs(r.state) {
		r.forgetArchiveReports(r.state.Log(id), state)
		r.wakeDormantLog(id) // This needs the former entry.
		if log := r.awakeLogs[id]; log != nil {
			log.Log = state.Log(id)
		}
		r.countStep()
	}
	r.state = state
	r.adoptNodes()
}

// isQuiet ignores the long hold-downs and the old pauses, because a large cluster always has some.
func (r *round) isQuiet() bool {
	for _, node := range r.nodes {
		if !node.isAvailable || !node.isHealthy || r.now-node.recoveredAt < minHoldDown {
			return false
		}
	}
	if len(r.logs)+len(r.dormantLogs) <= r.state.CountLogs() {
		return false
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

// planNodeRemovals removes the decommissioning and replaced nodes that host no replica. An operator erases a
// decommissioned node, so that also stays while it may have archives, or may have inherited the store of a replica.
// A dead node must be removable, so the wait for a report of its archives ends after repairAfter.
func (r *round) planNodeRemovals() {
	for _, node := range r.nodes {
		if !node.IsLeaving() || len(r.state.LogsOn(node.ID)) > 0 {
			continue
		}
		mayHaveArchives := !node.hasNoArchives && r.now-min(node.archivesReportedAt, node.unreachableSince) < r.repairAfter
		if node.State == catalog.NodeReplaced || (!mayHaveArchives && len(r.state.FindReplacedIDs(node.Name)) == 0) {
			r.plan.Delta.DeleteNodes = append(r.plan.Delta.DeleteNodes, node.ID)
		}
	}
}
