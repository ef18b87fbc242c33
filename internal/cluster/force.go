package cluster

import (
	"context"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// maxPaddingDeltas bounds one append of padCatalogLog.
const maxPaddingDeltas = 1000

// ForceSoleVoter rebuilds a log that has lost its majority for good from survivor. Entries that survivor
// lacks are lost, and every other replica is deleted. The controller then adds new replicas.
func (c *Cluster) ForceSoleVoter(ctx context.Context, log ids.LogID, survivor ids.ReplicaID) error {
	removeOthers := func() error {
		_, err := c.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
			if state.IsReplicaRemoved(log, survivor) {
				return catalog.Delta{}, catalog.ErrLogNotFound
			}
			return catalog.Delta{PutLogs: []catalog.Log{state.Log(log).KeepOnly(survivor)}}, nil
		})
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
	s.logger.Warn("forcing this replica to be the only voter of its log; acknowledged records may be lost", "log_id", log)
	return s.node.ForceSoleVoter(log)
}

// padCatalogLog appends empty deltas to a forced catalog log that ends before this node's version, so that
// offsets and versions agree again. No node applies them: every later replica starts from a newer copy.
func (s *session) padCatalogLog(ctx context.Context, endOffset, version uint64) error {
	s.logger.Warn("the catalog's log ends before this node's copy; continuing from the copy", "end_offset", endOffset, "version", version)
	records := make([]*weirv1.Record, min(version-endOffset, maxPaddingDeltas))
	for i := range records {
		records[i] = &weirv1.Record{Value: (&catalog.Delta{}).Encode()}
	}
	_, err := s.node.Append(ctx, node.Append{Log: ids.CatalogLog, Records: records, ExpectedOffset: &endOffset})
	return err
}
