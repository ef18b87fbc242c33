package cluster

import (
	"context"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
)

// RefreshCatalog adopts the newest catalog within reach: that of the catalog's leader or, if it does not answer, the
// newest copy among the catalog's replicas and the nodes that share a log with this one.
func (c *Cluster) RefreshCatalog(ctx context.Context) {
	syncCtx, cancel := context.WithTimeout(ctx, catalogsync.AttemptTimeout)
	defer cancel()
	_, err := c.SyncCatalog(syncCtx)
	state := c.Catalog()
	if err == nil || state.ClusterID == "" {
		return
	}
	nodes := state.ListPeers(c.NodeID())
	for replica := range state.Log(ids.CatalogLog).Replicas() {
		nodes[replica.Node()] = true
	}
	c.adoptNewestCopy(ctx, slices.Sorted(maps.Keys(nodes)))
}
