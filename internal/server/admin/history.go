package admin

// This file reports a log's spare for appends and its copies of history, which are separate since a replica votes with a tail.

import (
	"fmt"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// hasSpare reports whether appends would go on after the loss of one more voter.
func (v *logView) hasSpare() bool { return v.log.ReplicaCount > 1 && v.canCommit() && !v.lacksSpare() }

// countHistoryCopies counts the replicas that have answered, and have every committed record without known damage. One that
// follows the leader may lag by the entries that are on their way.
func (v *logView) countHistoryCopies() uint32 {
	return uint32(v.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		isCurrent := (v.leader != nil && status.Leader == v.leader.Node) || max(status.LastIndex, status.CommitIndex) >= v.newest.GetCommitIndex()
		return status.State == string(replica.StateReplicating) && status.VoterCount > 0 && isCurrent && !status.LacksHistory && !status.HasDamage
	}))
}

func (v *logView) sumMissingHistoryBytes() (sizeBytes uint64) {
	for _, status := range v.replicas {
		sizeBytes += status.MissingHistoryBytes
	}
	return sizeBytes
}

// isHolder reports whether the replica is about to be removed, or is absent during a loan.
func (v *logView) isHolder(status *weirv1.ReplicaStatus) bool {
	return slices.Contains(v.log.Retiring, ids.ReplicaID(status.ReplicaId))
}

// lacksHistory reports whether a voter has only a tail of the log.
func (v *logView) lacksHistory() bool {
	return slices.ContainsFunc(v.replicas, func(status *weirv1.ReplicaStatus) bool {
		return status.LacksHistory && status.Role != string(replica.RoleLearner)
	})
}

// isLoanEnding reports whether the log has a loan, and every absent node answers again.
func (v *logView) isLoanEnding() bool {
	return v.log.HasLoan() && v.countReplicas(v.isRunning) == len(v.replicas)
}

// describeMissingHistory returns a detail of describeProblem for a replica with LacksHistory.
func describeMissingHistory(status *weirv1.ReplicaStatus) string {
	missing := "key files"
	if status.MissingHistoryBytes > 0 {
		missing = fmt.Sprintf("%d bytes of history", status.MissingHistoryBytes)
	}
	if status.IsOnLoan {
		return fmt.Sprintf("the replica on %s is on loan, and lacks %s", status.Node, missing)
	}
	return fmt.Sprintf("the replica on %s lacks %s", status.Node, missing)
}

// historyFindings collects the logs with a loan or missing history.
type historyFindings struct {
	lent, incomplete, withoutSpare logList
	// minCopyCount is nil until a log with more than one replica has been added.
	minCopyCount *uint32
	missingBytes uint64
}

func (f *historyFindings) addLog(view *logView) {
	f.missingBytes += view.sumMissingHistoryBytes() * uint64(view.logCount)
	if view.log.HasLoan() {
		f.lent.add(view)
	}
	if view.lacksHistory() {
		f.incomplete.add(view)
	}
	if view.log.ReplicaCount == 1 {
		return
	}
	if !view.hasSpare() {
		f.withoutSpare.add(view)
	}
	if count := view.countHistoryCopies(); f.minCopyCount == nil || count < *f.minCopyCount {
		f.minCopyCount = &count
	}
}

func (b *statusBuilder) addHistory() {
	f := &b.history
	b.response.NoSpareLogCount, b.response.MissingHistoryBytes = f.withoutSpare.count, f.missingBytes
	if f.minCopyCount != nil {
		b.response.MinHistoryCopies = *f.minCopyCount
	}
	b.addLogProblem(severityWarning, "missing-history", f.incomplete,
		"have a voter that lacks their history, so their old records have fewer copies than they should")
	b.addLogProblem(severityWarning, "on-loan", f.lent, "have a replica on loan, which votes while one of their nodes is absent")
}
