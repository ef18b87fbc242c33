package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

const (
	joinTimeout     = 4 * time.Second
	joinLogInterval = 10 * time.Second
	// The delay between two join attempts is a tenth of the time waited so far, within these limits.
	minJoinDelay = 100 * time.Millisecond
	maxJoinDelay = time.Second
)

// loadMembership reads the identity and the catalog copy, or gives an empty directory its identity.
func (c *Cluster) loadMembership() error {
	self, err := c.directory.LoadIdentity()
	if errors.Is(err, datadir.ErrCorruptIdentity) {
		var rebuildErr error
		if self, rebuildErr = c.rebuildIdentity(); rebuildErr != nil {
			return errors.Join(err, fmt.Errorf("rebuild it from the catalog: %w", rebuildErr))
		}
		c.logger.Warn("rebuilt a corrupt identity file from the copy of the catalog")
		err = nil
	}
	if err != nil {
		return err
	}
	if self == nil {
		return c.setIdentity(datadir.Identity{FormatVersion: datadir.IdentityFormatVersion, Name: c.config.Name, DiskID: generateHexID(diskIDBytes)})
	}
	if self.Name != c.config.Name {
		return fmt.Errorf("data directory %q belongs to node %q, not %q", c.directory.Path(), self.Name, c.config.Name)
	}
	c.identity.Store(self)
	if self.ClusterID == "" {
		return nil
	}
	state, err := c.loadCatalog()
	switch {
	case errors.Is(err, catalog.ErrCorrupt) || errors.Is(err, fs.ErrNotExist):
		c.logger.Warn("the copy of the catalog is unusable; fetching it from the --join addresses", "error", err)
	case err != nil:
		return fmt.Errorf("load %s: %w", c.directory.JoinPath(datadir.CatalogFileName), err)
	case state.ClusterID != self.ClusterID:
		return fmt.Errorf("data directory %q has the identity of cluster %s and the catalog of cluster %s",
			c.directory.Path(), self.ClusterID, state.ClusterID)
	default:
		c.catalog.installState(state)
	}
	return nil
}

func (c *Cluster) setIdentity(self datadir.Identity) error {
	if err := c.directory.SaveIdentity(&self); err != nil {
		return fmt.Errorf("save identity: %w", err)
	}
	c.identity.Store(&self)
	return nil
}

// adoptMembership records that this node is id in state. The caller holds identityMutex.
func (c *Cluster) adoptMembership(state *catalog.State, id ids.NodeID) error {
	self := *c.identity.Load()
	if self.ClusterID != "" && self.ClusterID != state.ClusterID {
		return fmt.Errorf("joined cluster %s, but this node belongs to cluster %s", state.ClusterID, self.ClusterID)
	}
	if err := c.directory.SaveCatalog(state.Encode()); err != nil {
		return fmt.Errorf("save catalog: %w", err)
	}
	// Saving an unchanged identity would renew its stamp and so clear a suspicion.
	if self.NodeID != id {
		self.ClusterID, self.NodeID = state.ClusterID, id
		if err := c.setIdentity(self); err != nil {
			return err
		}
	}
	c.catalog.installState(state)
	return nil
}

// abandonIdentity gives up the node ID of a disk that has lost state. Its files stay until it is replaced.
func (c *Cluster) abandonIdentity() error {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	self := *c.identity.Load()
	formerDisks := map[ids.NodeID]string{self.NodeID: self.DiskID}
	maps.Copy(formerDisks, self.FormerDisks)
	self.NodeID, self.DiskID, self.FormerDisks = 0, generateHexID(diskIDBytes), formerDisks
	return c.setIdentity(self)
}

