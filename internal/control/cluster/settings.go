package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// ConfirmSettings returns once log id has committed the entry with its present settings in the catalog.
func (c *Cluster) ConfirmSettings(ctx context.Context, id ids.LogID) error {
	state := c.Catalog()
	log := state.Log(id)
	if log == nil {
		return fmt.Errorf("%w: log_id=%d was deleted after the change", catalog.ErrLogNotFound, id)
	}
	if state.ClusterVersion() < ids.ClusterVersion4 && log.SettingsVersion == 0 {
		return nil // Every node has the settings with which the log was created.
	}
	reachable := c.probeReplicas(ctx, log)
	// Only a leader knows the voters of a move, and one that is a loan has an unreachable replica throughout.
	if !log.Moving && log.MayHaveQuorumWithout(reachable) {
		return fmt.Errorf("%w: the change is recorded, but the replicas of log %q on %s have not confirmed it, "+
			"and the log keeps its former settings until it has a majority",
			catalog.ErrPrecondition, log.Name, formatUnconfirmedNodes(state, log, reachable))
	}
	return c.confirmLeaderSettings(ctx, state.Position(), log, slices.Collect(maps.Keys(reachable)))
}

// confirmLeaderSettings waits until one of nodes leads log and has committed the settings of position.
func (c *Cluster) confirmLeaderSettings(ctx context.Context, position catalog.Position, log *catalog.Log, nodes []ids.NodeID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isConfirmed atomic.Bool
	rpc.CallClusterService(ctx, c.dialNode, nodes, catalogsync.CatalogTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (struct{}, error) {
			request := &clusterv1.ConfirmSettingsRequest{
				Recipient: client.NewRecipient(position.HistoryID), Version: position.Version, LogId: uint64(log.ID),
			}
			for {
				_, err := client.ConfirmSettings(ctx, request)
				if err == nil {
					isConfirmed.Store(true)
					cancel()
				}
				if !timer.Wait(ctx, catalogsync.RetryDelay) {
					return struct{}{}, err
				}
			}
		})
	if !isConfirmed.Load() {
		return fmt.Errorf("%w: the change is recorded, but no leader of log %q has confirmed it, "+
			"and the log keeps its former settings until one does", catalog.ErrPrecondition, log.Name)
	}
	return nil
}

func (v *service) ConfirmSettings(
	ctx context.Context, request *clusterv1.ConfirmSettingsRequest,
) (*clusterv1.ConfirmSettingsResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	position := catalog.Position{HistoryID: request.Recipient.GetCatalogHistoryId(), Version: request.Version}
	if err := s.waitForSettings(ctx, position); err != nil {
		return nil, ConvertError(err)
	}
	var isCommitted bool
	err = s.node.InspectReplica(ctx, ids.LogID(request.LogId), true, func(r *replica.Replica) { isCommitted = r.HasCommittedSettings() })
	if err == nil && !isCommitted {
		err = fmt.Errorf("%w: log_id=%d has not committed its settings", ErrUnavailable, request.LogId)
	}
	return &clusterv1.ConfirmSettingsResponse{}, ConvertError(err)
}

// waitForSettings returns once the local replicas have the settings of the catalog at expected. From ids.ClusterVersion4 on, an
// entry of the log makes them durable, so it does not wait for a full disk to save that catalog.
func (s *session) waitForSettings(ctx context.Context, expected catalog.Position) error {
	var hasSettings bool
	err := s.reconciledChanged.WaitUntil(ctx, func() bool {
		saved, newest := s.reconciled.Load(), s.retentionCatalog.Load()
		hasSettings = saved != nil && saved.ClusterVersion() >= ids.ClusterVersion4 && saved.HistoryID() == expected.HistoryID &&
			newest.HistoryID() == expected.HistoryID && newest.Version >= expected.Version
		return hasSettings || (saved != nil && !expected.IsAfter(saved.Position()))
	})
	if err == nil && !hasSettings {
		_, err = s.waitForPosition(ctx, expected)
	}
	return err
}

// FindExpiredOffset asks leader for the end of the records of log that are older than maxAge in log time.
func (c *Cluster) FindExpiredOffset(
	ctx context.Context, log ids.LogID, leader ids.NodeID, maxAge time.Duration,
) (uint64, error) {
	client, err := c.dialNode(leader)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogsync.CatalogTimeout)
	defer cancel()
	response, err := client.FindExpiredOffset(ctx, &clusterv1.FindExpiredOffsetRequest{
		Recipient: client.Recipient, LogId: uint64(log), RetentionNanos: maxAge.Nanoseconds(),
	})
	return response.GetNextOffset(), err
}

func (v *service) FindExpiredOffset(
	ctx context.Context, request *clusterv1.FindExpiredOffsetRequest,
) (*clusterv1.FindExpiredOffsetResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	offset, err := s.node.FindExpiredOffset(ctx, ids.LogID(request.LogId), time.Duration(request.RetentionNanos))
	return &clusterv1.FindExpiredOffsetResponse{NextOffset: offset}, ConvertError(err)
}

// ConvertSettings returns a log's settings in their API form.
func ConvertSettings(settings catalog.Settings) *weirv1.LogSettings {
	return &weirv1.LogSettings{
		RetentionBytes:      settings.RetentionBytes,
		RetentionMs:         uint64(settings.RetentionAge.Milliseconds()),
		IdempotencyWindowMs: uint64(settings.IdempotencyWindow.Milliseconds()),
		KafkaLogAppendTime:  settings.UsesLogAppendTime,
		LeaderZone:          settings.LeaderZone.String(),
		KafkaConfig:         settings.KafkaConfig.ToMap(),
		Protected:           settings.IsProtected,
	}
}
