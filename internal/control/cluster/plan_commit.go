package cluster

// This file commits the controller's plans, and reports when that fails.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// minFailureDuration is how long the controller's commits must fail to be a problem. One conflict is none.
	minFailureDuration = 3 * time.Second
	failureLogInterval = 10 * time.Second
	// partPause separates the commits of one plan.
	partPause = 20 * time.Millisecond
)

var errPlanConflict = errors.New("other changes of the catalog conflict with every planned one")

// controllerFailure describes consecutive rounds that have committed nothing of their plans.
type controllerFailure struct {
	startTime time.Time
	lastErr   error
}

// DescribeControllerFailure returns why the controller on this node has been unable to commit, or "".
func (c *Cluster) DescribeControllerFailure() string {
	s := c.session.Load()
	if s == nil {
		return ""
	}
	failure := s.controllerFailure.Load()
	if failure == nil || time.Since(failure.startTime) < minFailureDuration {
		return ""
	}
	return fmt.Sprintf("for %v: %v", time.Since(failure.startTime).Round(time.Second), failure.lastErr)
}

// commitPlan commits what is still valid of planned, which is for base. The next round plans the rest again.
func (s *session) commitPlan(ctx context.Context, active *activeController, base *catalog.State, planned catalog.Delta) {
	startTime := time.Now()
	var err error
	if !planned.IsEmpty() {
		err = s.commitPlanParts(ctx, base, planned)
	}
	if err == nil || ctx.Err() != nil {
		s.controllerFailure.Store(nil)
		return
	}
	s.metrics.commitFailureCount.Inc()
	if former := s.controllerFailure.Load(); former != nil {
		startTime = former.startTime
	}
	s.controllerFailure.Store(&controllerFailure{startTime: startTime, lastErr: err})
	if !errors.Is(err, errPlanConflict) || time.Since(startTime) >= minFailureDuration {
		active.logFailure.Do(func() {
			s.logger.Warn("the controller cannot update the catalog", "duration", time.Since(startTime), "error", err)
		})
	}
}

// commitPlanParts returns errPlanConflict if conflicts have dropped all of rest.
func (s *session) commitPlanParts(ctx context.Context, base *catalog.State, rest catalog.Delta) error {
	result := errPlanConflict
	progress := planProgress{position: base.Position(), foreignDeltas: []*catalog.Delta{}}
	for !rest.IsEmpty() {
		part := rest
		count := min(len(rest.PutLogs), catalog.MaxLogsPerDelta)
		part.PutLogs, rest = rest.PutLogs[:count], catalog.Delta{PutLogs: rest.PutLogs[count:]}
		committed, err := s.commitPlanPart(ctx, base, part, &progress)
		if err != nil {
			return err
		}
		s.metrics.conflictCount.Add(float64(countChanges(&part) - countChanges(&committed)))
		s.logPlan(base, &committed)
		if !committed.IsEmpty() {
			result = nil
		}
		// Every node applies each part, and this one also serves its logs.
		if !rest.IsEmpty() && !timer.Wait(ctx, partPause) {
			return ctx.Err()
		}
	}
	return result
}

// planProgress keeps each part of a plan from decoding the earlier ones, with which it has no log in common.
type planProgress struct {
	position catalog.Position
	// foreignDeltas has the other deltas from the plan's base to position, or is nil if they are unknown.
	foreignDeltas []*catalog.Delta
}

func (s *session) commitPlanPart(
	ctx context.Context, base *catalog.State, part catalog.Delta, progress *planProgress,
) (committed catalog.Delta, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalogsync.CatalogTimeout)
	defer cancel()
	former := *progress
	err = s.commitRebased(ctx, former.position, func(current *catalog.State, concurrent []*catalog.Delta) (*catalog.Delta, error) {
		*progress = planProgress{position: current.Position()}
		if concurrent != nil && former.foreignDeltas != nil {
			progress.foreignDeltas = append(slices.Clip(former.foreignDeltas), concurrent...)
		}
		committed = controller.Rebase(part, base, current, progress.foreignDeltas)
		if committed.IsEmpty() {
			return nil, nil
		}
		progress.position.Version++
		return &committed, nil
	})
	return committed, err
}

func countChanges(delta *catalog.Delta) int {
	return len(delta.PutLogs) + len(delta.DeleteNodes) + min(int(delta.ClusterVersion), 1)
}

func (s *session) logPlan(state *catalog.State, delta *catalog.Delta) {
	startedCount := 0
	for _, log := range delta.PutLogs {
		if log.Moving {
			startedCount++
		}
	}
	if len(delta.PutLogs) > 0 {
		s.logger.Info("moving replicas", "started_count", startedCount, "finished_count", len(delta.PutLogs)-startedCount)
	}
	if delta.ClusterVersion != 0 {
		s.logger.Info("raised the cluster version", "cluster_version", delta.ClusterVersion)
	}
	for _, id := range delta.DeleteNodes {
		s.logger.Info("removed a node from the catalog", "name", state.NodeName(id), "node_id", id)
	}
}
