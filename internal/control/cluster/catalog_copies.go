package cluster

// This file collects the other nodes' copies of the catalog, which needs no leader.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// AdoptNewestCatalog installs the newest copy on any reachable node. It fails if such a node does not send its copy.
// It returns the sorted names of the unreachable nodes.
func (c *Cluster) AdoptNewestCatalog(ctx context.Context) (unreachableNames []string, err error) {
	answered, err := c.fetchReachableCopies(ctx)
	for _, member := range c.Catalog().Nodes() {
		if !answered[member.ID] && member.State != catalog.NodeReplaced && member.Name != c.Name() {
			unreachableNames = append(unreachableNames, member.Name)
		}
	}
	slices.Sort(unreachableNames)
	return unreachableNames, err
}

// fetchReachableCopies adopts the newest catalog at the join addresses and at those of the nodes that it learns of. It
// returns the other nodes that answered, at whatever address.
func (c *Cluster) fetchReachableCopies(ctx context.Context) (answered map[ids.NodeID]bool, err error) {
	answered = map[ids.NodeID]bool{}
	isCalled := map[string]bool{c.config.Address: true}
	joinAddresses := slices.Collect(c.member.ResolveAddresses(ctx, c.config.Join))
	var mutex sync.Mutex
	for previousCount := 0; previousCount < len(isCalled); {
		previousCount = len(isCalled)
		addresses := slices.Clone(joinAddresses)
		state := c.Catalog()
		for _, id := range state.NodeIDs() {
			addresses = append(addresses, c.lookUpNode(state, id).Address)
		}
		var calls sync.WaitGroup
		for _, address := range addresses {
			if isCalled[address] {
				continue
			}
			isCalled[address] = true
			if len(isCalled)%rpc.CallsPerBurst == 0 {
				timer.Wait(ctx, rpc.BurstInterval)
			}
			calls.Go(func() {
				id, fetchErr := c.fetchCopy(ctx, address)
				mutex.Lock()
				defer mutex.Unlock()
				err = errors.Join(err, fetchErr)
				if id != 0 && id != c.NodeID() {
					answered[id] = true
				}
			})
		}
		calls.Wait()
	}
	return answered, errors.Join(err, ctx.Err())
}

// fetchCopy adopts the catalog of the node at address, which may be starting, and returns that node's ID. It returns
// 0 and no error if no node of this cluster is there.
func (c *Cluster) fetchCopy(ctx context.Context, address string) (ids.NodeID, error) {
	identity := c.member.IdentifyNode(ctx, address)
	if identity.GetClusterId() != c.member.Identity().ClusterID {
		return 0, nil
	}
	connection, err := c.connections.Connect(address)
	if err != nil {
		return 0, err
	}
	callCtx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	// The request is for all changes since version 0, because a node that does not lead fails if it has none.
	request := &clusterv1.FetchCatalogRequest{
		Recipient: &clusterv1.Recipient{ClusterId: identity.ClusterId}, MaxClusterVersion: uint32(ids.MaxClusterVersion),
		PageBytes: catalogsync.FirstPageBytes,
	}
	client := catalogsync.NodeClient{ClusterServiceClient: clusterv1.NewClusterServiceClient(connection), Recipient: request.Recipient}
	changes, err := client.FetchCatalog(callCtx, request)
	if status.Code(err) == codes.NotFound {
		return 0, nil
	}
	if newest := changes.GetNewestPosition(); newest != nil {
		err = c.Fetcher.FetchUntil(ctx, client, catalogsync.ParsePosition(newest))
	} else if err == nil {
		err = c.catalog.ApplyChanges(catalog.Position{}, changes)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: node %s did not send its copy of the catalog; repeat the command or stop that node: %s",
			catalog.ErrPrecondition, identity.Name, status.Convert(err).Message())
	}
	return ids.NodeID(identity.NodeId), nil
}

// fetchFromAddress adopts the newer catalog of the node at address, which the local copy may not have.
func (c *Cluster) fetchFromAddress(ctx context.Context, address string) error {
	connection, err := c.connections.Connect(address)
	if err != nil {
		return err
	}
	return c.FetchChanges(ctx, catalogsync.NodeClient{
		ClusterServiceClient: clusterv1.NewClusterServiceClient(connection),
		Recipient:            &clusterv1.Recipient{ClusterId: c.Catalog().ClusterID},
	}, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
}