// Init founds a cluster with the given tokens on this node and returns its ID. It is refused if this
// node, or any that answers at a join address, already belongs to a cluster.
func (c *Cluster) Init(ctx context.Context, tokens ...catalog.Token) (string, error) {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	if clusterID := c.identity.Load().ClusterID; clusterID != "" {
		return "", fmt.Errorf("%w: node %s belongs to cluster %s", catalog.ErrAlreadyExists, c.config.Name, clusterID)
	}
	var group errgroup.Group
	for _, address := range c.config.Join {
		group.Go(func() error {
			if other := c.identifyNode(ctx, address); other.GetClusterId() != "" {
				return fmt.Errorf("%w: node %q at %s belongs to cluster %s, which this node will join",
					catalog.ErrAlreadyExists, other.Name, address, other.ClusterId)
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return "", err
	}
	state := catalog.NewState(generateHexID(clusterIDBytes), c.describeSelf(), tokens...)
	if err := c.adoptMembership(state, state.NodeByName(c.config.Name).ID); err != nil {
		return "", err
	}
	c.logger.Info("initialized the cluster", "cluster_id", state.ClusterID)
	c.initialized <- struct{}{}
	return state.ClusterID, nil
}

// identifyNode returns nil if no node answers at address.
func (c *Cluster) identifyNode(ctx context.Context, address string) *clusterv1.IdentifyResponse {
	connection, err := c.connections.get(address)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	response, _ := clusterv1.NewClusterServiceClient(connection).Identify(ctx, &clusterv1.IdentifyRequest{})
	return response
}

// waitForMembership returns once the node has an ID and a catalog, by Init or by joining.
func (c *Cluster) waitForMembership(ctx context.Context) error {
	logWaiting := rate.Sometimes{Interval: joinLogInterval}
	for startTime := time.Now(); c.NodeID() == 0 || c.Catalog().ClusterID == ""; {
		response, err := c.requestJoin(ctx)
		if err == nil {
			return c.completeJoin(response)
		}
		if status.Code(err) == codes.AlreadyExists {
			return fmt.Errorf("join refused: %s", status.Convert(err).Message())
		}
		logWaiting.Do(func() { c.logger.Info("waiting for 'weir cluster init' or for a cluster to join", "reason", err) })
		select {
		case <-c.initialized:
		case <-time.After(min(max(time.Since(startTime)/10, minJoinDelay), maxJoinDelay)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *Cluster) completeJoin(response *clusterv1.JoinResponse) error {
	state, err := catalog.DecodeState(response.State)
	if err != nil {
		return fmt.Errorf("join: %w", err)
	}
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	c.logger.Info("joined the cluster", "cluster_id", state.ClusterID, "node_id", response.NodeId)
	return c.adoptMembership(state, ids.NodeID(response.NodeId))
}

// requestJoin asks the join addresses and the catalog's replicas in turn to record this node.
func (c *Cluster) requestJoin(ctx context.Context) (*clusterv1.JoinResponse, error) {
	self := c.describeSelf()
	request := &clusterv1.JoinRequest{
		ClusterId: c.identity.Load().ClusterID, NodeId: uint32(self.ID), DiskId: self.DiskID, Name: self.Name, Zone: self.Zone,
		Address: self.Address, PeerAddress: self.PeerAddress, HttpAddress: self.HTTPAddress,
	}
	addresses := slices.Clone(c.config.Join)
	if state := c.Catalog(); state.ClusterID != "" {
		for _, id := range c.listLeaderCandidates() {
			if member := c.lookUpNode(state, id); member != nil && !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	lastErr := errors.New("no --join address is set")
	for _, address := range addresses {
		if request.NodeId == 0 && c.NodeID() != 0 {
			return nil, errors.New("this node was initialized meanwhile")
		}
		connection, err := c.connections.get(address)
		if err != nil {
			return nil, err
		}
		attemptCtx, cancel := context.WithTimeout(ctx, joinTimeout)
		response, err := clusterv1.NewClusterServiceClient(connection).Join(attemptCtx, request)
		cancel()
		if err == nil || status.Code(err) == codes.AlreadyExists {
			return response, err
		}
		lastErr = fmt.Errorf("%s: %s", address, status.Convert(err).Message())
	}
	return nil, lastErr
}

// repeatJoin records this member's attributes and adopts the catalog of the answer. It reaches the cluster
// through the join addresses even if every address in the local copy is outdated.
func (s *session) repeatJoin(ctx context.Context) error {
	response, err := s.requestJoin(ctx)
	if err != nil {
		return err
	}
	return s.catalog.applyChanges(0, &clusterv1.FetchCatalogResponse{State: response.State})
}

// announceAttributes repeats the join until the catalog has this node's present zone and addresses.
func (s *session) announceAttributes(ctx context.Context) error {
	self := s.describeSelf()
	logFailure := rate.Sometimes{Interval: joinLogInterval}
	for {
		if s.catalog.changed.waitUntil(ctx, func() bool {
			recorded := s.Catalog().Node(self.ID)
			return recorded != nil && !hasSameAttributes(recorded, &self)
		}) != nil {
			return nil
		}
		if err := s.repeatJoin(ctx); err != nil && ctx.Err() == nil {
			logFailure.Do(func() { s.logger.Warn("cannot record this node's new zone or addresses yet", "error", err) })
		}
		if !pace.Wait(ctx, 10*retryDelay) {
			return nil
		}
	}
}
