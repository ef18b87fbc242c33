package admin

import (
	"context"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// CreateInternalLog creates, if it is absent, a log for which catalog.IsInternalLog holds. It gets as many replicas as
// the cluster allows.
func (s *Service) CreateInternalLog(ctx context.Context, name string) error {
	state, err := s.cluster.SyncCatalog(ctx)
	if err != nil {
		return err
	}
	// A node of cluster version 1 would let clients write to the log.
	if err := state.RequireClusterVersion("an internal log", ids.ClusterVersion2); err != nil {
		return err
	}
	request := &weirv1.CreateLogsRequest{Names: []string{name}, IfAbsent: true}
	for _, replicaCount := range []int{1, 3, 5} {
		if replicaCount <= state.CountStayingNodes() {
			request.ReplicaCount = uint32(replicaCount)
		}
	}
	_, err = s.createLogs(ctx, request)
	return err
}
