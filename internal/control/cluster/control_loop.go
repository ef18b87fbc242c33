package cluster

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/time/rate"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// A round reads the status of every leader, so at one per second it was a third of an idle node's CPU time.
	quietRoundInterval  = 5 * time.Second
	roundInterval       = time.Second
	movingRoundInterval = 100 * time.Millisecond
	// minRoundInterval limits the rounds that catalog changes start.
	minRoundInterval = 20 * time.Millisecond
	// firstReportInterval separates the batches of a new controller's first calls, whose answers have every log.
	firstReportInterval = 100 * time.Millisecond
)

// activeController is the controller of one leadership of the catalog.
type activeController struct {
	*controller.Controller
	timeSlicer
	returnProbe
	startTime time.Time
	historyID uint64
	// logFailure limits the messages about commits that fail.
	logFailure rate.Sometimes
}

// runController runs controller rounds whenever this node leads the catalog.
func (s *session) runController(ctx context.Context) error {
	var active *activeController
	for {
		changed := s.catalog.Changed.Next()
		interval := roundInterval
		state, err := s.confirmLeadership(ctx)
		switch {
		case err != nil:
			active = nil
			s.controllerFailure.Store(nil)
			if s.reconciled.Load() == nil || s.Catalog().Log(ids.CatalogLog).Moving {
				interval = movingRoundInterval
			}
		case active == nil || active.historyID != state.HistoryID():
			active = s.startController(ctx, state)
			continue // This node may no longer lead the catalog.
		default:
			interval = s.runRound(ctx, active, state)
		}
		if !s.waitForNextRound(ctx, state, changed, interval) {
			return nil
		}
	}
}

// waitForNextRound waits for interval, or until the catalog differs from state, of which changed is the signal. A new log
// needs nothing of the controller, so creations only limit the wait to roundInterval. It returns false once ctx ends.
func (s *session) waitForNextRound(ctx context.Context, state *catalog.State, changed <-chan struct{}, interval time.Duration) bool {
	startTime, eventCount := time.Now(), s.catalog.CountLocalEvents()
	for timer.Wait(ctx, minRoundInterval) {
		select {
		case <-changed:
		case <-time.After(interval - time.Since(startTime)):
			return true
		case <-ctx.Done():
			return false
		}
		changed = s.catalog.Changed.Next()
		newest := s.Catalog()
		if newest == state || s.catalog.CountLocalEvents() != eventCount || !newest.HasOnlyCreationsSince(state) {
			return true
		}
		state, interval = newest, min(interval, roundInterval)
		if time.Since(startTime) >= interval {
			return true
		}
	}
	return false
}

// startController collects the first reports of a large cluster gradually. A round of those would delay the logs of
// this node, just when they may have lost a replica.
func (s *session) startController(ctx context.Context, state *catalog.State) *activeController {
	active := &activeController{
		Controller: controller.New(cmp.Or(s.config.LendAfter, controller.DefaultLendAfter), s.config.RepairAfter),
		startTime:  time.Now(), historyID: state.HistoryID(),
		logFailure: rate.Sometimes{Interval: failureLogInterval},
	}
	active.Yield = func() { active.yield(ctx) }
	if len(state.NodeIDs()) <= relayFanout {
		return active
	}
	for id, report := range s.fetchReports(ctx, active, state, firstReportInterval) {
		s.runPlanning(active, func() { active.RecordFirstReport(time.Since(active.startTime), state, id, report) })
	}
	return active
}

// runRound returns the interval until the next round.
func (s *session) runRound(ctx context.Context, active *activeController, state *catalog.State) time.Duration {
	reports := controller.Reports{}
	for id, report := range s.fetchReports(ctx, active, state, rpc.BurstInterval) {
		// An older program has no peers, so it counts as unreachable.
		if ids.ClusterVersion(report.GetMaxClusterVersion()) >= state.ClusterVersion() {
			reports[id] = report
			s.metrics.reportBytes.Add(float64(report.SizeVT()))
		}
	}
	var plan controller.Plan
	s.runPlanning(active, func() { plan = active.PlanRound(time.Since(active.startTime), state, reports) })
	s.metrics.roundCount.Inc()
	s.commitPlan(ctx, active, state, plan.Delta)
	s.requestTransfers(ctx, active, state, plan.Transfers)
	switch {
	case plan.Moving:
		return movingRoundInterval
	case plan.Quiet:
		return min(quietRoundInterval, max(roundInterval, s.config.RepairAfter/10))
	}
	return roundInterval
}

func (s *session) runPlanning(active *activeController, compute func()) {
	s.metrics.planningSeconds.Add(active.runSliced(compute).Seconds())
}

// confirmLeadership returns the newest catalog if this node leads it with a majority.
func (s *session) confirmLeadership(ctx context.Context) (*catalog.State, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogsync.CatalogTimeout)
	defer cancel()
	err := s.readCatalogLog(ctx)
	return s.Catalog(), err
}

func newRecipient(state *catalog.State, id ids.NodeID) *clusterv1.Recipient {
	return &clusterv1.Recipient{ClusterId: state.ClusterID, NodeId: uint32(id), CatalogHistoryId: state.HistoryID()}
}

// fetchReports yields the report of each node that it calls, or nil. interval separates the batches of calls.
func (s *session) fetchReports(
	ctx context.Context, active *activeController, state *catalog.State, interval time.Duration,
) iter.Seq2[ids.NodeID, *clusterv1.ReconcileLeadersResponse] {
	unreachable := slices.DeleteFunc(state.NodeIDs(), func(id ids.NodeID) bool { return !active.IsUnreachable(id) })
	hasReturned := active.findReturnedNodes(ctx, s.Cluster, unreachable)
	calls := controllerCalls{}
	for _, id := range state.NodeIDs() {
		if active.IsUnreachable(id) && !hasReturned[id] {
			continue
		}
		calls[id] = &clusterv1.ControllerCall{Reconcile: &clusterv1.ReconcileLeadersRequest{
			Recipient: newRecipient(state, id), Version: state.Version, BaseReportId: active.GetBaseReportID(id),
		}}
	}
	return s.runBatches(ctx, divideCalls(state, calls, active.IsUnreachable), interval)
}

func (s *session) requestTransfers(
	ctx context.Context, active *activeController, state *catalog.State,
	transfersByLeader map[ids.NodeID][]*clusterv1.LeaderTransfer,
) {
	calls := controllerCalls{}
	for leader, transfers := range transfersByLeader {
		calls[leader] = &clusterv1.ControllerCall{
			Transfer: &clusterv1.TransferLeadersRequest{Recipient: newRecipient(state, leader), Transfers: transfers},
		}
	}
	for leader, response := range s.runBatches(ctx, divideCalls(state, calls, active.IsUnreachable), rpc.BurstInterval) {
		if response != nil {
			s.logger.Info("moving leaders", "from", state.NodeName(leader), "log_count", len(transfersByLeader[leader]))
		}
	}
}
