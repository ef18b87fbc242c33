package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const transferTimeout = 5 * time.Second

// MoveReplica records a move, which the controller carries out.
func (s *Service) MoveReplica(
	ctx context.Context, request *weirv1.MoveReplicaRequest,
) (*weirv1.MoveReplicaResponse, error) {
	return &weirv1.MoveReplicaResponse{}, s.updateLog(ctx, request.Log, func(state *catalog.State, log *catalog.Log) error {
		source, err := state.FindNode(request.FromNode)
		if err != nil {
			return err
		}
		destination, err := state.FindNode(request.ToNode)
		if err != nil {
			return err
		}
		nodes := log.VoterNodes()
		switch {
		case !slices.Contains(nodes, source.ID):
			return fmt.Errorf("%w: log %q has no replica on %s", catalog.ErrPrecondition, log.Name, source.Name)
		case slices.Contains(nodes, destination.ID):
			return fmt.Errorf("%w: log %q already has a replica on %s",
				catalog.ErrPrecondition, log.Name, destination.Name)
		case destination.State != catalog.NodeActive:
			return fmt.Errorf("%w: node %s is %s", catalog.ErrPrecondition, destination.Name, destination.State)
		}
		nodes[slices.Index(nodes, source.ID)] = destination.ID
		*log = log.StartMove(nodes)
		return state.CheckCapacity(0, []ids.NodeID{destination.ID})
	})
}

// TransferLeader returns once the named node leads the log.
func (s *Service) TransferLeader(
	ctx context.Context, request *weirv1.TransferLeaderRequest,
) (*weirv1.TransferLeaderResponse, error) {
	local, log, err := s.resolveLog(ctx, request.Log)
	if err != nil {
		return nil, err
	}
	target, err := local.state.FindNode(request.ToNode)
	if err == nil && !slices.Contains(log.VoterNodes(), target.ID) {
		err = fmt.Errorf("%w: log %q has no replica on %s", catalog.ErrPrecondition, log.Name, target.Name)
	}
	if err != nil {
		return nil, local.convertAbsence(err)
	}
	for start := time.Now(); ; {
		view := s.surveyLogs(ctx, local.state, []*catalog.Log{log}).viewLog(log)
		leader := ids.ReplicaID(view.leader.GetReplicaId()).Node()
		// A leader that is cut off from its majority may have been replaced.
		if leader == target.ID && view.isAvailable() {
			return &weirv1.TransferLeaderResponse{}, nil
		}
		// A transfer holds back appends while it waits for its target, so a target that cannot take over is not tried.
		if slices.ContainsFunc(view.replicas, func(status *weirv1.ReplicaStatus) bool { return status.Node == target.Name && view.isFollowing(status) }) {
			_ = s.cluster.TransferLeader(ctx, log.ID, leader, target.ID) // The next survey shows the outcome.
		}
		if time.Since(start) > transferTimeout || !timer.Wait(ctx, pollInterval) {
			return nil, cluster.ConvertError(fmt.Errorf("%w: %s did not become the leader of log %q within %v (leader=%q, problem=%q)",
				catalog.ErrPrecondition, target.Name, log.Name, transferTimeout, view.leader.GetNode(), view.describeProblem()))
		}
	}
}
