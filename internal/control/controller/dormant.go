package controller

// This file keeps the logs that need nothing out of the rounds. Each log of the catalog is in one of three states:
//
//   - Awake: it has a logHistory, and every round examines it.
//   - Dormant: it is idle, and the only report of it says that all its voters are caught up, on available nodes.
//   - Unreported: no node has reported it to this controller.

import (
	"slices"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// sampledLogCount is the number of logs that a round wakes in turn, so that idle leaders are balanced too.
const sampledLogCount = 2048

// dormantLog has what the catalog lacks to restore a logHistory and its report.
type dormantLog struct {
	leader                                         ids.NodeID
	term, commitIndex, committedBytes, storedBytes uint64
	// disturbances is nil if the log has had none.
	disturbances *disturbances
}

// wakeLog returns the history of a log, whose Log is nil if the catalog does not have it.
func (c *Controller) wakeLog(id ids.LogID) *logHistory {
	if log := c.awakeLogs[id]; log != nil {
		return log
	}
	log := &logHistory{Log: c.state.Log(id)}
	c.awakeLogs[id] = log
	dormant, isDormant := c.dormantLogs[id]
	if !isDormant {
		return log
	}
	delete(c.dormantLogs, id)
	leader := c.getNode(dormant.leader)
	leader.dormantLeaderCount--
	if dormant.disturbances != nil {
		log.disturbances = *dormant.disturbances
	}
	voters := make([]uint64, len(log.Voters))
	for index, voter := range log.Voters {
		voters[index] = uint64(voter)
	}
	log.report = &clusterv1.LeaderReport{
		LogId: uint64(id), Term: dormant.term, CommitIndex: dormant.commitIndex, CommittedBytes: dormant.committedBytes,
		SettledVoters: voters, CurrentVoters: voters, PauseCounts: log.pauseCounts, StoredBytes: dormant.storedBytes,
	}
	log.setClaim(leader, log.report)
	log.leader = dormant.leader
	log.term = dormant.term
	log.load.recordSample(leader.reportedAt, log.report)
	return log
}

// wakeLogsOn wakes the dormant logs that have a replica on node.
func (c *Controller) wakeLogsOn(node ids.NodeID) {
	for _, entry := range c.state.LogsOn(node) {
		c.wakeDormantLog(entry.ID)
	}
}

func (c *Controller) wakeDormantLog(id ids.LogID) {
	if _, isDormant := c.dormantLogs[id]; isDormant {
		c.wakeLog(id)
	}
}

func (c *Controller) wakeSample() {
	entries := c.state.AllLogs()
	for range min(sampledLogCount, len(entries)) {
		c.sampleIndex = (c.sampleIndex + 1) % len(entries)
		c.wakeDormantLog(entries[c.sampleIndex].ID)
		c.countStep()
	}
}

// maybeMakeDormant must follow the examination of log.
func (c *Controller) maybeMakeDormant(log *logHistory) {
	if !c.canBeDormant(log) {
		return
	}
	dormant := dormantLog{
		leader: log.leader, term: log.term, commitIndex: log.report.CommitIndex, committedBytes: log.report.CommittedBytes,
		storedBytes: log.report.StoredBytes,
	}
	if log.hasDisturbance() {
		dormant.disturbances = new(log.disturbances)
	}
	c.dormantLogs[log.ID] = dormant
	c.getNode(log.leader).dormantLeaderCount++
	delete(c.awakeLogs, log.ID)
}

func (c *Controller) canBeDormant(log *logHistory) bool {
	report := log.report
	// The catalog's replica count follows the number of nodes.
	if report == nil || !log.load.isIdle() || log.ID == ids.CatalogLog || c.isLeaderInOtherZone(log) {
		return false
	}
	hasProblem := len(log.damagedNodes) > 0 || len(log.claims) > 1 ||
		len(log.rollbackNodes)+len(log.pauses)+len(report.PausedReplicas)+len(report.Learners) > 0 ||
		len(report.UnusableReplicas)+len(report.ReplicasWithoutHistory) > 0
	isSettled := !log.Moving && len(log.Voters) == log.ReplicaCount && log.ReplicaOn(log.leader) != 0 &&
		hasSameMembers(report.SettledVoters, log.Voters) && hasSameMembers(report.CurrentVoters, log.Voters)
	isUnavailable := func(voter ids.ReplicaID) bool { return !c.getNode(voter.Node()).mayHaveDormantLogs() }
	return !hasProblem && isSettled && !slices.ContainsFunc(log.Voters, isUnavailable)
}
