package cluster

// This file commits the controller's plans, and reports when that fails.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
)

const (
	// minFailureDuration is how long the controller's commits must fail to be a problem. One conflict is none.
	minFailureDuration = 3 * time.Second
	failureLogInterval = 10 * time.Second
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
	for !rest.IsEmpty() {
		part := rest
		count := min(len(rest.PutLogs), catalog.MaxLogsPerDelta)
		part.PutLogs, rest = rest.PutLogs[:count], catalog.Delta{PutLogs: rest.PutLogs[count:]}
		committed, err := s.commitPlanPart(ctx, base, part)
		if err != nil {
			return err
		}
		s.metrics.conflictCount.Add(float64(countChanges(&part) - countChanges(&committed)))
		s.logPlan(base, &committed)
		if !committed.IsEmpty() {
			result = nil
		}
	}
	return result
}

func (s *session) commitPlanPart(
	ctx context.Context, base *catalog.State, part catalog.Delta,
) (committed catalog.Delta, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalogsync.CatalogTimeout)
	defer cancel()
	err = s.commitRebased(ctx, base.Position(), func(current *catalog.State, concurrent []*catalog.Delta) (*catalog.Delta, error) {
		committed = controller.Rebase(part, base, current, concurrent)
		if committed.IsEmpty() {
			return nil, nil
		}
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
