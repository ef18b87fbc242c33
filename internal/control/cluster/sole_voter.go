package cluster

import (
	"context"
	"slices"

	"golang.org/x/time/rate"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/membership"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// RestoreWaitReason explains IsWaitingAfterRestore to an operator.
const RestoreWaitReason = "the data directory may be an old copy, and holds the only voter of a log, " +
	"which may have moved since; waiting for a majority of the catalog on other nodes. Add current nodes to --join " +
	"or, if there are none, accept the directory with 'weir log recover _catalog --yes' at this node's address"

// IsWaitingAfterRestore reports whether the node starts no replica for RestoreWaitReason.
func (c *Cluster) IsWaitingAfterRestore() bool { return c.isWaitingAfterRestore.Load() }

// AcceptRestore ends that wait. The node's sole voters start, and wait for their forced recovery.
func (c *Cluster) AcceptRestore() { c.isWaitingAfterRestore.Store(false) }

// AcceptRestores calls AcceptRestore on each of nodes. A node that misses the call keeps waiting.
func (c *Cluster) AcceptRestores(ctx context.Context, nodes []ids.NodeID) {
	rpc.CallClusterService(ctx, c.dialNode, nodes, catalogsync.AttemptTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.FindStoredOffsetResponse, error) {
			return client.FindStoredOffset(ctx, &clusterv1.FindStoredOffsetRequest{
				Recipient: client.Recipient, LogId: uint64(ids.CatalogLog), AcceptRestore: true,
			})
		})
}

// checkSoleVoters waits for the catalog of other nodes if a suspect directory has the only voter of a log. It may be a
// copy from before that log gained other voters, which its own catalog does not list.
func (s *session) checkSoleVoters(ctx context.Context) error {
	soleLogs := slices.DeleteFunc(slices.Clone(s.Catalog().LogsOn(s.identity.NodeID)), func(log *catalog.Log) bool {
		return len(log.Voters) > 1 || log.Moving
	})
	if len(soleLogs) == 0 {
		return nil
	}
	s.isWaitingAfterRestore.Store(true)
	defer s.isWaitingAfterRestore.Store(false)
	logWaiting := rate.Sometimes{Interval: membership.JoinLogInterval}
	for !s.fetchCatalogOfOthers(ctx) && s.IsWaitingAfterRestore() {
		logWaiting.Do(func() { s.logger.Warn(RestoreWaitReason) })
		if !timer.Wait(ctx, 2*catalogsync.RetryDelay) {
			return ctx.Err()
		}
	}
	return nil
}

// fetchCatalogOfOthers adopts the newest catalog within reach. It reports whether the catalog's leader or a majority
// of its voters has answered, without this node. Any other node can be as far behind as the copy.
func (s *session) fetchCatalogOfOthers(ctx context.Context) bool {
	answered, err := s.fetchReachableCopies(ctx)
	if err == nil && !s.Catalog().Log(ids.CatalogLog).MayHaveQuorumWithout(answered) {
		return true
	}
	return s.trySyncCatalog(ctx)
}

// trySyncCatalog reports whether SyncCatalog succeeds within two attempts.
func (s *session) trySyncCatalog(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*catalogsync.AttemptTimeout)
	defer cancel()
	_, err := s.SyncCatalog(ctx)
	return err == nil
}
