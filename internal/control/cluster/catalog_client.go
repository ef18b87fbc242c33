package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

const (
	// catalogTimeout bounds the search for the catalog's leader. It outlasts a failover.
	catalogTimeout = 5 * time.Second
	// attemptTimeout bounds one call to one node, so that a frozen node does not use up catalogTimeout.
	attemptTimeout = 1500 * time.Millisecond
	// longPollDuration is how long the catalog's leader holds a fetch that finds no change.
	longPollDuration = 2 * time.Second
	retryDelay       = 50 * time.Millisecond
)

// SyncCatalog returns a catalog that has every change committed before the call. Concurrent calls share
// one request.
func (c *Cluster) SyncCatalog(ctx context.Context) (*catalog.State, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	startedBeforeCall := c.startedSyncs.Load()
	if err := acquireSlot(ctx, c.syncSlot); err != nil {
		return nil, err
	}
	defer func() { <-c.syncSlot }()
	if c.finishedSync <= startedBeforeCall {
		sequence := c.startedSyncs.Add(1)
		if err := c.fetchCatalog(ctx, clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE, attemptTimeout); err != nil {
			return nil, err
		}
		c.finishedSync = sequence
	}
	return c.Catalog(), nil
}

func acquireSlot(ctx context.Context, slot chan<- struct{}) error {
	select {
	case slot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: the catalog's leader has not answered an earlier request", ErrUnavailable)
	}
}

func (c *Cluster) fetchCatalog(ctx context.Context, mode clusterv1.FetchCatalogRequest_Mode, timeout time.Duration) error {
	return c.callCatalogLeader(ctx, timeout, func(ctx context.Context, client nodeClient) error {
		return c.fetchChanges(ctx, client, mode)
	})
}

func (c *Cluster) fetchChanges(ctx context.Context, client nodeClient, mode clusterv1.FetchCatalogRequest_Mode) error {
	base := c.Catalog().Position()
	changes, err := client.FetchCatalog(ctx,
		&clusterv1.FetchCatalogRequest{Recipient: client.newRecipient(base.HistoryID), Version: base.Version, Mode: mode})
	if err != nil {
		return err
	}
	if mode == clusterv1.FetchCatalogRequest_MODE_RELAY {
		c.leaderHint.Store(changes.LeaderNodeId)
	}
	return c.catalog.applyChanges(base, changes)
}

// UpdateCatalog commits the delta that build returns for the newest catalog, and returns a catalog that
// includes it. build runs again whenever another change comes first. An empty delta is not committed.
// After ErrUnavailable the delta may or may not have been committed.
func (c *Cluster) UpdateCatalog(ctx context.Context, build func(*catalog.State) (catalog.Delta, error)) (*catalog.State, error) {
	if err := acquireSlot(ctx, c.updateSlot); err != nil {
		return nil, err
	}
	defer func() { <-c.updateSlot }()
	for {
		state, err := c.SyncCatalog(ctx)
		if err != nil {
			return nil, err
		}
		delta, err := build(state)
		if err != nil || delta.IsEmpty() {
			return state, err
		}
		if committed, err := c.proposeDelta(ctx, state.Position(), delta); err != nil || committed {
			return c.Catalog(), err
		}
	}
}

// proposeDelta commits delta on base, or reports that another delta was first.
func (c *Cluster) proposeDelta(ctx context.Context, base catalog.Position, delta catalog.Delta) (committed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	delta.Nonce = generateHexID(8)
	// If the cluster version has risen since expectedVersion, the delta is not committed.
	encoded, err := delta.Encode(c.ClusterVersion())
	if err != nil {
		return false, err
	}
	err = c.callCatalogLeader(ctx, attemptTimeout, func(ctx context.Context, client nodeClient) error {
		response, err := client.ProposeDelta(ctx, &clusterv1.ProposeDeltaRequest{
			Recipient: client.newRecipient(base.HistoryID), ExpectedVersion: base.Version, Delta: encoded,
		})
		committed = response.GetCommitted()
		return err
	})
	if !committed {
		return false, err
	}
	return true, c.catalog.applyDeltas(base, [][]byte{encoded})
}

