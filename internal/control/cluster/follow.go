package cluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// relayFanout is the number of nodes that poll one node, the catalog's leader included, for changes.
	relayFanout = 16
	// relayRetryDelay is how long a node avoids a relay that has failed.
	relayRetryDelay = 10 * time.Second
	// relayExpiry is how long after its own last poll a node stops being a relay. It outlasts a failover.
	relayExpiry = 8 * time.Second
	// relayTimeout is how long a node that has been told of a version waits for it before it asks the leader.
	relayTimeout = time.Second
	// briefRelayTimeout replaces it if so few nodes wait that the leader can answer all of them.
	briefRelayTimeout = 20 * time.Millisecond
	pollTimeout       = catalogsync.LongPollDuration + catalogsync.AttemptTimeout
)

// listRelays returns the ancestors of self, parent first, in a tree of the nodes in ID order whose root is
// the catalog's leader. The catalog's replicas have none, because one of them will be the next leader.
func listRelays(state *catalog.State, self ids.NodeID) (relays []ids.NodeID) {
	nodes := state.NodeIDs()
	index, found := slices.BinarySearch(nodes, self)
	for found && index >= relayFanout && state.Log(ids.CatalogLog).ReplicaOn(self) == 0 {
		index = index/relayFanout - 1
		relays = append(relays, nodes[index])
	}
	return relays
}

// followCatalog keeps the cache current: from the catalog's log while this node leads it, and otherwise
// from the nearest relay that works, or else from the leader.
func (s *session) followCatalog(ctx context.Context) error {
	failureTimes := map[ids.NodeID]time.Time{}
	s.polledAt.Store(new(time.Now()))
	for ctx.Err() == nil {
		maps.DeleteFunc(failureTimes, func(_ ids.NodeID, failedAt time.Time) bool { return time.Since(failedAt) > relayRetryDelay })
		relays := slices.DeleteFunc(listRelays(s.Catalog(), s.identity.NodeID), func(id ids.NodeID) bool { return !failureTimes[id].IsZero() })
		var err error
		if len(relays) == 0 {
			err = s.pollLeader(ctx)
		} else {
			err = s.pollRelay(ctx, relays[0])
			if err != nil {
				failureTimes[relays[0]] = time.Now()
			}
		}
		if err == nil {
			s.polledAt.Store(new(time.Now()))
		} else {
			timer.Wait(ctx, catalogsync.RetryDelay)
		}
	}
	return nil
}

func (s *session) pollLeader(ctx context.Context) (err error) {
	pollCtx, cancel := context.WithTimeout(ctx, 2*catalogsync.CatalogTimeout)
	defer cancel()
	if !s.leadsCatalog() {
		err = s.FetchCatalog(pollCtx, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED, pollTimeout)
	} else {
		err = s.readCatalogLog(pollCtx)
		if err == nil {
			s.polledAt.Store(new(time.Now()))
			err = s.waitForDelta(pollCtx)
		}
	}
	if errors.Is(err, ErrUnavailable) {
		return s.repeatJoin(ctx)
	}
	return err
}

// waitForDelta is the long poll of the catalog's leader on its own log.
func (s *session) waitForDelta(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogsync.LongPollDuration)
	defer cancel()
	err := s.node.WaitForOffset(ctx, ids.CatalogLog, s.Catalog().Version)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *session) pollRelay(ctx context.Context, relay ids.NodeID) error {
	client, err := s.dialNode(relay)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return s.FetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_RELAY)
}

// canRelay reports whether this node will learn of the next change, as far as it knows.
func (s *session) canRelay() bool {
	polledAt := s.polledAt.Load()
	return polledAt != nil && time.Since(*polledAt) < relayExpiry
}

// adoptNewestCopy installs the newest catalog that any of nodes has.
func (c *Cluster) adoptNewestCopy(ctx context.Context, nodes []ids.NodeID) {
	rpc.CallClusterService(ctx, c.dialNode, nodes, catalogsync.AttemptTimeout, func(ctx context.Context, client catalogsync.NodeClient) (bool, error) {
		return true, c.FetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
	})
}
