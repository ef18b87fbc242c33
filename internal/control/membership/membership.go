package membership

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/migrate"
)

const (
	joinTimeout     = 4 * time.Second
	JoinLogInterval = 10 * time.Second
	// The delay between two join attempts is a tenth of the time waited so far, within these limits.
	minJoinDelay = 100 * time.Millisecond
	maxJoinDelay = time.Second
)

// Init founds a cluster with the given tokens on this node and returns its ID. It is refused if this
// node, or any that answers at a join address, already belongs to a cluster.
func (m *Member) Init(ctx context.Context, tokens ...catalog.Token) (string, error) {
	m.identityMutex.Lock()
	defer m.identityMutex.Unlock()
	if clusterID := m.identity.Load().ClusterID; clusterID != "" {
		return "", fmt.Errorf("%w: node %s belongs to cluster %s", catalog.ErrAlreadyExists, m.config.Name, clusterID)
	}
	if err := m.checkNoClusterExists(ctx); err != nil {
		return "", err
	}
	state := catalog.NewStateAtVersion(m.config.GetVersionLimit(), ids.GenerateHexID(ClusterIDBytes), m.config.DescribeSelf(), tokens...)
	state.NextLogID = catalog.DeriveFirstLogID(state.ClusterID)
	if err := m.adoptMembership(state, state.NodeByName(m.config.Name).ID); err != nil {
		return "", err
	}
	m.config.Logger.Info("initialized the cluster", "cluster_id", state.ClusterID)
	m.initialized <- struct{}{}
	return state.ClusterID, nil
}

// ResolveAddresses yields the addresses of all nodes that addresses name. It resolves each name when it is reached.
func (m *Member) ResolveAddresses(ctx context.Context, addresses []string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, address := range addresses {
			for _, resolved := range m.config.ResolveAddress(ctx, address) {
				if !yield(resolved) {
					return
				}
			}
		}
	}
}

