package backup

// A voter counts as having the records that it has evicted, which is false once the nodes run without their object store. This file then
// keeps a retiring replica in the catalog, and so a source, until the voters have fetched its uploaded records.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// holderTable has the node's replicas that a move will remove.
type holderTable struct {
	mutex sync.Mutex
	// logs is the selection from catalog.
	catalog *catalog.State
	logs    []ids.LogID
	// isCopied has the entries whose voters have the records of the local replica. A change of its log makes a new entry.
	isCopied map[*catalog.Log]bool
}

// hasEndedBackup reports whether the node runs without the store to which its cluster has uploaded.
func (s *Service) hasEndedBackup() bool {
	return s.stores.URL == "" && s.member.Catalog().ObjectStore != ""
}

// ListUncheckedLogs implements node.ObjectSource.
func (t *Tiering) ListUncheckedLogs() (logs []ids.LogID) {
	if local := t.findNode(); local != nil {
		for _, log := range t.service.Load().listNeededHolders(local) {
			logs = append(logs, log.ID)
		}
	}
	return logs
}

func (s *Service) listNeededHolders(local *node.Node) (needed []*catalog.Log) {
	if !s.hasEndedBackup() {
		return nil
	}
	t := &s.tiering.holders
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state, self := s.member.Catalog(), s.member.NodeID(); state != t.catalog {
		t.catalog, t.logs = state, updateLocalLogs(t.logs, t.catalog, state, self, func(log *catalog.Log) bool {
			return mayEvict(log) && !log.HasLoan() && slices.Contains(log.Retiring, log.ReplicaOn(self))
		})
		maps.DeleteFunc(t.isCopied, func(log *catalog.Log, _ bool) bool { return state.Log(log.ID) != log })
	}
	for _, id := range t.logs {
		if history, err := local.GetLocalHistory(id); err == nil && history.CountUploadedBytes() > 0 && !t.isCopied[t.catalog.Log(id)] {
			needed = append(needed, t.catalog.Log(id))
		}
	}
	return needed
}

// checkHolders lets the moves end whose voters have all that the local replica has.
func (s *Service) checkHolders(ctx context.Context, local *node.Node) {
	for batch := range slices.Chunk(s.listNeededHolders(local), releaseBatchCount) {
		var queries []cluster.CopyQuery
		startBytes := map[ids.LogID]uint64{}
		for _, log := range batch {
			history, err := local.GetLocalHistory(log.ID)
			if err != nil {
				continue
			}
			// A voter fetches backward, so it cannot pass a missing range of this replica.
			stored := history.Extent.Subtract(history.Missing)
			last := stored[len(stored)-1]
			startBytes[log.ID] = last.Start.Byte
			for _, voter := range log.Voters {
				queries = append(queries, cluster.CopyQuery{Log: log.ID, Replica: voter, End: last.End})
			}
		}
		copyCounts := map[ids.LogID]int{}
		for query, answer := range s.member.DescribeCopies(ctx, queries) {
			if answer.Start.Byte <= startBytes[query.Log] || answer.Start.Offset <= answer.FirstOffset {
				copyCounts[query.Log]++
			}
		}
		s.tiering.holders.mutex.Lock()
		for _, log := range batch {
			s.tiering.holders.isCopied[log] = copyCounts[log.ID] == len(log.Voters)
		}
		s.tiering.holders.mutex.Unlock()
	}
}
