package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

// checkSoleVoters returns node.ErrStateLost if a suspect directory is a copy from before a log gained other voters.
// A sole voter wins a unanimous election by itself, and its old catalog lists no witness, so the node first waits
// for the catalog of another node.
func (s *session) checkSoleVoters(ctx context.Context) error {
	soleLogs := slices.DeleteFunc(slices.Clone(s.Catalog().LogsOn(s.identity.NodeID)), func(log *catalog.Log) bool {
		return len(log.Voters) > 1 || log.Moving
	})
	if len(soleLogs) == 0 || !s.directory.IsSuspect() {
		return nil
	}
	logWaiting := rate.Sometimes{Interval: joinLogInterval}
	for !s.fetchCatalogOfOthers(ctx) {
		logWaiting.Do(func() {
			s.logger.Warn("the data directory may be an old copy, and holds the only voter of a log; waiting for another node in --join. " +
				"If there is no other node, start without --join")
		})
		if !pace.Wait(ctx, 2*retryDelay) {
			return ctx.Err()
		}
	}
	for _, log := range soleLogs {
		// This node would have saved the change before it carried it out.
		if newest := s.Catalog().Log(log.ID); newest != nil && !newest.Moving && !slices.Equal(newest.Voters, log.Voters) {
			return fmt.Errorf("%w: the directory is from before log %q changed its replicas", node.ErrStateLost, log.Name)
		}
	}
	return nil
}

// fetchCatalogOfOthers adopts the newest catalog at the join addresses. It reports whether another member
// answered, or there is none to ask.
func (s *session) fetchCatalogOfOthers(ctx context.Context) bool {
	var hasMember, hasSilentAddress atomic.Bool
	var group errgroup.Group
	for _, address := range s.config.Join {
		group.Go(func() error {
			other := s.identifyNode(ctx, address)
			connection, err := s.connections.get(address)
			if other == nil || err != nil {
				hasSilentAddress.Store(true)
			} else if other.ClusterId == s.identity.ClusterID && other.DiskId != s.identity.DiskID {
				ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
				defer cancel()
				client := nodeClient{clusterv1.NewClusterServiceClient(connection), &clusterv1.Recipient{ClusterId: other.ClusterId}}
				// A node that has nothing newer answers with an error, or not at all.
				_ = s.fetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
				hasMember.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait()
	return hasMember.Load() || !hasSilentAddress.Load()
}
