package admin

import (
	"context"
	"fmt"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/ids"
)

// InitCluster founds a cluster on this node.
func (s *Service) InitCluster(ctx context.Context, _ *weirv1.InitClusterRequest) (*weirv1.InitClusterResponse, error) {
	response := &weirv1.InitClusterResponse{}
	var tokens []catalog.Token
	if s.RequireTokens {
		var token catalog.Token
		token, response.AdminToken = generateToken(firstTokenName, []catalog.Grant{{Right: catalog.RightAdmin}})
		tokens = append(tokens, token)
	}
	clusterID, err := s.cluster.Init(ctx, tokens...)
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	response.ClusterId = clusterID
	// The cluster exists whatever happens now, and the caller must get its token.
	_, _ = s.readCatalog(ctx)
	return response, nil
}

// ListNodes returns the nodes in name order.
func (s *Service) ListNodes(ctx context.Context, _ *weirv1.ListNodesRequest) (*weirv1.ListNodesResponse, error) {
	state, err := s.readConfirmedCatalog(ctx)
	if err != nil {
		return nil, err
	}
	response := &weirv1.ListNodesResponse{}
	for _, member := range slices.SortedFunc(slices.Values(state.Nodes()), catalog.CompareNodeNames) {
		if member.State != catalog.NodeReplaced {
			response.Nodes = append(response.Nodes, convertNode(state, member, state.CountReplicasOn(member.ID)))
		}
	}
	return response, nil
}

func convertNode(state *catalog.State, member *catalog.Node, replicaCount int) *weirv1.Node {
	catalogLog := state.Log(ids.CatalogLog)
	hosted := catalogLog.ReplicaOn(member.ID)
	return &weirv1.Node{
		Name: member.Name, Id: uint32(member.ID), Zone: member.Zone, State: string(member.State),
		Address: member.Address, PeerAddress: member.PeerAddress, HttpAddress: member.HTTPAddress,
		ReplicaCount: uint32(replicaCount), CatalogVoter: hosted != 0 && !catalogLog.Moving,
	}
}

// updateNode applies change to a copy of the named node and commits it.
func (s *Service) updateNode(ctx context.Context, name string, change func(*catalog.State, *catalog.Node) error) error {
	return s.updateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		member, err := state.FindNode(name)
		if err != nil {
			return catalog.Delta{}, err
		}
		changed := *member
		err = change(state, &changed)
		delta := catalog.Delta{PutNodes: []catalog.Node{changed}}
		delta.PutLogs = controller.GrowInternalLogs(state, state.Apply(&delta).CountStayingNodes())
		return delta, err
	})
}

// DrainNode makes the controller move a node's leaders away. Cancelling also ends a decommissioning.
func (s *Service) DrainNode(ctx context.Context, request *weirv1.DrainNodeRequest) (*weirv1.DrainNodeResponse, error) {
	return &weirv1.DrainNodeResponse{}, s.updateNode(ctx, request.Node, func(_ *catalog.State, member *catalog.Node) error {
		if request.Cancel {
			member.State = catalog.NodeActive
		} else if member.State == catalog.NodeActive {
			member.State = catalog.NodeDraining
		}
		return nil
	})
}

// DecommissionNode makes the controller move a node's replicas away and then remove it.
func (s *Service) DecommissionNode(
	ctx context.Context, request *weirv1.DecommissionNodeRequest,
) (*weirv1.DecommissionNodeResponse, error) {
	if err := s.requireNoArchives(ctx, request.Node); err != nil {
		return nil, cluster.ConvertError(err)
	}
	return &weirv1.DecommissionNodeResponse{}, s.updateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		member, err := state.FindNode(request.Node)
		if err != nil || member.State == catalog.NodeDecommissioning {
			return catalog.Delta{}, err
		}
		remainingCount := state.CountStayingNodes() - 1
		if err := checkDecommissioning(state, member.Name, remainingCount); err != nil {
			return catalog.Delta{}, err
		}
		changed := *member
		changed.State = catalog.NodeDecommissioning
		logs, removedCount := shrinkInternalLogs(state, remainingCount)
		delta := catalog.Delta{PutNodes: []catalog.Node{changed}, PutLogs: logs}
		return delta, state.CheckTotalCapacity(-removedCount, member.ID)
	})
}

// checkDecommissioning returns an ErrPrecondition if remainingCount nodes cannot replace the node called name.
func checkDecommissioning(state *catalog.State, name string, remainingCount int) error {
	if remainingCount == 0 {
		return fmt.Errorf("%w: %s is the last node", catalog.ErrPrecondition, name)
	}
	replacedIDs := state.FindReplacedIDs(name)
	for _, log := range state.Logs() {
		if !log.MayHaveQuorumWithout(replacedIDs) {
			return fmt.Errorf("%w: %s has joined again and may hold the only copy of log %q; "+
				"run 'weir log recover' or delete the log first", catalog.ErrPrecondition, name, log.Name)
		}
		if log.ReplicaCount > remainingCount && !catalog.IsInternalLog(log.Name) {
			return fmt.Errorf("%w: log %q has %d replicas, and only %d nodes would remain; add a node first",
				catalog.ErrPrecondition, log.Name, log.ReplicaCount, remainingCount)
		}
	}
	return nil
}
