package catalogsync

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
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// CatalogTimeout bounds the search for the catalog's leader. It outlasts a failover.
	CatalogTimeout = 5 * time.Second
	// AttemptTimeout bounds one call to one node, so that a frozen node does not use up CatalogTimeout.
	AttemptTimeout = 1500 * time.Millisecond
	// LongPollDuration is how long the catalog's leader holds a fetch that finds no change.
	LongPollDuration = 2 * time.Second
	RetryDelay       = 50 * time.Millisecond
	// maxConcurrentUpdates bounds the creations that place their logs without knowing of each other, and so on the same nodes.
	maxConcurrentUpdates = 16
)

var errEarlierRequest = fmt.Errorf("%w: the catalog's leader has not answered an earlier request", ErrUnavailable)

// SyncCatalog returns a catalog that has every change committed before the call. Concurrent calls share
// one request.
func (c *Client) SyncCatalog(ctx context.Context) (*catalog.State, error) {
	ctx, cancel := context.WithTimeout(ctx, CatalogTimeout)
	defer cancel()
	startedBeforeCall := c.startedSyncs.Load()
	select {
	case c.syncSlot <- struct{}{}:
	case <-ctx.Done():
		return nil, errEarlierRequest
	}
	defer func() { <-c.syncSlot }()
	if c.finishedSync <= startedBeforeCall {
		sequence := c.startedSyncs.Add(1)
		if err := c.FetchCatalog(ctx, clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE, AttemptTimeout); err != nil {
			return nil, err
		}
		c.finishedSync = sequence
	}
	return c.config.Cache.State(), nil
}

// FetchCatalog updates the cache from the catalog's leader. timeout bounds each attempt.
func (c *Client) FetchCatalog(
	ctx context.Context, mode clusterv1.FetchCatalogRequest_Mode, timeout time.Duration,
) error {
	return c.callCatalogLeader(ctx, timeout, func(ctx context.Context, client NodeClient) error {
		return c.FetchChanges(ctx, client, mode)
	})
}

// FetchChanges updates the cache from the node of client.
func (c *Client) FetchChanges(ctx context.Context, client NodeClient, mode clusterv1.FetchCatalogRequest_Mode) error {
	leader, err := c.Fetcher.Fetch(ctx, client, mode)
	if err == nil && mode == clusterv1.FetchCatalogRequest_MODE_RELAY {
		c.LeaderHint.Store(uint32(leader))
	}
	return err
}

// UpdateCatalog commits the delta that build returns for the newest catalog, and returns a catalog that includes it.
// build runs again whenever a conflicting change comes first; see catalog.State.Rebase. An empty delta is not committed.
// After ErrUnavailable the delta may or may not have been committed.
func (c *Client) UpdateCatalog(
	ctx context.Context, build func(*catalog.State) (catalog.Delta, error),
) (*catalog.State, error) {
	return c.UpdateCatalogAs(ctx, "", build)
}

// UpdateCatalogAs is UpdateCatalog for which the revocation of the token with tokenHash is a conflict too.
func (c *Client) UpdateCatalogAs(
	ctx context.Context, tokenHash string, build func(*catalog.State) (catalog.Delta, error),
) (*catalog.State, error) {
	return c.runUpdate(ctx, maxConcurrentUpdates, tokenHash, build)
}

// CreateLogsAs is UpdateCatalogAs for a delta that only creates logCount logs. Small ones rarely conflict, so they do not wait for each
// other, and the leader commits them in groups.
func (c *Client) CreateLogsAs(
	ctx context.Context, tokenHash string, logCount int, build func(*catalog.State) (catalog.Delta, error),
) (*catalog.State, error) {
	if c.config.Cache.State().ClusterVersion() < ids.ClusterVersion4 {
		logCount = maxConcurrentUpdates // Any two changes conflict.
	}
	return c.runUpdate(ctx, int64(min(logCount, maxConcurrentUpdates)), tokenHash, build)
}

func (c *Client) runUpdate(
	ctx context.Context, slotCount int64, tokenHash string, build func(*catalog.State) (catalog.Delta, error),
) (*catalog.State, error) {
	if c.updateSlots.Acquire(ctx, slotCount) != nil {
		return nil, errEarlierRequest
	}
	defer c.updateSlots.Release(slotCount)
	for {
		state, err := c.SyncCatalog(ctx)
		if err != nil {
			return nil, err
		}
		delta, err := build(state)
		if err != nil || delta.IsEmpty() {
			return state, err
		}
		if err := state.CheckProtection(&delta); err != nil {
			return state, err
		}
		if committed, err := c.proposeDelta(ctx, state, tokenHash, delta); err != nil || committed {
			return c.config.Cache.State(), err
		}
	}
}

