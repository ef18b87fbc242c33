package admin

import (
	"context"
	"fmt"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
)

// InitBackup makes the node's store the cluster's again, and has the leaders upload what it lacks.
func (s *Service) InitBackup(ctx context.Context, _ *weirv1.InitBackupRequest) (*weirv1.InitBackupResponse, error) {
	state, err := s.syncBackupCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if state.ClusterVersion() < ids.ClusterVersion5 {
		return nil, cluster.ConvertError(fmt.Errorf("%w: the command needs cluster version %d; upgrade every node first",
			catalog.ErrPrecondition, ids.ClusterVersion5))
	}
	isNew, err := s.Backup.InitStore(ctx, state, func() error { return s.checkStoreIsUnused(ctx, state) })
	if err != nil {
		return nil, convertStoreError(err)
	}
	return &weirv1.InitBackupResponse{ObjectStore: s.Backup.URL(), IsNew: isNew}, nil
}

// checkStoreIsUnused fails if another node still reaches the cluster's store, in which case the URL or the mount of this one is wrong.
func (s *Service) checkStoreIsUnused(ctx context.Context, state *catalog.State) error {
	for _, status := range s.collectBackupStatuses(ctx, state) {
		if status.Node != s.cluster.Name() && status.ObjectStore != "" && status.Error == "" {
			return fmt.Errorf("node %s still uses the cluster's store at %s, so check the URL and the mount of node %s; "+
				"a node notices the loss of its store within a minute", status.Node, status.ObjectStore, s.cluster.Name())
		}
	}
	return nil
}
