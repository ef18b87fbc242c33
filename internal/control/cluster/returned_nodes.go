package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
)

// redialTimeout is short because each recovered log waits for it while a lost node's host is silent.
const redialTimeout = 100 * time.Millisecond

// DialNewConnection returns a connection to a node outside the pool, which the caller must close. A pooled connection
// can wait for a retransmission or a reconnection for seconds after the node has returned.
func (c *Cluster) DialNewConnection(id ids.NodeID) (*grpc.ClientConn, error) {
	member := c.lookUpNode(c.Catalog(), id)
	if member == nil {
		return nil, fmt.Errorf("%w: node ID %d", catalog.ErrNodeNotFound, id)
	}
	return c.connections.DialAddress(member.Address)
}

// HasReturnedNode reports whether one of nodes answers on a new connection. A call on a pooled connection fails
// without an attempt during its reconnection backoff, although the node may be back.
func (c *Cluster) HasReturnedNode(ctx context.Context, nodes []ids.NodeID) bool {
	state := c.Catalog()
	answers, _ := rpc.CallNodes(ctx, nodes, c.ExtendTimeout(redialTimeout), func(ctx context.Context, id ids.NodeID) (bool, error) {
		member := c.lookUpNode(state, id)
		if member == nil {
			return false, nil
		}
		connection, err := c.connections.DialAddress(member.Address)
		if err != nil {
			return false, err
		}
		defer connection.Close()
		response, err := clusterv1.NewClusterServiceClient(connection).Identify(ctx, &clusterv1.IdentifyRequest{})
		return response.GetClusterId() == state.ClusterID && ids.NodeID(response.GetNodeId()) == id, err
	})
	return slices.Contains(slices.Collect(maps.Values(answers)), true)
}
