package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

const (
	joinTimeout     = 4 * time.Second
	joinLogInterval = 10 * time.Second
	// The delay between two join attempts is a tenth of the time waited so far, within these limits.
	minJoinDelay = 100 * time.Millisecond
	maxJoinDelay = time.Second
)

// Init founds a cluster with the given tokens on this node and returns its ID. It is refused if this
// node, or any that answers at a join address, already belongs to a cluster.
func (c *Cluster) Init(ctx context.Context, tokens ...catalog.Token) (string, error) {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	if clusterID := c.identity.Load().ClusterID; clusterID != "" {
		return "", fmt.Errorf("%w: node %s belongs to cluster %s", catalog.ErrAlreadyExists, c.config.Name, clusterID)
	}
	if err := c.checkNoClusterExists(ctx); err != nil {
		return "", err
	}
	state := catalog.NewState(generateHexID(clusterIDBytes), c.describeSelf(), tokens...)
	state.NextLogID = catalog.DeriveFirstLogID(state.ClusterID)
	if err := c.adoptMembership(state, state.NodeByName(c.config.Name).ID); err != nil {
		return "", err
	}
	c.logger.Info("initialized the cluster", "cluster_id", state.ClusterID)
	c.initialized <- struct{}{}
	return state.ClusterID, nil
}

// checkNoClusterExists fails if a node at a join address belongs to a cluster.
func (c *Cluster) checkNoClusterExists(ctx context.Context) error {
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
	return errors.Join(group.Wait(), ctx.Err())
}

// logJoinFailure mentions 'weir cluster init' only if Init would accept it.
func (c *Cluster) logJoinFailure(ctx context.Context, reason error) {
	if c.identity.Load().ClusterID == "" && c.checkNoClusterExists(ctx) == nil {
		c.logger.Info("waiting for 'weir cluster init' or for a cluster to join", "reason", reason)
		return
	}
	c.logger.Info("waiting for a majority of the catalog's voters to admit this node", "reason", reason)
}

// newNotMemberError explains why a node without an ID or a catalog cannot serve a request.
func (c *Cluster) newNotMemberError() error {
	if clusterID := c.identity.Load().ClusterID; clusterID != "" {
		return fmt.Errorf("%w: node %s is waiting to join cluster %s again", ErrUnavailable, c.Name(), clusterID)
	}
	return errNotMember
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
		logWaiting.Do(func() { c.logJoinFailure(ctx, err) })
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
		MaxClusterVersion: uint32(ids.MaxClusterVersion), MemoryLimitBytes: self.MemoryLimitBytes,
		KafkaAddress: self.KafkaAddress,
	}
	addresses := slices.Clone(c.config.Join)
	if state := c.Catalog(); state.ClusterID != "" {
		for _, id := range c.listLeaderCandidates() {
			if member := c.lookUpNode(state, id); member != nil && !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	lastErr := errors.New("--join names no other node")
	for _, address := range addresses {
		if request.NodeId == 0 && c.NodeID() != 0 {
			return nil, errors.New("this node was initialized meanwhile")
		}
		if address == self.Address && c.session.Load() == nil {
			continue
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
	return s.catalog.applyChanges(catalog.Position{}, &clusterv1.FetchCatalogResponse{State: response.State})
}

// announceAttributes repeats the join until the catalog has this node's present zone and addresses.
func (s *session) announceAttributes(ctx context.Context) error {
	self := s.describeSelf()
	logFailure := rate.Sometimes{Interval: joinLogInterval}
	for {
		if s.catalog.changed.waitUntil(ctx, func() bool {
			state := s.Catalog()
			recorded := state.Node(self.ID)
			return recorded != nil && !isCurrentEntry(state, recorded, &self)
		}) != nil {
			return nil
		}
		if err := s.repeatJoin(ctx); err != nil && ctx.Err() == nil {
			logFailure.Do(func() {
				s.logger.Warn("cannot record this node's new zone, addresses or memory limit yet", "error", err)
			})
		}
		if !pace.Wait(ctx, 10*retryDelay) {
			return nil
		}
	}
}
