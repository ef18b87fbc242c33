package cluster

import (
	"context"
	"time"

	"google.golang.org/grpc"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
)

func (c *Cluster) dialNode(id ids.NodeID) (catalogsync.NodeClient, error) {
	return c.newNodeClient(id, c.Connection)
}

// dialNodeOverAnyPath is dialNode with the connection of SelectConnection.
func (c *Cluster) dialNodeOverAnyPath(id ids.NodeID) (catalogsync.NodeClient, error) {
	return c.newNodeClient(id, c.SelectConnection)
}

func (c *Cluster) newNodeClient(
	id ids.NodeID, getConnection func(ids.NodeID) (*grpc.ClientConn, error),
) (catalogsync.NodeClient, error) {
	connection, err := getConnection(id)
	if err != nil {
		return catalogsync.NodeClient{}, err
	}
	recipient := &clusterv1.Recipient{ClusterId: c.member.Identity().ClusterID, NodeId: uint32(id)}
	return catalogsync.NodeClient{
		ClusterServiceClient: clusterv1.NewClusterServiceClient(connection), Recipient: recipient,
	}, nil
}

// WaitForNodes waits up to timeout until each of nodes has started and deleted its replicas as of position,
// and knows a leader for those of logs from firstLog on, if firstLog is not zero. It returns the nodes
// that did.
func (c *Cluster) WaitForNodes(
	ctx context.Context, nodes []ids.NodeID, position catalog.Position, firstLog ids.LogID, timeout time.Duration,
) map[ids.NodeID]bool {
	finished, _ := rpc.CallClusterService(ctx, c.dialNode, nodes, timeout, func(ctx context.Context, client catalogsync.NodeClient) (bool, error) {
		_, err := client.WaitForVersion(ctx, &clusterv1.WaitForVersionRequest{
			Recipient: client.NewRecipient(position.HistoryID), Version: position.Version, FirstLogId: uint64(firstLog),
			IsAmongFew: len(nodes) <= relayFanout,
		})
		return true, err
	})
	return finished
}

// ProbeNodes returns those of nodes that answer under their own identity within timeout.
func (c *Cluster) ProbeNodes(ctx context.Context, nodes []ids.NodeID, timeout time.Duration) map[ids.NodeID]bool {
	reachable := map[ids.NodeID]bool{}
	for id, identity := range c.identifyNodes(ctx, nodes, timeout) {
		reachable[id] = identity != nil
	}
	return reachable
}

// identifyNodes returns the answers of nodes that arrive within timeout. That of a node with another identity is nil.
func (c *Cluster) identifyNodes(
	ctx context.Context, nodes []ids.NodeID, timeout time.Duration,
) map[ids.NodeID]*clusterv1.IdentifyResponse {
	identities, _ := rpc.CallClusterService(ctx, c.dialNode, nodes, c.ExtendTimeout(timeout),
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.IdentifyResponse, error) {
			response, err := rpc.QueryNode(ctx, client.Identify, &clusterv1.IdentifyRequest{})
			if response.GetClusterId() != client.Recipient.ClusterId || response.GetNodeId() != client.Recipient.NodeId {
				return nil, err
			}
			return response, err
		})
	return identities
}