// checkNoClusterExists fails if a node at a join address belongs to a cluster.
func (m *Member) checkNoClusterExists(ctx context.Context) error {
	var group errgroup.Group
	for address := range m.ResolveAddresses(ctx, m.config.Join) {
		group.Go(func() error {
			if other := m.IdentifyNode(ctx, address); other.GetClusterId() != "" {
				return fmt.Errorf("%w: node %q at %s belongs to cluster %s, which this node will join",
					catalog.ErrAlreadyExists, other.Name, address, other.ClusterId)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// logJoinFailure mentions 'weir cluster init' only if Init would accept it.
func (m *Member) logJoinFailure(ctx context.Context, reason error) {
	if m.identity.Load().ClusterID == "" && m.checkNoClusterExists(ctx) == nil {
		m.config.Logger.Info("waiting for 'weir cluster init' or for a cluster to join", "reason", reason)
		return
	}
	m.config.Logger.Info("waiting for a majority of the catalog's voters to admit this node", "reason", reason)
}

// NewNotMemberError explains why a node without an ID or a catalog cannot serve a request.
func (m *Member) NewNotMemberError() error {
	if clusterID := m.identity.Load().ClusterID; clusterID != "" {
		return fmt.Errorf("%w: node %s is waiting to join cluster %s again",
			catalogsync.ErrUnavailable, m.config.Name, clusterID)
	}
	return errNotMember
}

// IdentifyNode returns nil if no node answers at address.
func (m *Member) IdentifyNode(ctx context.Context, address string) *clusterv1.IdentifyResponse {
	connection, err := m.config.Connect(address)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogsync.AttemptTimeout)
	defer cancel()
	response, _ := clusterv1.NewClusterServiceClient(connection).Identify(ctx, &clusterv1.IdentifyRequest{})
	return response
}

// WaitForMembership returns once the node has an ID and a catalog, by Init or by joining.
func (m *Member) WaitForMembership(ctx context.Context) error {
	logWaiting := rate.Sometimes{Interval: JoinLogInterval}
	for startTime := time.Now(); !m.isMember(); {
		admission, err := m.RequestJoin(ctx)
		// The node's own cache may have another history, whose changes are to be carried over first.
		joined := catalogsync.NewCache()
		if err == nil {
			err = admission.CopyCatalog(ctx, &catalogsync.Fetcher{Cache: joined})
		}
		if errors.Is(err, catalog.ErrCorrupt) || errors.Is(err, catalog.ErrFormatVersion) {
			return fmt.Errorf("join: %w", err)
		}
		if err == nil {
			err = m.commitCarryOver(ctx, joined.State())
		}
		if err == nil {
			return m.completeJoin(joined.State(), ids.NodeID(admission.response.NodeId))
		}
		if errors.Is(err, migrate.ErrOlderRelease) || status.Code(err) == codes.AlreadyExists {
			return fmt.Errorf("join refused: %s", status.Convert(err).Message())
		}
		logWaiting.Do(func() { m.logJoinFailure(ctx, err) })
		select {
		case <-m.initialized:
		case <-time.After(min(max(time.Since(startTime)/10, minJoinDelay), maxJoinDelay)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// isMember waits for a running adoptMembership, which sets the identity before the catalog.
func (m *Member) isMember() bool {
	m.identityMutex.Lock()
	defer m.identityMutex.Unlock()
	return m.Identity().NodeID != 0 && m.config.Cache.State().ClusterID != ""
}

func (m *Member) completeJoin(state *catalog.State, id ids.NodeID) error {
	m.identityMutex.Lock()
	defer m.identityMutex.Unlock()
	m.config.Logger.Info("joined the cluster", "cluster_id", state.ClusterID, "node_id", id)
	return m.adoptMembership(state, id)
}

// Admission is the result of a join.
type Admission struct {
	// client is that of the member which has given response.
	client   clusterv1.ClusterServiceClient
	response *clusterv1.JoinResponse
}

// CopyCatalog brings the cache of fetcher to a version that has the join.
func (a *Admission) CopyCatalog(ctx context.Context, fetcher *catalogsync.Fetcher) error {
	if a.response.Position == nil {
		return fetcher.Cache.ApplyChanges(catalog.Position{}, &clusterv1.FetchCatalogResponse{State: a.response.State})
	}
	client := catalogsync.NodeClient{ClusterServiceClient: a.client, Recipient: &clusterv1.Recipient{ClusterId: a.response.ClusterId}}
	return fetcher.FetchUntil(ctx, client, catalogsync.ParsePosition(a.response.Position))
}

// RequestJoin asks the join addresses and the catalog's replicas in turn to record this node.
func (m *Member) RequestJoin(ctx context.Context) (*Admission, error) {
	self := m.config.DescribeSelf()
	request := &clusterv1.JoinRequest{
		ClusterId: m.identity.Load().ClusterID, NodeId: uint32(self.ID), DiskId: self.DiskID, Name: self.Name, Zone: self.Zone,
		Address: self.Address, PeerAddress: self.PeerAddress, HttpAddress: self.HTTPAddress,
		MaxClusterVersion: uint32(ids.MaxClusterVersion), MemoryLimitBytes: self.MemoryLimitBytes,
		KafkaAddress: self.KafkaAddress, FormerDiskIds: slices.Collect(maps.Values(m.Identity().FormerDisks)),
		AcceptsPages: true,
	}
	lastErr := errors.New("--join names no other node")
	for address := range m.ResolveAddresses(ctx, m.config.ListJoinAddresses()) {
		if request.NodeId == 0 && m.Identity().NodeID != 0 {
			return nil, errors.New("this node was initialized meanwhile")
		}
		if address == self.Address && !m.config.IsServing() {
			continue
		}
		connection, err := m.config.Connect(address)
		if err != nil {
			return nil, err
		}
		attemptCtx, cancel := context.WithTimeout(ctx, joinTimeout)
		client := clusterv1.NewClusterServiceClient(connection)
		response, err := m.sendJoin(attemptCtx, client, request)
		cancel()
		if err == nil || errors.Is(err, migrate.ErrOlderRelease) || status.Code(err) == codes.AlreadyExists {
			return &Admission{client: client, response: response}, err
		}
		lastErr = fmt.Errorf("%s: %s", address, status.Convert(err).Message())
	}
	return nil, lastErr
}

// sendJoin keeps a cluster of an older release from recording a node that could not run in it.
func (m *Member) sendJoin(
	ctx context.Context, client clusterv1.ClusterServiceClient, request *clusterv1.JoinRequest,
) (*clusterv1.JoinResponse, error) {
	if !m.config.IsServing() {
		target, err := client.Identify(ctx, &clusterv1.IdentifyRequest{})
		if err == nil {
			err = migrate.CheckJoinTarget(target)
		}
		if err != nil {
			return nil, err
		}
	}
	return client.Join(ctx, request)
}
