package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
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
	// baselineInterval separates a new controller's first calls. See journal/scale.md.
	baselineInterval = 20 * time.Millisecond
	// The controller shares its node with logs, so after a round it pauses for this multiple of the planning time.
	planningPauseFactor = 4
)

// runController runs controller rounds whenever this node leads the catalog.
func (s *session) runController(ctx context.Context) error {
	start := time.Now()
	var active *controller.Controller
	var baselines map[ids.NodeID]*reportBaseline
	for {
		changed := s.catalog.Changed.Next()
		interval := roundInterval
		pause := minRoundInterval
		if state, err := s.confirmLeadership(ctx); err != nil {
			active = nil
			baselines = nil
			if s.reconciled.Load() == nil || s.Catalog().Log(ids.CatalogLog).Moving {
				interval = movingRoundInterval
			}
		} else {
			if active == nil {
				active = controller.New(s.config.RepairAfter)
				baselines = map[ids.NodeID]*reportBaseline{}
				if len(state.NodeIDs()) > callsPerBurst {
					s.collectBaselines(ctx, state, baselines)
					continue // This node may no longer lead the catalog.
				}
			}
			reports := s.collectReports(ctx, state, baselines)
			now := time.Since(start)
			plan := active.PlanRound(now, state, reports)
			planningTime := time.Since(start) - now
			s.metrics.roundCount.Inc()
			s.metrics.planningSeconds.Add(planningTime.Seconds())
			pause = max(pause, planningPauseFactor*planningTime)
			s.executePlan(ctx, state, &plan)
			if plan.Moving {
				interval = movingRoundInterval
			} else if plan.Quiet {
				interval = min(quietRoundInterval, max(roundInterval, s.config.RepairAfter/10))
			}
		}
		nextRound := time.After(interval)
		if !timer.Wait(ctx, pause) {
			return nil
		}
		select {
		case <-changed:
		case <-nextRound:
		case <-ctx.Done():
			return nil
		}
	}
}

// confirmLeadership returns the newest catalog if this node leads it with a majority.
func (s *session) confirmLeadership(ctx context.Context) (*catalog.State, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogsync.CatalogTimeout)
	defer cancel()
	err := s.readCatalogLog(ctx)
	return s.Catalog(), err
}

// collectBaselines contacts the nodes of a large cluster one by one. A first report costs a handshake and is complete,
// and a round of those would stall the logs of a new controller for seconds, just when they may have lost a replica.
func (s *session) collectBaselines(
	ctx context.Context, state *catalog.State, baselines map[ids.NodeID]*reportBaseline,
) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, id := range state.NodeIDs() {
		if !timer.Wait(ctx, baselineInterval) {
			return
		}
		baseline := &reportBaseline{}
		baselines[id] = baseline
		group.Go(func() {
			callClusterService(ctx, s.Cluster, []ids.NodeID{id}, catalogsync.AttemptTimeout,
				func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.ReconcileLeadersResponse, error) {
					// The call also steers configurations, and state may be many seconds old by now.
					return s.fetchReport(ctx, client, s.Catalog().Position(), baseline)
				})
		})
	}
}

func (s *session) fetchReport(
	ctx context.Context, client catalogsync.NodeClient, position catalog.Position, baseline *reportBaseline,
) (*clusterv1.ReconcileLeadersResponse, error) {
	response, err := client.ReconcileLeaders(ctx, &clusterv1.ReconcileLeadersRequest{
		Recipient: client.NewRecipient(position.HistoryID), Version: position.Version, BaseReportId: baseline.id,
	})
	if err == nil && response.CatalogHistoryId != position.HistoryID {
		return nil, cmp.Or(s.exchangeCatalogs(ctx, client, response.CatalogHistoryId), catalogsync.ErrOtherHistory)
	}
	if err == nil {
		s.metrics.reportBytes.Add(float64(response.SizeVT()))
		baseline.restoreUnchanged(response)
	}
	return response, err
}

// collectReports returns the complete report of each node that answers, and updates baselines.
func (s *session) collectReports(
	ctx context.Context, state *catalog.State, baselines map[ids.NodeID]*reportBaseline,
) controller.Reports {
	nodes := state.NodeIDs()
	maps.DeleteFunc(baselines, func(id ids.NodeID, _ *reportBaseline) bool { return state.Node(id) == nil })
	for _, id := range nodes {
		if baselines[id] == nil {
			baselines[id] = &reportBaseline{}
		}
	}
	reports, _ := callClusterService(ctx, s.Cluster, nodes, catalogsync.AttemptTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.ReconcileLeadersResponse, error) {
			return s.fetchReport(ctx, client, state.Position(), baselines[ids.NodeID(client.Recipient.NodeId)])
		})
	return reports
}

// executePlan does not retry: whatever fails is planned again in the next round.
func (s *session) executePlan(ctx context.Context, state *catalog.State, plan *controller.Plan) {
	for version, rest := state.Version, plan.Delta; !rest.IsEmpty(); version++ {
		delta := rest
		count := min(len(rest.PutLogs), catalog.MaxLogsPerDelta)
		delta.PutLogs, rest = rest.PutLogs[:count], catalog.Delta{PutLogs: rest.PutLogs[count:]}
		committed, err := s.ProposeDelta(ctx, catalog.Position{HistoryID: state.HistoryID(), Version: version}, delta)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("the controller cannot update the catalog", "error", err)
		}
		if !committed {
			break
		}
		s.logPlan(state, &delta)
	}
	callClusterService(ctx, s.Cluster, slices.Collect(maps.Keys(plan.Transfers)), catalogsync.AttemptTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.TransferLeadersResponse, error) {
			leader := ids.NodeID(client.Recipient.NodeId)
			s.logger.Info("moving leaders", "from", state.NodeName(leader), "log_count", len(plan.Transfers[leader]))
			return client.TransferLeaders(ctx, &clusterv1.TransferLeadersRequest{
				Recipient: client.Recipient, Transfers: plan.Transfers[leader],
			})
		})
}

func (s *session) logPlan(state *catalog.State, delta *catalog.Delta) {
	startedCount := 0
	for _, log := range delta.PutLogs {
		if log.Moving {
			startedCount++
		}
	}
	if len(delta.PutLogs) > 0 {
		s.logger.Info("moving replicas", "started_count", startedCount, "finished_count",
			len(delta.PutLogs)-startedCount)
	}
	if delta.ClusterVersion != 0 {
		s.logger.Info("raised the cluster version", "cluster_version", delta.ClusterVersion)
	}
	for _, id := range delta.DeleteNodes {
		s.logger.Info("removed a node from the catalog", "name", state.NodeName(id), "node_id", id)
	}
}
