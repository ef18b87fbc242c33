package cluster

// This file follows the catalog over the peer port, so that a replica learns of a forced operation while the gRPC ports
// are still unreachable.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const peerPortInterval = time.Second

// followPeerPorts asks one peer after another for a newer catalog while followCatalog fails. The catalog's leader asks
// those that it cannot reach over gRPC, because they may have replaced its history.
func (s *session) followPeerPorts(ctx context.Context) error {
	for turn := int(s.identity.NodeID); timer.Wait(ctx, peerPortInterval); turn++ {
		state, isFollowing := s.Catalog(), s.canRelay()
		if (isFollowing && !s.leadsCatalog()) || s.Fetcher.IsDownloading() {
			continue
		}
		peers := slices.Sorted(maps.Keys(state.ListPeers(s.identity.NodeID)))
		if len(peers) == 0 {
			continue
		}
		peer := peers[turn%len(peers)]
		if isFollowing && s.ProbeNodes(ctx, []ids.NodeID{peer}, catalogsync.AttemptTimeout)[peer] {
			continue
		}
		encoded, err := s.node.FetchCatalog(ctx, peer, node.CatalogPosition(state.Position()))
		if err != nil || len(encoded) == 0 {
			continue
		}
		if newer, err := s.Catalog().DecodeSuccessor(encoded); err == nil {
			s.catalog.InstallState(newer)
		}
	}
	return nil
}

// encodeNewerCatalog implements node.Config.EncodeNewerCatalog.
func (c *Cluster) encodeNewerCatalog(historyID, version uint64) []byte {
	return c.catalog.EncodeNewerState(catalog.Position{HistoryID: historyID, Version: version})
}
