package cluster

// This file recovers the catalog from the nodes' copies when none of its replicas is left.

import (
	"context"
	"slices"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/membership"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// LostCatalogReason explains HasLostCatalog to an operator.
const LostCatalogReason = "the WAL of the catalog's only voter is missing or damaged. Put it back and restart the " +
	"node, or continue from the stored records with 'weir log recover _catalog --yes' at this node's address"

// HasLostCatalog reports whether the node starts no replica for LostCatalogReason.
func (c *Cluster) HasLostCatalog() bool { return c.hasLostCatalog.Load() }

// handleStateLoss gives up the node's ID. Nobody could admit the catalog's only replica under a new one, so that node
// leaves its directory unchanged until the catalog is recovered, here or on another node.
func (c *Cluster) handleStateLoss(ctx context.Context, reason error) error {
	lostID := c.NodeID()
	hasOtherReplica := func() bool {
		replicas := slices.Collect(c.Catalog().Log(ids.CatalogLog).Replicas())
		return slices.ContainsFunc(replicas, func(replica ids.ReplicaID) bool { return replica.Node() != lostID })
	}
	defer c.hasLostCatalog.Store(false)
	logWaiting := rate.Sometimes{Interval: membership.JoinLogInterval}
	for c.NodeID() == lostID && !hasOtherReplica() {
		c.hasLostCatalog.Store(true)
		logWaiting.Do(func() { c.logger.Error(LostCatalogReason, "reason", reason) })
		_, _ = c.fetchReachableCopies(ctx) // The next iteration repeats a failed fetch.
		if !timer.Wait(ctx, 10*catalogsync.RetryDelay) {
			return ctx.Err()
		}
	}
	c.recoveryMutex.Lock()
	defer c.recoveryMutex.Unlock()
	c.hasLostCatalog.Store(false)
	c.logger.Warn("this node's data is outdated or damaged; joining again under a new node ID", "node_id", lostID,
		"reason", reason)
	if c.NodeID() != lostID {
		return nil
	}
	return c.member.AbandonIdentity()
}

// RecoverCatalogFromCopy makes a new replica on this node the catalog's only voter, and continues from this node's
// copy. The caller has called AdoptNewestCatalog, and found no running replica.
func (c *Cluster) RecoverCatalogFromCopy() error {
	c.recoveryMutex.Lock()
	defer c.recoveryMutex.Unlock()
	c.logger.Warn("recovering the catalog from this node's copy", "version", c.Catalog().Version)
	if c.hasLostCatalog.Swap(false) {
		if err := c.member.AbandonIdentity(); err != nil {
			return err
		}
	}
	return c.member.RecoverCatalog()
}
