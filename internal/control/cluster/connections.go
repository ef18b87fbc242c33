package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/iolock"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxResponseBytes admits the catalog of a million logs.
	maxResponseBytes = 256 << 20
	// A fixed flow-control window turns off gRPC's bandwidth probing, which adds a ping to most forwarded calls.
	windowBytes = 4 << 20
	// A call to many nodes starts callsPerBurst calls every burstInterval. Starting all at once would stall the
	// caller's own logs, and time out calls to healthy nodes. A limit on concurrency would let dead nodes delay the
	// rest.
	callsPerBurst = 16
	burstInterval = 16 * time.Millisecond
	// idleTimeout closes the connections that a join or a call to every node has left behind.
	idleTimeout = 30 * time.Second
)

// connectionPool holds one gRPC connection per address. Unused connections go idle by themselves.
type connectionPool struct {
	options []grpc.DialOption

	mutex     iolock.Mutex
	byAddress map[string]*grpc.ClientConn // nil after close
}

func newConnectionPool(header clusterHeader, options []grpc.DialOption) *connectionPool {
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithPerRPCCredentials(header),
		grpc.WithNoProxy(),
		weirv1.WithKeepalive(),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(4 * windowBytes),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 300 * time.Millisecond,
			},
			MinConnectTimeout: 3 * time.Second,
		}),
	}
	return &connectionPool{options: append(defaults, options...), byAddress: map[string]*grpc.ClientConn{}}
}

func (p *connectionPool) get(address string) (*grpc.ClientConn, error) {
	p.mutex.RLock()
	connection := p.byAddress[address]
	p.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byAddress == nil {
		return nil, fmt.Errorf("%w: the node is stopping", ErrUnavailable)
	}
	if connection := p.byAddress[address]; connection != nil {
		return connection, nil
	}
	connection, err := p.dialAddress(address)
	if err == nil {
		p.byAddress[address] = connection
	}
	return connection, err
}

// dialAddress returns a connection outside the pool, which the caller must close.
func (p *connectionPool) dialAddress(address string) (*grpc.ClientConn, error) {
	connection, err := grpc.NewClient("passthrough:///"+address, p.options...)
	if err != nil {
		return nil, fmt.Errorf("connect to %q: %w", address, err)
	}
	return connection, nil
}

func (p *connectionPool) close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var errs []error
	for _, connection := range p.byAddress {
		errs = append(errs, connection.Close())
	}
	p.byAddress = nil
	return errors.Join(errs...)
}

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

// CallNodes runs call for each node concurrently, each with the given timeout, and returns the results of
// the calls that succeeded and the errors of the others.
func CallNodes[Result any](ctx context.Context, nodes []ids.NodeID, timeout time.Duration,
	call func(context.Context, ids.NodeID) (Result, error),
) (map[ids.NodeID]Result, map[ids.NodeID]error) {
	results := map[ids.NodeID]Result{}
	errs := map[ids.NodeID]error{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for index, id := range nodes {
		if index > 0 && index%callsPerBurst == 0 {
			timer.Wait(ctx, burstInterval)
		}
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			result, err := call(ctx, id)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				errs[id] = err
			} else {
				results[id] = result
			}
		})
	}
	group.Wait()
	return results, errs
}

// QueryNode makes a call that changes nothing, and repeats it once if the node seems unavailable. A pooled connection
// from before the node's power loss fails only at its next use.
func QueryNode[Request, Response any](ctx context.Context,
	call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	response, err := call(ctx, request)
	if status.Code(err) == codes.Unavailable {
		return call(ctx, request)
	}
	return response, err
}

// callClusterService is CallNodes for the ClusterService.
func callClusterService[Result any](ctx context.Context, c *Cluster, nodes []ids.NodeID, timeout time.Duration,
	call func(context.Context, catalogsync.NodeClient) (Result, error),
) (map[ids.NodeID]Result, map[ids.NodeID]error) {
	return CallNodes(ctx, nodes, timeout, func(ctx context.Context, id ids.NodeID) (result Result, err error) {
		client, err := c.dialNode(id)
		if err != nil {
			return result, err
		}
		return call(ctx, client)
	})
}

// WaitForNodes waits up to timeout until each of nodes has started and deleted its replicas as of position,
// and knows a leader for those of logs from firstLog on, if firstLog is not zero. It returns the nodes
// that did.
func (c *Cluster) WaitForNodes(
	ctx context.Context, nodes []ids.NodeID, position catalog.Position, firstLog ids.LogID, timeout time.Duration,
) map[ids.NodeID]bool {
	finished, _ := callClusterService(ctx, c, nodes, timeout, func(ctx context.Context, client catalogsync.NodeClient) (bool, error) {
		_, err := client.WaitForVersion(ctx, &clusterv1.WaitForVersionRequest{
			Recipient: client.NewRecipient(position.HistoryID), Version: position.Version, FirstLogId: uint64(firstLog),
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
	identities, _ := callClusterService(ctx, c, nodes, timeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.IdentifyResponse, error) {
			response, err := QueryNode(ctx, client.Identify, &clusterv1.IdentifyRequest{})
			if response.GetClusterId() != client.Recipient.ClusterId || response.GetNodeId() != client.Recipient.NodeId {
				return nil, err
			}
			return response, err
		})
	return identities
}