// proposeDelta commits delta, which was built on state, or reports a conflict.
func (c *Client) proposeDelta(
	ctx context.Context, state *catalog.State, tokenHash string, delta catalog.Delta,
) (committed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, CatalogTimeout)
	defer cancel()
	delta.Nonce = ids.GenerateHexID(8)
	base, encoded := state.Position(), delta.Encode()
	var response *clusterv1.ProposeDeltaResponse
	mayBeCommitted := false
	err = c.callCatalogLeader(ctx, AttemptTimeout, func(ctx context.Context, client NodeClient) (err error) {
		request := &clusterv1.ProposeDeltaRequest{
			Recipient: client.NewRecipient(base.HistoryID), ExpectedVersion: base.Version, Delta: encoded,
		}
		// An older leader would not find an earlier attempt that was committed on a later version.
		if state.ClusterVersion() >= ids.ClusterVersion4 {
			request.Condition = &clusterv1.DeltaCondition{
				NextLogId: uint64(state.NextLogID), TokenHash: tokenHash, IsRetry: mayBeCommitted,
			}
		}
		response, err = client.ProposeDelta(ctx, request)
		mayBeCommitted = true
		return err
	})
	if !response.GetCommitted() {
		return false, err
	}
	if response.Changes == nil {
		return true, c.config.Cache.ApplyDeltas(base, [][]byte{encoded})
	}
	return true, c.config.Cache.ApplyChanges(base, response.Changes)
}

// callCatalogLeader repeats an idempotent call on likely leaders of the catalog until it succeeds or ctx ends.
func (c *Client) callCatalogLeader(
	ctx context.Context, timeout time.Duration, call func(context.Context, NodeClient) error,
) error {
	if c.config.Cache.State().ClusterID == "" {
		return c.config.NewNotMemberError()
	}
	lastFailure := "no time for an attempt"
	for delay := RetryDelay / 4; ; delay = min(2*delay, 10*RetryDelay) {
		candidates := c.ListLeaderCandidates()
		for i := 0; i < len(candidates) && ctx.Err() == nil; i++ {
			client, err := c.config.DialNode(candidates[i])
			if err == nil {
				attemptCtx, cancel := context.WithTimeout(ctx, timeout)
				err = call(attemptCtx, client)
				cancel()
			}
			if err == nil {
				c.LeaderHint.Store(uint32(candidates[i]))
				return nil
			}
			c.LeaderHint.CompareAndSwap(uint32(candidates[i]), 0)
			lastFailure = fmt.Sprintf("node %s: %s",
				c.config.Cache.State().NodeName(candidates[i]), status.Convert(err).Message())
			if hint := extractLeaderHint(err); hint != 0 && !slices.Contains(candidates[:i+1], hint) {
				candidates = slices.Insert(candidates, i+1, hint)
			}
		}
		if !timer.Wait(ctx, delay) {
			return fmt.Errorf("%w: no leader of the catalog answered; is a majority of its voters up? (%s)",
				ErrUnavailable, lastFailure)
		}
	}
}

// ListLeaderCandidates returns the presumed leader, the catalog's replicas, and one random node, which
// helps a node that was away while every replica of the catalog moved.
func (c *Client) ListLeaderCandidates() []ids.NodeID {
	state := c.config.Cache.State()
	var candidates []ids.NodeID
	addCandidate := func(id ids.NodeID) {
		if state.Node(id) != nil && !slices.Contains(candidates, id) {
			candidates = append(candidates, id)
		}
	}
	addCandidate(c.config.FindLocalLeader())
	addCandidate(ids.NodeID(c.LeaderHint.Load()))
	for replica := range state.Log(ids.CatalogLog).Replicas() {
		addCandidate(replica.Node())
	}
	if nodes := state.NodeIDs(); len(nodes) > 0 {
		addCandidate(nodes[rand.N(len(nodes))])
	}
	return candidates
}

func extractLeaderHint(err error) ids.NodeID {
	return ids.NodeID(ExtractNotLeader(err).GetLeaderNodeId())
}

// ExtractNotLeader returns the NotLeader detail of a gRPC error, or nil.
func ExtractNotLeader(err error) *clusterv1.NotLeader {
	for _, detail := range status.Convert(err).Details() {
		if notLeader, ok := detail.(*clusterv1.NotLeader); ok {
			return notLeader
		}
	}
	return nil
}
