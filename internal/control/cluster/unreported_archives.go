package cluster

// This file asks nodes of v0.2.0 for their archives, which their reports to the controller omit.

import (
	"context"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/ids"
)

// addUnreportedArchives sets HasArchives in the reports of decommissioning nodes that omit it, unless their status has none.
func (c *Cluster) addUnreportedArchives(ctx context.Context, state *catalog.State, reports controller.Reports) {
	var nodes []ids.NodeID
	for id, report := range reports {
		if member := state.Node(id); controller.OmitsArchives(report) && member != nil && member.State == catalog.NodeDecommissioning {
			nodes = append(nodes, id)
		}
	}
	hasNoArchives, _ := CallNodes(ctx, nodes, catalogsync.AttemptTimeout, func(ctx context.Context, id ids.NodeID) (bool, error) {
		connection, err := c.Connection(id)
		if err != nil {
			return false, err
		}
		response, err := weirv1.NewAdminServiceClient(connection).GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{OmitReplicas: true})
		return len(response.GetStatus().GetArchives()) == 0, err
	})
	for _, id := range nodes {
		reports[id].HasArchives = !hasNoArchives[id]
	}
}
