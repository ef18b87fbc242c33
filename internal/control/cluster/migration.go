package cluster

// This file runs package migrate for a cluster of v0.1.0 or v0.2.0.

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/migrate"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const olderMemberInterval = time.Second

// migrateDirectory precedes every write to the node's WAL, stores and catalog.
func (c *Cluster) migrateDirectory(ctx context.Context) error {
	if err := c.checkOlderMembers(ctx); err != nil {
		return err
	}
	return migrate.ConvertDirectory(c.directory, c.member.Identity().DiskID, c.config.TrustsVersion1Directory)
}

// checkOlderMembers fails if the cluster must stop for its upgrade, and a member answers that has not been upgraded.
func (c *Cluster) checkOlderMembers(ctx context.Context) error {
	if c.ClusterVersion() >= ids.MinRollingVersion {
		return nil
	}
	// The cluster version may have risen since this node's copy. If a node sends no copy, the refusal stays.
	_, _ = c.fetchReachableCopies(ctx)
	state := c.Catalog()
	return migrate.CheckMembers(state, c.identifyNodes(ctx, state.NodeIDs(), catalogsync.AttemptTimeout))
}

// watchOlderMembers stops the node if an older member starts before the cluster version has risen.
func (s *session) watchOlderMembers(ctx context.Context) error {
	for s.ClusterVersion() < ids.MinRollingVersion && timer.Wait(ctx, olderMemberInterval) {
		if err := s.checkOlderMembers(ctx); err != nil {
			return err
		}
	}
	return nil
}
