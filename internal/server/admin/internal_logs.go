package admin

import (
	"context"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/controller"
)

// CreateInternalLog creates, if it is absent, a log for which catalog.IsInternalLog holds. It gets as many replicas as
// the catalog.
func (s *Service) CreateInternalLog(ctx context.Context, name string) error {
	state, err := s.cluster.SyncCatalog(ctx)
	if err != nil {
		return err
	}
	replicaCount := uint32(controller.CatalogReplicaCount(state.CountStayingNodes()))
	_, err = s.createLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{name}, ReplicaCount: replicaCount, IfAbsent: true})
	return err
}

// shrinkInternalLogs returns changed copies of the internal logs that have more replicas than nodeCount, and the number
// of replicas that they lose. The cluster's size chose their counts, so they must not keep it from shrinking.
func shrinkInternalLogs(state *catalog.State, nodeCount int) (logs []catalog.Log, removedCount int) {
	for _, log := range state.Logs() {
		if catalog.IsInternalLog(log.Name) && log.ReplicaCount > nodeCount {
			changed := *log
			changed.ReplicaCount = controller.CatalogReplicaCount(nodeCount)
			logs = append(logs, changed)
			removedCount += log.ReplicaCount - changed.ReplicaCount
		}
	}
	return logs, removedCount
}
