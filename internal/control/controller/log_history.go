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
	claims []claim
	// report is that of the best claim, or nil if there is none. leader and term belong to the last one that was not nil.
	report *clusterv1.LeaderReport
	leader ids.NodeID
	term   uint64
	// rollbackNodes reported their replica as suspect in this round.
	rollbackNodes []ids.NodeID
	// damagedNodes reported in this round that their replica cannot start.
	damagedNodes []ids.NodeID
	// hasUncheckedHolder means that a retiring replica has reported in this round that it may have the only intact copy of some records.
	hasUncheckedHolder bool
	load               loadMeter
	// hasPlannedMove means that this controller has started the move in progress.
	hasPlannedMove bool

	disturbances
	// nextElectionAt is the earliest time for another election that is meant to clear a suspect replica.
	nextElectionAt time.Duration
	pauses         map[ids.ReplicaID]*pauseHistory
}

// disturbances is what a log's past changes and pauses leave behind, also while it is dormant.
type disturbances struct {
	leaderBackoff, replicaBackoff backoff
	// zoneBackoff delays a return to the leader zone. It grows only while such returns fail or are undone.
	zoneBackoff backoff
	// pauseCounts is that of the last report.
	pauseCounts map[uint64]uint32
}

func (d *disturbances) hasDisturbance() bool {
	return d.leaderBackoff != backoff{} || d.replicaBackoff != backoff{} || d.zoneBackoff != backoff{} || len(d.pauseCounts) > 0
}

type pauseHistory struct {
	firstSeenAt, lastSeenAt time.Duration
	count                   int
}

// examineLogs sets r.logs, and starts each node's leader load with that of its dormant logs.
func (r *round) examineLogs() {
	for _, id := range slices.Sorted(maps.Keys(r.awakeLogs)) {
		// A node can report a log that is newer than the round's catalog, and will not repeat that report.
		if log := r.awakeLogs[id]; log.Log != nil {
			r.examineLog(log)
			r.logs = append(r.logs, log)
		} else if r.state.IsLogDeleted(id) {
			delete(r.awakeLogs, id)
		}
	}
	for _, node := range r.nodes {
		node.leaderLoad = float64(node.dormantLeaderCount) * idleLoad
	}
}

func (r *round) examineLog(log *logHistory) {
	r.countStep()
	best := log.selectClaim()
	log.report = best.report
	if log.report == nil {
		return
	}
	if log.term != log.report.Term && raft.IsForcedTerm(log.report.Term) {
		log.load.hasSample = false // A recovery can skip indexes.
	}
	log.load.recordSample(r.now, log.report)
	if log.leader != 0 && log.leader != best.node.ID {
		log.leaderBackoff.extend(r.now + leaderChangeCooldown)
		log.zoneBackoff.extend(r.now + leaderChangeCooldown)
	}
	r.recordPauses(log)
	log.leader = best.node.ID
	log.term = log.report.Term
	log.pauseCounts = log.report.PauseCounts
}

func (l *logHistory) isCurrent(voter ids.ReplicaID) bool {
	return slices.Contains(l.report.CurrentVoters, uint64(voter))
}

// hasHistory reports whether the leader knows that replica has every record. It is true before replica is a member.
func (l *logHistory) hasHistory(replica ids.ReplicaID) bool {
	return !slices.Contains(l.report.ReplicasWithoutHistory, uint64(replica))
}

// isComplete reports whether voter is caught up and has the history.
func (l *logHistory) isComplete(voter ids.ReplicaID) bool {
	return l.isCurrent(voter) && l.hasHistory(voter)
}

// isReplaceable reports whether voter may be replaced for its pauses. During a move that holds only for a learner,
// without which the move cannot end.
func (l *logHistory) isReplaceable(voter ids.ReplicaID) bool {
	return !l.Moving || slices.Contains(l.report.Learners, uint64(voter))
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
		isStalled := node.isReachable && !node.isHealthy && log.isReplaceable(voter) && !log.isCurrent(voter)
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
