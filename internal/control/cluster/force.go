package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	// maxPaddingDeltas bounds one append of padCatalogLog.
	maxPaddingDeltas = 1000
	// startCatalogTimeout is how long a silent node delays the start of the replicas.
	startCatalogTimeout = time.Second
)

// FindStoredOffset returns the end of the records that a node has stored of log.
func (c *Cluster) FindStoredOffset(ctx context.Context, log ids.LogID, id ids.NodeID) (uint64, error) {
	client, err := c.dialNode(id)
	if err != nil {
		return 0, err
	}
	response, err := client.FindStoredOffset(ctx, &clusterv1.FindStoredOffsetRequest{Recipient: client.recipient, LogId: uint64(log)})
	return response.GetNextOffset(), err
}

// ForceSoleVoter rebuilds a log that has lost its majority for good from survivor, which is an existing replica or
// the log's next one. Entries that survivor lacks are lost, and every other replica is deleted. The controller then
// adds new replicas.
func (c *Cluster) ForceSoleVoter(ctx context.Context, log ids.LogID, survivor ids.ReplicaID) error {
	removeOthers := func() error {
		state, err := c.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
			if state.IsReplicaRemoved(log, survivor) {
				return catalog.Delta{}, catalog.ErrLogNotFound
			}
			return catalog.Delta{PutLogs: []catalog.Log{state.Log(log).KeepOnly(survivor)}}, nil
		})
		if err == nil {
			// If a new replica has not started by then, force fails and the call can be repeated.
			c.WaitForNodes(ctx, []ids.NodeID{survivor.Node()}, state.Version, 0, catalogTimeout)
		}
		return err
	}
	force := func() error {
		client, err := c.dialNode(survivor.Node())
		if err == nil {
			_, err = client.ForceSoleVoter(ctx, &clusterv1.ForceSoleVoterRequest{Recipient: client.recipient, LogId: uint64(log)})
		}
		return err
	}
	// The other replicas go first, so that an interrupted call cannot let them join the new history. For
	// the catalog's own log that order is impossible.
	first, second := removeOthers, force
	if log == ids.CatalogLog {
		first, second = force, removeOthers
	}
	if err := first(); err != nil {
		return err
	}
	return second()
}

func (s *session) forceSoleVoter(ctx context.Context, log ids.LogID) error {
	if log == ids.CatalogLog {
		// Any node's copy may be newer than the surviving replica, and nodes have acted on their copies.
		s.adoptNewestCopy(ctx, s.Catalog().NodeIDs())
		if _, err := s.waitForVersion(ctx, s.Catalog().Version); err != nil {
			return err
		}
	}
	entry := s.Catalog().Log(log)
	if entry == nil {
		return catalog.ErrLogNotFound
	}
	s.logger.Warn("forcing this replica to be the only voter of its log; acknowledged records may be lost", "log_id", log)
	return s.node.ForceSoleVoter(ctx, log, ConvertSettings(entry.Settings))
}

// fetchStartCatalog asks the catalog's other replicas and the join addresses for changes, until the catalog's leader
// or all of them have answered. Replicas that a recovery has removed would otherwise form their former majority
// again, and those of the catalog would never learn of their removal.
func (s *session) fetchStartCatalog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startCatalogTimeout)
	defer cancel()
	state, addresses := s.Catalog(), slices.Clone(s.config.Join)
	for replica := range state.Log(ids.CatalogLog).Replicas() {
		if member := state.Node(replica.Node()); member != nil {
			addresses = append(addresses, member.Address)
		}
	}
	slices.Sort(addresses)
	var calls sync.WaitGroup
	for _, address := range slices.Compact(addresses) {
		connection, err := s.connections.get(address)
		if err != nil || address == s.config.Address {
			continue
		}
		client := nodeClient{clusterv1.NewClusterServiceClient(connection), &clusterv1.Recipient{ClusterId: state.ClusterID}}
		calls.Go(func() {
			if s.fetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE) == nil {
				cancel()
				return
			}
			// A node that does not lead answers with its copy, if that is newer.
			_ = s.fetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
		})
	}
	calls.Wait()
}

// padCatalogLog appends empty deltas to a forced catalog log that ends before this node's version, so that
// offsets and versions agree again. No node applies them: every later replica starts from a newer copy.
func (s *session) padCatalogLog(ctx context.Context, endOffset, version uint64) error {
	s.logger.Warn("the catalog's log ends before this node's copy; continuing from the copy", "end_offset", endOffset, "version", version)
	padding, err := (&catalog.Delta{}).Encode(s.ClusterVersion())
	if err != nil {
		return err
	}
	records := make([]*weirv1.Record, min(version-endOffset, maxPaddingDeltas))
	for i := range records {
		records[i] = &weirv1.Record{Value: padding}
	}
	_, err = s.node.Append(ctx, node.Append{Log: ids.CatalogLog, Records: records, ExpectedOffset: &endOffset})
	return err
}
