package controller

import (
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// Reports holds the answer of each node that was reachable in a round.
type Reports map[ids.NodeID]*clusterv1.ReconcileLeadersResponse

// claim is one node's latest report of a log. It holds while epoch equals the node's reportEpoch.
type claim struct {
	node   *nodeHistory
	epoch  uint64
	report *clusterv1.LeaderReport
}

// GetBaseReportID returns the ID of the report from which node's next one may omit what has not changed.
func (c *Controller) GetBaseReportID(node ids.NodeID) uint64 { return c.getNode(node).reportID }

// IsUnreachable reports whether node failed to answer its last call.
func (c *Controller) IsUnreachable(node ids.NodeID) bool { return c.getNode(node).isUnreachable() }

// RecordFirstReport takes a node's report, or nil if it did not answer, before the first round. A first report is
// complete, so a round with all of them would hold the whole cluster's logs in memory at once.
func (c *Controller) RecordFirstReport(
	now time.Duration, state *catalog.State, id ids.NodeID, report *clusterv1.ReconcileLeadersResponse,
) {
	r := newRound(c, now)
	r.adoptState(state)
	node := c.getNode(id)
	node.unreachableSince = now
	node.isReachable = report != nil
	r.recordPeerContacts(report)
	r.recordReport(node, report)
	for _, logReport := range report.GetLogs() {
		if log := c.awakeLogs[ids.LogID(logReport.LogId)]; log != nil && log.Log != nil {
			r.examineLog(log)
			c.maybeMakeDormant(log)
		}
	}
}

func (r *round) recordReports(reports Reports) {
	for _, log := range r.awakeLogs {
		log.rollbackNodes = nil
		log.damagedNodes = nil
		log.hasUncheckedHolder = false
	}
	for _, node := range r.nodes {
		r.recordReport(node, reports[node.ID])
	}
}

// recordReport treats a nil report as a complete one without logs.
func (r *round) recordReport(node *nodeHistory, report *clusterv1.ReconcileLeadersResponse) {
	node.wasCalled = true
	isComplete := !report.GetIncremental()
	if !node.mayHaveDormantLogs() || (isComplete && node.dormantLeaderCount > 0) {
		r.wakeLogsOn(node.ID)
	}
	if isComplete {
		node.reportEpoch++
	}
	for _, id := range report.GetFormerLogIds() {
		r.wakeLog(ids.LogID(id)).removeClaim(node)
	}
	for _, logReport := range report.GetLogs() {
		r.wakeLog(ids.LogID(logReport.LogId)).setClaim(node, logReport)
		r.countStep()
	}
	for _, id := range report.GetSuspectLogIds() {
		log := r.wakeLog(ids.LogID(id))
		log.rollbackNodes = append(log.rollbackNodes, node.ID)
	}
	for _, id := range report.GetDamagedLogIds() {
		log := r.wakeLog(ids.LogID(id))
		log.damagedNodes = append(log.damagedNodes, node.ID)
	}
	for _, id := range report.GetUncheckedLogIds() {
		r.wakeLog(ids.LogID(id)).hasUncheckedHolder = true
	}
	node.reportID = report.GetReportId()
	node.reportedAt = r.now
}

func (l *logHistory) removeClaim(node *nodeHistory) {
	l.claims = slices.DeleteFunc(l.claims, func(c claim) bool { return c.node == node })
}

func (l *logHistory) setClaim(node *nodeHistory, report *clusterv1.LeaderReport) {
	l.removeClaim(node)
	l.claims = append(l.claims, claim{node: node, epoch: node.reportEpoch, report: report})
}

// selectClaim drops the expired claims. A deposed leader may not know it yet, so it returns the one with the highest
// term, or the zero value.
func (l *logHistory) selectClaim() (best claim) {
	l.claims = slices.DeleteFunc(l.claims, func(c claim) bool { return c.epoch != c.node.reportEpoch })
	for _, c := range l.claims {
		if best.report == nil || c.report.Term > best.report.Term {
			best = c
		}
	}
	return best
}
