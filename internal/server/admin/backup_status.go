package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// backupStatusTimeout lets a node read the first pending record of each of its logs.
	backupStatusTimeout = 5 * time.Second
	// maxPendingAge is the promised bound on what a lost cluster loses. Beyond it, the cluster is degraded.
	maxPendingAge = 10 * time.Second
)

// GetBackupStatus reports how far the object store lags behind the logs.
func (s *Service) GetBackupStatus(ctx context.Context, request *weirv1.GetBackupStatusRequest) (*weirv1.GetBackupStatusResponse, error) {
	if _, err := s.getLocalNode(); err != nil {
		return nil, err
	}
	state := s.cluster.Catalog()
	response := &weirv1.GetBackupStatusResponse{Enabled: state.ObjectStore != ""}
	if request.Local {
		response.Nodes = append(response.Nodes, s.Backup.GetStatus())
		return response, nil
	}
	response.Nodes = s.collectBackupStatuses(ctx, state)
	// A node with neither a store nor an error runs with --object-store=none, and has found no node with a store. If all do, the
	// backup has ended.
	isDisabled := func(node *weirv1.NodeBackupStatus) bool { return node.ObjectStore == "" && node.Error == "" }
	response.Enabled = response.Enabled && slices.ContainsFunc(response.Nodes, func(node *weirv1.NodeBackupStatus) bool { return !isDisabled(node) })
	unreportedCount := len(state.Logs())
	for _, node := range response.Nodes {
		if response.Enabled && isDisabled(node) {
			node.Error = backup.DisabledNodeMessage
		}
		response.OldestPendingSeconds = max(response.OldestPendingSeconds, node.OldestPendingSeconds)
		response.PendingLogCount += node.PendingLogCount
		response.DependentLogCount += node.DependentLogCount
		unreportedCount -= int(node.LedLogCount)
	}
	if response.Enabled {
		response.UnreportedLogCount = uint32(max(unreportedCount, 0))
	}
	return response, nil
}

// collectBackupStatuses returns a status for each present node of state, in name order.
func (s *Service) collectBackupStatuses(ctx context.Context, state *catalog.State) (statuses []*weirv1.NodeBackupStatus) {
	nodes := slices.DeleteFunc(state.Nodes(), func(node *catalog.Node) bool { return node.State == catalog.NodeReplaced })
	slices.SortFunc(nodes, catalog.CompareNodeNames)
	nodeIDs := make([]ids.NodeID, len(nodes))
	for index, node := range nodes {
		nodeIDs[index] = node.ID
	}
	responses, errs := rpc.CallNodes(ctx, nodeIDs, backupStatusTimeout,
		func(ctx context.Context, id ids.NodeID) (*weirv1.GetBackupStatusResponse, error) {
			client, err := s.dialNode(id)
			if err != nil {
				return nil, err
			}
			return client.GetBackupStatus(ctx, &weirv1.GetBackupStatusRequest{Local: true})
		})
	for _, node := range nodes {
		if reported := responses[node.ID].GetNodes(); len(reported) == 1 {
			statuses = append(statuses, reported[0])
		} else {
			statuses = append(statuses, &weirv1.NodeBackupStatus{Node: node.Name, Error: "no answer: " + grpcstatus.Convert(errs[node.ID]).Message()})
		}
	}
	return statuses
}

// addBackup reports the nodes whose uploads or restores fail or lag. It follows addNode.
func (b *statusBuilder) addBackup() {
	b.response.HasBackup = b.state.ObjectStore != "" &&
		slices.ContainsFunc(b.response.Nodes, func(status *weirv1.NodeStatus) bool { return status.Backup.GetObjectStore() != "" })
	for _, status := range b.response.Nodes {
		name, backup := status.Node.Name, status.Backup
		if age := backup.GetOldestPendingSeconds(); age > maxPendingAge.Seconds() {
			severity := severityWarning
			if backup.IsInTransition {
				severity = severityInfo
			}
			b.addProblem(severity, "backup", name, logList{}, "the backup lacks records of %d logs that %s leads, up to %.0f s old: %s",
				backup.PendingLogCount, name, age, cmp.Or(backup.Error, "the uploads are slow"))
		} else if backup.GetError() != "" {
			b.addProblem(severityInfo, "backup", name, logList{}, "%s: %s", name, backup.Error)
		}
		if backup.GetCollectionError() != "" {
			b.addProblem(severityInfo, "backup", name, logList{}, "%s: %s", name, backup.CollectionError)
		}
		if backup.GetEvictionError() != "" {
			b.addProblem(severityWarning, "uploaded-history", name, logList{}, "%s %s", name, backup.EvictionError)
		}
		if count := backup.GetDependentLogCount(); count > 0 {
			b.response.HasBackup = false
			b.addProblem(severityInfo, "restore", name, logList{}, "%d logs that %s leads read their history from the source of their restore; "+
				"keep those objects until the cluster's own backup has a copy", count, name)
		}
		if backup.GetRestoreError() != "" {
			b.addProblem(severityWarning, "restore", name, logList{}, "%s %s", name, backup.RestoreError)
		}
	}
}

// hasEndedBackup reports whether this node runs with --object-store=none, and no node of state reports a store.
func (s *Service) hasEndedBackup(ctx context.Context, state *catalog.State) bool {
	return s.Backup.IsDisabled() && !slices.ContainsFunc(s.collectBackupStatuses(ctx, state), func(node *weirv1.NodeBackupStatus) bool {
		return node.ObjectStore != ""
	})
}

// RequestUploads makes this node upload segment objects of logs that it leads.
func (s *Service) RequestUploads(ctx context.Context, request *weirv1.RequestUploadsRequest) (*weirv1.RequestUploadsResponse, error) {
	if _, err := s.getLocalNode(); err != nil {
		return nil, err
	}
	s.Backup.HandleUploadRequest(ctx, request)
	return &weirv1.RequestUploadsResponse{}, nil
}
