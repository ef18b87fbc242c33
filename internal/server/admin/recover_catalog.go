package admin

import (
	"context"
	"fmt"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
)

// recoverCatalog is RecoverLog for the catalog, of which every node has a copy that may be the newest.
func (s *Service) recoverCatalog(
	ctx context.Context, request *weirv1.RecoverLogRequest,
) (*weirv1.RecoverLogResponse, error) {
	unreachableNames, err := s.cluster.AdoptNewestCatalog(ctx)
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	response, err := s.recoverCatalogFromCopy(ctx, request)
	if response == nil && err == nil {
		response, err = s.recoverFromReplica(ctx, request, maxReplanCount)
	}
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	names := slices.Concat(unreachableNames, response.UnreachableNodes)
	response.UnreachableNodes = slices.Compact(slices.Sorted(slices.Values(names)))
	return response, nil
}

// recoverCatalogFromCopy recovers a catalog of which no replica runs on a reachable node. It returns nil and no error
// if one does, or may after AcceptRestore.
func (s *Service) recoverCatalogFromCopy(
	ctx context.Context, request *weirv1.RecoverLogRequest,
) (*weirv1.RecoverLogResponse, error) {
	if s.cluster.IsWaitingAfterRestore() {
		return nil, nil
	}
	state, log, err := s.readCatalogEntry(ctx, request.Log)
	if err != nil {
		return nil, err
	}
	isRunning := func(status *weirv1.ReplicaStatus) bool { return status.State != stateUnreachable }
	if s.surveyLogs(ctx, state, []*catalog.Log{log}).viewLog(log).countReplicas(isRunning) > 0 {
		return nil, nil
	}
	if err := s.checkCatalogHost(ctx, state, request.FromNode); err != nil {
		return nil, err
	}
	response := &weirv1.RecoverLogResponse{Node: s.cluster.Name(), NextOffset: state.Version, Recovered: request.Confirm}
	if !request.Confirm {
		return response, nil
	}
	if err := s.cluster.RecoverCatalogFromCopy(); err != nil {
		return nil, err
	}
	state = s.cluster.Catalog()
	var isSuspect bool
	err = s.waitForView(ctx, state, state.Log(ids.CatalogLog), func(view *logView) bool {
		isSuspect = view.findWait().cause == causePossibleLoss
		return isSuspect || view.leader != nil
	})
	if err != nil {
		return nil, fmt.Errorf("the new replica on %s does not lead the catalog yet: %w", response.Node, err)
	}
	// In a restored directory even a new replica is suspect.
	if isSuspect {
		_, err = s.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: request.Log, Confirm: true})
	}
	return response, err
}

// checkCatalogHost fails unless this node may create the catalog's new replica. A node that is starting may still
// open its own.
func (s *Service) checkCatalogHost(ctx context.Context, state *catalog.State, fromNode string) error {
	if fromNode != "" && fromNode != s.cluster.Name() {
		return fmt.Errorf("%w: no replica of the catalog runs on node %q; omit --from",
			catalog.ErrInvalidArgument, fromNode)
	}
	self := s.cluster.NodeID()
	if self != 0 && !s.cluster.Ready() && !s.cluster.HasLostCatalog() {
		return fmt.Errorf("%w: node %s has not started its replicas", catalog.ErrPrecondition, s.cluster.Name())
	}
	others := slices.DeleteFunc(state.Log(ids.CatalogLog).VoterNodes(), func(id ids.NodeID) bool { return id == self })
	for id, isReachable := range s.cluster.ProbeNodes(ctx, others, reportTimeout) {
		if isReachable {
			return fmt.Errorf("%w: node %s has not started its replica of the catalog; run the command at its address",
				catalog.ErrPrecondition, state.NodeName(id))
		}
	}
	return nil
}
