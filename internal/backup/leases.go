package backup

// This file tells every collector of the cluster, and of its copies, that this node still needs the objects of its catalog.

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/collector"
	"github.com/saltmarsh/weir/internal/ids"
)

// newLeaseUploader returns a job that renews the node's leases.
func (s *Service) newLeaseUploader() func(context.Context, *bucket.Bucket) error {
	var renewalTime time.Time
	process := rand.Uint64()
	return func(ctx context.Context, target *bucket.Bucket) error {
		local := s.member.Node()
		if local == nil || time.Now().Before(renewalTime) {
			return nil
		}
		pinnedLogs := map[ids.LogID]bool{0: true}
		for _, manifest := range local.Archives().ListManifests() {
			if manifest.Evicted != nil {
				pinnedLogs[manifest.Log] = true
			}
		}
		lease := bucket.Lease{Position: s.member.Catalog().Position(), Node: s.member.NodeID(), RestoreWindow: s.stores.RestoreWindow, Process: process}
		for lease.PinnedLog = range pinnedLogs {
			if err := target.PutLease(ctx, lease); err != nil {
				return err
			}
		}
		renewalTime = time.Now().Add(min(lease.RestoreWindow/8, collector.MaxLeaseInterval))
		return nil
	}
}
