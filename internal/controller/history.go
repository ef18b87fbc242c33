package controller

import (
	"maps"
	"math"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// A node must be healthy for its hold-down time before balancing sends it anything. The time doubles
	// whenever the node fails after having served it, so a node that is slow only under load, or only
	// now and then, is tried ever more rarely. It is reset by maxHoldDown of health.
	minHoldDown = 10 * time.Second
	maxHoldDown = 10 * time.Minute

	// loadTimeConstant is the time constant of a log's average append rate.
	loadTimeConstant = 10 * time.Second

	// pauseExpiry is how long a replica must go without a pause for its pauses to be forgotten.
	pauseExpiry = 2 * time.Minute
	// repeatedPauseCount is the number of pauses from which a replica counts as one that keeps pausing.
	repeatedPauseCount = 3
)

type nodeHistory struct {
	reachable, healthy             bool
	unreachableSince, healthySince time.Duration
	holdDown                       time.Duration
}

type logHistory struct {
	// report is nil if no leader reported the log in this round.
	report *clusterv1.LeaderReport
	leader ids.NodeID
	// suspectNodes reported their replica as suspect in this round.
	suspectNodes []ids.NodeID

	commitIndex      uint64
	sampledAt        time.Duration
	appendsPerSecond float64

	// Balancing leaves the leader alone until leaderFixedUntil, and the replicas until replicasFixedUntil.
	leaderFixedUntil, replicasFixedUntil time.Duration
	transferredAt, transferBackoff       time.Duration
	// nextElectionAt is the earliest time for another election that is meant to clear a suspect replica.
	nextElectionAt time.Duration
	pauses         map[ids.ReplicaID]*pauseHistory
}

type pauseHistory struct {
	firstSeenAt, lastSeenAt time.Duration
	count                   int
}

func (r *round) recordNodes(reports Reports) {
	maps.DeleteFunc(r.nodes, func(id ids.NodeID, _ *nodeHistory) bool { return r.state.Node(id) == nil })
	for _, node := range r.state.Nodes() {
		history := r.nodes[node.ID]
		if history == nil {
			history = &nodeHistory{unreachableSince: r.now, holdDown: minHoldDown}
			r.nodes[node.ID] = history
		}
		report := reports[node.ID]
		if history.reachable || report != nil {
			history.unreachableSince = r.now
		}
		history.reachable = report != nil
		switch healthyFor := r.now - history.healthySince; {
		case !history.healthy:
			history.healthySince = r.now
		case healthyFor >= maxHoldDown:
			history.holdDown = minHoldDown
		case !report.GetHealthy() && healthyFor >= history.holdDown:
			history.holdDown = min(2*history.holdDown, maxHoldDown)
		}
		history.healthy = report.GetHealthy()
	}
}

func (r *round) recordLogs(reports Reports) {
	maps.DeleteFunc(r.logs, func(id ids.LogID, _ *logHistory) bool { return r.state.Log(id) == nil })
	for _, log := range r.state.AllLogs() {
		history := r.logs[log.ID]
		if history == nil {
			history = &logHistory{}
			r.logs[log.ID] = history
		}
		history.report, history.suspectNodes = nil, nil
	}
	leaders := make(map[ids.LogID]ids.NodeID, len(r.logs))
	for node, report := range reports {
		for _, id := range report.GetSuspectLogIds() {
			if history := r.logs[ids.LogID(id)]; history != nil {
				history.suspectNodes = append(history.suspectNodes, node)
			}
		}
		for _, logReport := range report.GetLogs() {
			// A deposed leader may not know it yet, so the highest term wins.
			id := ids.LogID(logReport.LogId)
			if history := r.logs[id]; history != nil && (history.report == nil || logReport.Term > history.report.Term) {
				history.report, leaders[id] = logReport, node
			}
		}
	}
	for id, leader := range leaders {
		r.logs[id].recordReport(r.now, leader, r.listPausedVoters(r.state.Log(id)))
	}
}

// listPausedVoters includes the voters that are not caught up on a node that answers but is unhealthy.
// The leader cannot tell a follower whose disk hangs from a dead one, yet its node never counts as lost.
func (r *round) listPausedVoters(log *catalog.Log) (paused []ids.ReplicaID) {
	report := r.logs[log.ID].report
	for _, voter := range log.Voters {
		isStalled := !log.Moving && r.isReachable(voter.Node()) && !r.nodes[voter.Node()].healthy && !slices.Contains(report.CurrentVoters, uint64(voter))
		if isStalled || slices.Contains(report.PausedReplicas, uint64(voter)) {
			paused = append(paused, voter)
		}
	}
	return paused
}

func (h *logHistory) recordReport(now time.Duration, leader ids.NodeID, paused []ids.ReplicaID) {
	if h.leader != 0 && now > h.sampledAt && h.report.CommitIndex >= h.commitIndex {
		elapsed := (now - h.sampledAt).Seconds()
		weight := 1 - math.Exp(-elapsed/loadTimeConstant.Seconds())
		h.appendsPerSecond += weight * (float64(h.report.CommitIndex-h.commitIndex)/elapsed - h.appendsPerSecond)
	}
	if h.leader != 0 && h.leader != leader {
		h.leaderFixedUntil = max(h.leaderFixedUntil, now+leaderChangeCooldown)
	}
	for _, replica := range paused {
		if h.pauses == nil {
			h.pauses = map[ids.ReplicaID]*pauseHistory{}
		}
		pause := h.pauses[replica]
		if pause == nil {
			pause = &pauseHistory{firstSeenAt: now, count: 1}
			h.pauses[replica] = pause
		} else if pause.lastSeenAt != h.sampledAt {
			pause.count++
		}
		pause.lastSeenAt = now
	}
	maps.DeleteFunc(h.pauses, func(_ ids.ReplicaID, pause *pauseHistory) bool { return now-pause.lastSeenAt > pauseExpiry })
	h.leader, h.commitIndex, h.sampledAt = leader, h.report.CommitIndex, now
}

func (r *round) isReachable(id ids.NodeID) bool { return r.nodes[id] != nil && r.nodes[id].reachable }

// isAvailable reports whether the node may receive a replica that a log needs.
func (r *round) isAvailable(id ids.NodeID) bool {
	node := r.state.Node(id)
	return node != nil && node.State == catalog.NodeActive && r.nodes[id].reachable
}

// isStable reports whether balancing may involve the node.
func (r *round) isStable(id ids.NodeID) bool {
	history := r.nodes[id]
	return r.isAvailable(id) && history.healthy && r.now-history.healthySince >= history.holdDown
}

// isLost reports whether the node's replicas must be replaced.
func (r *round) isLost(id ids.NodeID) bool {
	node := r.state.Node(id)
	return node == nil || node.IsLeaving() || r.now-r.nodes[id].unreachableSince >= r.repairAfter
}

// keepsPausing reports whether a voter has been pausing for repairAfter. One long recovery on a healthy
// node does not count, because a replacement would have to transfer even more.
func (r *round) keepsPausing(log *catalog.Log, voter ids.ReplicaID) bool {
	pause, node := r.logs[log.ID].pauses[voter], r.nodes[voter.Node()]
	return pause != nil && node != nil && pause.lastSeenAt-pause.firstSeenAt >= r.repairAfter &&
		(pause.count >= repeatedPauseCount || node.reachable && !node.healthy)
}