// callCatalogLeader repeats an idempotent call on likely leaders of the catalog until it succeeds or ctx ends.
func (c *Cluster) callCatalogLeader(ctx context.Context, timeout time.Duration, call func(context.Context, nodeClient) error) error {
	if c.Catalog().ClusterID == "" {
		return c.newNotMemberError()
	}
	lastFailure := "no time for an attempt"
	for delay := retryDelay / 4; ; delay = min(2*delay, 10*retryDelay) {
		candidates := c.listLeaderCandidates()
		for i := 0; i < len(candidates) && ctx.Err() == nil; i++ {
			client, err := c.dialNode(candidates[i])
			if err == nil {
				attemptCtx, cancel := context.WithTimeout(ctx, timeout)
				err = call(attemptCtx, client)
				cancel()
			}
			if err == nil {
				c.leaderHint.Store(uint32(candidates[i]))
				return nil
			}
			c.leaderHint.CompareAndSwap(uint32(candidates[i]), 0)
			lastFailure = fmt.Sprintf("node %s: %s", c.Catalog().NodeName(candidates[i]), status.Convert(err).Message())
			if hint := extractLeaderHint(err); hint != 0 && !slices.Contains(candidates[:i+1], hint) {
				candidates = slices.Insert(candidates, i+1, hint)
			}
		}
		if !pace.Wait(ctx, delay) {
			return fmt.Errorf("%w: no leader of the catalog answered; is a majority of its voters up? (%s)", ErrUnavailable, lastFailure)
		}
	}
}

// listLeaderCandidates returns the presumed leader, the catalog's replicas, and one random node, which
// helps a node that was away while every replica of the catalog moved.
func (c *Cluster) listLeaderCandidates() []ids.NodeID {
	state := c.Catalog()
	var candidates []ids.NodeID
	addCandidate := func(id ids.NodeID) {
		if state.Node(id) != nil && !slices.Contains(candidates, id) {
			candidates = append(candidates, id)
		}
	}
	if local := c.Node(); local != nil {
		addCandidate(local.Leader(ids.CatalogLog))
	}
	addCandidate(ids.NodeID(c.leaderHint.Load()))
	for replica := range state.Log(ids.CatalogLog).Replicas() {
		addCandidate(replica.Node())
	}
	if nodes := state.NodeIDs(); len(nodes) > 0 {
		addCandidate(nodes[rand.N(len(nodes))])
	}
	return candidates
}

func extractLeaderHint(err error) ids.NodeID {
	return ids.NodeID(extractNotLeader(err).GetLeaderNodeId())
}

func extractNotLeader(err error) *clusterv1.NotLeader {
	for _, detail := range status.Convert(err).Details() {
		if notLeader, ok := detail.(*clusterv1.NotLeader); ok {
			return notLeader
		}
	}
	return nil
}

// WaitForNodes waits up to timeout until each of nodes has started and deleted its replicas as of position,
// and knows a leader for those of logs from firstLog on, if firstLog is not zero. It returns the nodes
// that did.
func (c *Cluster) WaitForNodes(
	ctx context.Context, nodes []ids.NodeID, position catalog.Position, firstLog ids.LogID, timeout time.Duration,
) map[ids.NodeID]bool {
	finished, _ := callClusterService(ctx, c, nodes, timeout, func(ctx context.Context, client nodeClient) (bool, error) {
		_, err := client.WaitForVersion(ctx, &clusterv1.WaitForVersionRequest{
			Recipient: client.newRecipient(position.HistoryID), Version: position.Version, FirstLogId: uint64(firstLog),
		})
		return true, err
	})
	return finished
}

// ProbeNodes returns those of nodes that answer under their own identity within timeout.
func (c *Cluster) ProbeNodes(ctx context.Context, nodes []ids.NodeID, timeout time.Duration) map[ids.NodeID]bool {
	reachable, _ := callClusterService(ctx, c, nodes, timeout, func(ctx context.Context, client nodeClient) (bool, error) {
		response, err := client.Identify(ctx, &clusterv1.IdentifyRequest{})
		return response.GetClusterId() == client.recipient.ClusterId && response.GetNodeId() == client.recipient.NodeId, err
	})
	return reachable
}
