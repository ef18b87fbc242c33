package controller

import (
	"maps"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// pauseExpiry is how long a replica must go without a pause for its pauses to be forgotten.
	pauseExpiry = 2 * time.Minute
	// repeatedPauseCount is the number of pauses from which a replica counts as one that keeps pausing.
	repeatedPauseCount = 3
)

type logHistory struct {
	*catalog.Log
	// report is nil if no leader reported the log in this round. reporter sent it.
	report           *clusterv1.LeaderReport
	reporter, leader ids.NodeID
	// rollbackNodes reported their replica as suspect in this round.
	rollbackNodes []ids.NodeID
	// damagedNode reported in this round that its replica cannot start, or is zero.
	damagedNode ids.NodeID
	load        loadMeter

	leaderBackoff, replicaBackoff backoff
	// nextElectionAt is the earliest time for another election that is meant to clear a suspect replica.
	nextElectionAt time.Duration
	pauses         map[ids.ReplicaID]*pauseHistory
	// pauseCounts and term are those of the last report.
	pauseCounts map[uint64]uint32
	term        uint64
}

type pauseHistory struct {
	firstSeenAt, lastSeenAt time.Duration
	count                   int
}

// adoptLogs merges the catalog's logs with their histories. Both are in ID order.
func (r *round) adoptLogs() {
	previous := r.logs
	entries := r.state.AllLogs()
	r.logs = make([]*logHistory, len(entries))
	for index, entry := range entries {
		for ; len(previous) > 0 && previous[0].ID < entry.ID; previous = previous[1:] {
			delete(r.logsByID, previous[0].ID)
		}
		if len(previous) > 0 && previous[0].ID == entry.ID {
			r.logs[index] = previous[0]
			previous = previous[1:]
			r.logs[index].Log = entry
		} else {
			r.logs[index] = &logHistory{Log: entry}
			r.logsByID[entry.ID] = r.logs[index]
		}
		for replica := range entry.Replicas() {
			r.getNode(replica.Node()).hostsReplica = true
		}
	}
	for _, deleted := range previous {
		delete(r.logsByID, deleted.ID)
	}
}

func (r *round) recordLogs(reports Reports) {
	for _, log := range r.logs {
		log.report = nil
		log.rollbackNodes = nil
		log.damagedNode = 0
	}
	for node, report := range reports {
		for _, id := range report.GetSuspectLogIds() {
			if log := r.logsByID[ids.LogID(id)]; log != nil {
				log.rollbackNodes = append(log.rollbackNodes, node)
			}
		}
		for _, id := range report.GetDamagedLogIds() {
			if log := r.logsByID[ids.LogID(id)]; log != nil {
				log.damagedNode = node
			}
		}
		for _, logReport := range report.GetLogs() {
			// A deposed leader may not know it yet, so the highest term wins.
			if log := r.logsByID[ids.LogID(logReport.LogId)]; log != nil && (log.report == nil || logReport.Term > log.report.Term) {
				log.report = logReport
				log.reporter = node
			}
		}
	}
	for _, log := range r.logs {
		if log.report == nil {
			continue
		}
		if log.term != log.report.Term && raft.IsForcedTerm(log.report.Term) {
			log.load.hasSample = false // A recovery can skip indexes.
		}
		log.load.recordSample(r.now, log.report)
		if log.leader != 0 && log.leader != log.reporter {
			log.leaderBackoff.extend(r.now + leaderChangeCooldown)
		}
		r.recordPauses(log)
		log.leader = log.reporter
		log.term = log.report.Term
		log.pauseCounts = log.report.PauseCounts
	}
}

func (l *logHistory) isCurrent(voter ids.ReplicaID) bool {
	return slices.Contains(l.report.CurrentVoters, uint64(voter))
}

// recordPauses includes the voters that are not caught up on a node that answers but is unhealthy.
// The leader cannot tell a follower whose disk hangs from a dead one, yet its node never counts as lost.
func (r *round) recordPauses(log *logHistory) {
	if log.term != log.report.Term {
		log.pauseCounts = nil
	}
	for _, voter := range log.Voters {
		node := r.getNode(voter.Node())
		newCount := int(log.report.PauseCounts[uint64(voter)]) - int(log.pauseCounts[uint64(voter)])
		isStalled := node.isReachable && !node.isHealthy && !log.Moving && !log.isCurrent(voter)
		if newCount <= 0 && !isStalled && !slices.Contains(log.report.PausedReplicas, uint64(voter)) {
			continue
		}
		if log.pauses == nil {
			log.pauses = map[ids.ReplicaID]*pauseHistory{}
		}
		pause := log.pauses[voter]
		if pause == nil {
			pause = &pauseHistory{firstSeenAt: r.now}
			log.pauses[voter] = pause
		}
		pause.lastSeenAt = r.now
		pause.count = pause.count + max(newCount, 0)
	}
	if len(log.pauses) > 0 {
		maps.DeleteFunc(log.pauses, func(_ ids.ReplicaID, pause *pauseHistory) bool { return r.now-pause.lastSeenAt > pauseExpiry })
	}
}

// mayPauseAgain accepts a voter that paused once, as after a restart, and has then replicated for minHoldDown.
func (r *round) mayPauseAgain(log *logHistory, voter ids.ReplicaID) bool {
	pause := log.pauses[voter]
	return pause != nil && (pause.count > 1 || r.now-pause.lastSeenAt < minHoldDown)
}

// keepsPausing reports whether a voter has been pausing for repairAfter. One long recovery on a healthy
// node does not count, because a replacement would have to transfer even more.
func (r *round) keepsPausing(log *logHistory, voter ids.ReplicaID) bool {
	pause := log.pauses[voter]
	if pause == nil || pause.lastSeenAt-pause.firstSeenAt < r.repairAfter {
		return false
	}
	node := r.getNode(voter.Node())
	return pause.count >= repeatedPauseCount || (node.isReachable && !node.isHealthy)
}
