package cluster

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

// checkSoleVoters returns node.ErrStateLost if a suspect directory is a copy from before a log gained other voters.
// A sole voter wins a unanimous election by itself, and its old catalog lists no witness, so the node first waits
// for the catalog of other nodes.
func (s *session) checkSoleVoters(ctx context.Context) error {
	soleLogs := slices.DeleteFunc(slices.Clone(s.Catalog().LogsOn(s.identity.NodeID)), func(log *catalog.Log) bool {
		return len(log.Voters) > 1 || log.Moving
	})
	if len(soleLogs) == 0 {
		return nil
	}
	logWaiting := rate.Sometimes{Interval: joinLogInterval}
	for !s.fetchCatalogOfOthers(ctx) {
		logWaiting.Do(func() {
			s.logger.Warn("the data directory may be an old copy, and holds the only voter of a log; " +
				"waiting for the catalog's leader or for every node in --join. " +
				"Remove from --join the nodes that are gone for good")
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

// fetchCatalogOfOthers adopts the newest catalog at the join addresses. It reports whether all of them have answered,
// or else the catalog's leader. A node that answers can be as far behind as the copy.
func (s *session) fetchCatalogOfOthers(ctx context.Context) bool {
	var group errgroup.Group
	for _, address := range s.config.Join {
		group.Go(func() error { return s.fetchCatalogAt(ctx, address) })
	}
	if group.Wait() == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, 2*attemptTimeout)
	defer cancel()
	_, err := s.SyncCatalog(ctx)
	return err == nil
}

// fetchCatalogAt adopts the catalog of the node at address, if that is newer. It fails if no node answers.
func (s *session) fetchCatalogAt(ctx context.Context, address string) error {
	connection, err := s.connections.get(address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	recipient := &clusterv1.Recipient{ClusterId: s.identity.ClusterID}
	client := nodeClient{clusterv1.NewClusterServiceClient(connection), recipient}
	if s.identifyNode(ctx, address) == nil {
		return fmt.Errorf("%w: no node answers at %s", ErrUnavailable, address)
	}
	// A node that has nothing newer answers with an error. Only the catalog's leader holds the call.
	_ = s.fetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
	return ctx.Err()
}
