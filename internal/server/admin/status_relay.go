package admin

// This file obtains the status of a node that only other nodes can reach. Its logs would otherwise seem unavailable.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// statusRelayHeader makes GetNodeStatus report another node. Its value has statusRelayFormat: that node's ID, and
	// the number of nodes that have passed the call on.
	statusRelayHeader = "weir-status-relay"
	statusRelayFormat = "%d %d"
)

// addRelayedStatuses asks again for each node that did not answer, through a peer that does not suspect it. The node
// keeps its entry in errs. Only reports may use the result, because this node still cannot call such a node. It
// reports whether any has answered.
func (s *Service) addRelayedStatuses(ctx context.Context, surveyed *survey) bool {
	relays := map[ids.NodeID]ids.NodeID{}
	for target := range surveyed.errs {
		for peer := range surveyed.state.ListPeers(target) {
			status := surveyed.nodes[peer]
			if status != nil && peer != s.cluster.NodeID() &&
				!slices.Contains(status.SuspectedNodes, surveyed.state.NodeName(target)) {
				relays[target] = max(relays[target], peer)
			}
		}
	}
	responses, _ := rpc.CallNodes(ctx, slices.Collect(maps.Keys(relays)), reportTimeout,
		func(ctx context.Context, target ids.NodeID) (*weirv1.GetNodeStatusResponse, error) {
			return s.queryStatus(withStatusRelay(ctx, target, 0), surveyed, relays[target], target, false)
		})
	surveyed.addResponses(responses)
	return len(responses) > 0
}

// confirmFollowers counts the followers that no node can call, but that their leader replicates to, in those of logs
// that would otherwise seem unavailable. It asks the leaders again, because their first answers may precede the
// followers' failure. Only reports and refusals may use the result.
func (s *Service) confirmFollowers(ctx context.Context, surveyed *survey, logs []*catalog.Log) {
	var views []*logView
	logsByNode := map[ids.NodeID][]uint64{}
	for _, log := range logs {
		view := surveyed.viewLog(log)
		if len(view.selectUnreachable(view.leader.GetWritableFollowerIds())) == 0 || surveyed.canWriteLog(view) {
			continue
		}
		views = append(views, view)
		// The other replicas' nodes may have to relay the call to the leader.
		for hosted := range view.log.Replicas() {
			if surveyed.nodes[hosted.Node()] != nil {
				logsByNode[hosted.Node()] = append(logsByNode[hosted.Node()], uint64(log.ID))
			}
		}
	}
	if len(views) == 0 || !timer.Wait(ctx, pollInterval) {
		return
	}
	later := s.surveyNodes(ctx, surveyed.state, logsByNode)
	s.addRelayedStatuses(ctx, later)
	for _, view := range views {
		if leader := later.viewLog(view.log).leader; leader.GetStallCause() == "" {
			surveyed.confirmedFollowers[view.log.ID] = view.selectUnreachable(leader.GetWritableFollowerIds())
		}
	}
}

// selectUnreachable returns those of replicaIDs that have not answered.
func (v *logView) selectUnreachable(replicaIDs []uint64) (selected []uint64) {
	for _, status := range v.replicas {
		if status.State == stateUnreachable && slices.Contains(replicaIDs, status.ReplicaId) {
			selected = append(selected, status.ReplicaId)
		}
	}
	return selected
}

func withStatusRelay(ctx context.Context, target ids.NodeID, hopCount uint) context.Context {
	return metadata.AppendToOutgoingContext(ctx, statusRelayHeader, fmt.Sprintf(statusRelayFormat, target, hopCount))
}

// GetNodeStatus reports this node and its replicas, or passes the call on if statusRelayHeader names another node.
func (s *Service) GetNodeStatus(
	ctx context.Context, request *weirv1.GetNodeStatusRequest,
) (*weirv1.GetNodeStatusResponse, error) {
	target, hopCount := s.cluster.NodeID(), uint(0)
	for _, value := range metadata.ValueFromIncomingContext(ctx, statusRelayHeader) {
		if _, err := fmt.Sscanf(value, statusRelayFormat, &target, &hopCount); err != nil {
			return nil, cluster.ConvertError(fmt.Errorf("%w: %s is %q", catalog.ErrInvalidArgument, statusRelayHeader, value))
		}
	}
	if target == s.cluster.NodeID() {
		return s.reportNodeStatus(request)
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// The target may refuse new connections.
	return s.callGetNodeStatus(ctx, target, request, func(ctx context.Context) (*weirv1.GetNodeStatusResponse, error) {
		hop := s.cluster.FindTunnelHop(target)
		if hop == 0 || hop == target || hopCount >= cluster.MaxTunnelHops {
			return nil, errNoFallback
		}
		return s.callGetNodeStatus(withStatusRelay(ctx, target, hopCount+1), hop, request)
	})
}
