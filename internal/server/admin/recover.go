package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/forcedrecovery"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// recoveryTimeout is how long RecoverLog waits for a node to read its records, and for the survivor to lead.
const recoveryTimeout = 10 * time.Second

// A recovery is planned again after replanDelay, up to maxReplanCount times, if a successor of a lost node has started.
const (
	replanDelay    = 250 * time.Millisecond
	maxReplanCount = 4
)

// RecoverLog finds the longest history of a log that cannot continue without loss and, if the request confirms it,
// makes the replica with that history the only voter.
func (s *Service) RecoverLog(
	ctx context.Context, request *weirv1.RecoverLogRequest,
) (*weirv1.RecoverLogResponse, error) {
	if request.Log == catalog.CatalogLogName && s.cluster.Catalog().ClusterID != "" {
		return s.recoverCatalog(ctx, request)
	}
	return s.recoverFromReplica(ctx, request, maxReplanCount)
}

func (s *Service) recoverFromReplica(
	ctx context.Context, request *weirv1.RecoverLogRequest, remainingPlanCount int,
) (*weirv1.RecoverLogResponse, error) {
	state, log, err := s.readCatalogEntry(ctx, request.Log)
	if err != nil {
		return nil, err
	}
	if log.ID == ids.CatalogLog && s.cluster.IsWaitingAfterRestore() {
		return s.recoverRestoredDirectory(ctx, state, request.Confirm)
	}
	plan, err := s.planRecovery(ctx, state, log, request)
	if err == nil && request.Confirm {
		err = s.executeRecovery(ctx, plan)
		// Erased nodes join again as soon as the catalog is recovered. A new plan considers what they have inherited.
		if err != nil && plan.hasNewSuccessor && remainingPlanCount > 0 && timer.Wait(ctx, replanDelay) {
			return s.recoverFromReplica(ctx, request, remainingPlanCount-1)
		}
	} else if err == nil {
		err = s.recordDryRun(ctx, state, plan)
	}
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	response := &weirv1.RecoverLogResponse{
		Node: state.NodeName(plan.Survivor.Node()), NextOffset: plan.Offset, UnreachableNodes: plan.unreachableNames,
		UnverifiedRecords: plan.countUnverifiedRecords(state),
		// The keys of a lost prefix end together with all earlier ones.
		LosesIdempotencyKeys: plan.lacksKeys || (plan.LostPrefixEnd > 0 && plan.Offset > 0),
	}
	if !request.Confirm {
		if plan.damagedOffset != nil && *plan.damagedOffset < plan.Offset {
			response.NextOffset, response.UnverifiedNextOffset = *plan.damagedOffset, &plan.Offset
		}
		return response, nil
	}
	recovered := log.KeepOnly(plan.Survivor)
	// The leader of a closed log completes its deletion at once.
	err = s.waitForView(ctx, state, &recovered, func(view *logView) bool { return view.leader != nil || s.cluster.Catalog().IsLogDeleted(log.ID) })
	if err != nil {
		err = fmt.Errorf("the replica on %s does not lead log %q yet: %w", response.Node, log.Name, err)
		return nil, cluster.ConvertError(err)
	}
	response.Recovered = true
	return response, nil
}

// recordDryRun completes plan.Offset, and leaves it on the nodes of plan.offsets for recoveryPlan.checkDryRun.
func (s *Service) recordDryRun(ctx context.Context, state *catalog.State, plan *recoveryPlan) error {
	// The confirmation accepts any damage of a chosen survivor. The end of a store without entries may come from frames
	// after damage, which only a repair proves to be records of the log.
	if stored := plan.offsets[plan.Survivor.Node()]; plan.isChosen || stored.GetNextOffset() > stored.GetReplicaNextOffset() {
		// Without another source, the verification changes nothing.
		if err := s.verifySurvivor(ctx, plan, []ids.NodeID{plan.Survivor.Node()}, true); err != nil {
			return err
		}
	}
	nodes := slices.Collect(maps.Keys(plan.offsets))
	dryRun := forcedrecovery.DryRun{NodeNames: listUniqueNodeNames(state, nodes), Offset: plan.Offset, IsChosen: plan.isChosen}
	_, err := s.cluster.Recovery.FindStoredOffsets(ctx, plan.view.log.ID, nodes, dryRun, recoveryTimeout)
	return err
}

// verifySurvivor verifies the survivor of plan, and repairs it from sources. It lowers plan.Offset to any damage that the
// operator accepts, so that the other replicas archive their copies of those records.
func (s *Service) verifySurvivor(ctx context.Context, plan *recoveryPlan, sources []ids.NodeID, acceptsDamage bool) error {
	log := plan.view.log.ID
	damage, err := s.cluster.Recovery.RepairSurvivor(ctx, log, plan.Survivor.Node(), sources, acceptsDamage, plan.prefixEndOffset)
	if log == ids.CatalogLog {
		return nil // The catalog needs no records.
	}
	if err != nil {
		return err
	}
	plan.damagedOffset, plan.lacksKeys = damage.DamagedOffset, damage.LacksKeys
	if plan.damagedOffset != nil && plan.isChosen {
		plan.Offset = min(plan.Offset, *plan.damagedOffset)
	}
	return nil
}

// executeRecovery verifies and repairs the survivor of plan, and makes it the only voter.
func (s *Service) executeRecovery(ctx context.Context, plan *recoveryPlan) error {
	log := plan.view.log.ID
	// The recovery archives the other replicas, after which they can repair nothing.
	if err := s.verifySurvivor(ctx, plan, plan.reachableNodes, plan.isChosen); err != nil {
		return err
	}
	if err := plan.checkDryRun(); err != nil {
		return err
	}
	return s.cluster.Recovery.ForceSoleVoter(ctx, log, plan.Recovery, plan.view.findLastEntry(plan.Survivor),
		func(state *catalog.State) error {
			return cmp.Or(security.CheckRevocation(ctx, state), s.recheckPlan(ctx, state, plan))
		})
}

// waitForView surveys log until isExpected returns true, for at most recoveryTimeout.
func (s *Service) waitForView(
	ctx context.Context, state *catalog.State, log *catalog.Log, isExpected func(*logView) bool,
) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for !isExpected(s.surveyLogs(ctx, state, []*catalog.Log{log}).viewLog(log)) {
		if !timer.Wait(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// addRefusedKafkaConsumers leaves the cluster healthy, because the logs may have no such consumer.
func (b *statusBuilder) addRefusedKafkaConsumers() {
	if !slices.ContainsFunc(b.state.Nodes(), func(member *catalog.Node) bool { return member.KafkaAddress != "" }) {
		return
	}
	var logs logList
	for _, log := range b.state.Logs() {
		if log.RequiresLeaderEpoch() && !catalog.IsInternalLog(log.Name) {
			logs.addLogs(log, 1)
		}
	}
	b.addLogProblem(severityInfo, "kafka-consumers", logs,
		"refuse Kafka consumers without leader epochs, such as KafkaJS, after a forced recovery; "+
			"stop them, then run 'weir log update NAME --kafka-consumers-stopped'")
}
