package cluster

// This file keeps the reports of idle leaders, so that a round of the controller reads the status of only the other replicas.

import (
	"slices"
	"sync"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
)

// maxIdleReportAge bounds the delay of what changes without an input of the replica, which is the size of its store.
const maxIdleReportAge = time.Minute

type idleReport struct {
	version shard.ReplicaVersion
	time    time.Time
	// report is nil until a status has been read after version. It is never modified.
	report *clusterv1.LeaderReport
}

// idleReports is goroutine-safe. The zero value is empty.
type idleReports struct {
	mutex sync.Mutex
	logs  map[ids.LogID]idleReport
}

// reportRound is one use of idleReports.
type reportRound struct {
	// reused are still current. The logs of changed need a status.
	reused  []*clusterv1.LeaderReport
	changed []ids.LogID
	next    map[ids.LogID]idleReport
}

// beginReportRound divides the logs that the node leads in state.
func (s *session) beginReportRound(state *catalog.State) *reportRound {
	s.idleReports.mutex.Lock()
	previous := s.idleReports.logs
	s.idleReports.mutex.Unlock()
	round, now := &reportRound{next: make(map[ids.LogID]idleReport, len(previous))}, time.Now()
	// The health of a follower's node is no input of the leader.
	isUnusable := func(id uint64) bool {
		report := s.node.GetHealth(ids.ReplicaID(id).Node())
		follower := replica.FollowerStatus{State: replica.StateReplicating, IsDiskFull: report.IsDiskFull, FsyncDelay: report.FsyncDelay}
		return !follower.CanAcknowledge(weirv1.DefaultAppendTimeout)
	}
	for _, id := range s.listLedLogs() {
		log := state.Log(id)
		if log == nil {
			continue
		}
		idle, version := previous[log.ID], s.node.GetReplicaVersion(log.ID)
		if idle.report != nil && idle.version == version && !log.Moving && now.Sub(idle.time) < maxIdleReportAge &&
			!slices.ContainsFunc(idle.report.CurrentVoters, isUnusable) {
			round.reused, round.next[log.ID] = append(round.reused, idle.report), idle
		} else {
			round.changed, round.next[log.ID] = append(round.changed, log.ID), idleReport{version: version, time: now}
		}
	}
	return round
}

// addReport keeps report, of a log that is not moving, if all its voters are current. Anything else may change with time.
func (r *reportRound) addReport(report *clusterv1.LeaderReport) {
	if len(report.CurrentVoters) == len(report.SettledVoters) && !report.TransferSlow &&
		len(report.UnusableReplicas)+len(report.ReplicasWithoutHistory)+len(report.EntryLags) == 0 {
		idle := r.next[ids.LogID(report.LogId)]
		idle.report = report
		r.next[ids.LogID(report.LogId)] = idle
	}
}

func (s *session) finishReportRound(round *reportRound) {
	s.idleReports.mutex.Lock()
	defer s.idleReports.mutex.Unlock()
	s.idleReports.logs = round.next
}
