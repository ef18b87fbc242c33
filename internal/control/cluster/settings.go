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
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// ConfirmSettings fails if replicas of log id that do not have its present settings could form a quorum. They would
// keep removing records by the former retention. With isWindowRaised, it needs all replicas, because a newly elected
// leader applies its idempotency window without asking a majority for the settings. It then also extends the live keys.
func (c *Cluster) ConfirmSettings(ctx context.Context, id ids.LogID, isWindowRaised bool) error {
	state := c.Catalog()
	log := state.Log(id)
	if log == nil {
		return fmt.Errorf("%w: log_id=%d was deleted after the change", catalog.ErrLogNotFound, id)
	}
	reachable := slices.Collect(maps.Keys(c.probeReplicas(ctx, log)))
	confirmed := c.WaitForNodes(ctx, reachable, state.Position(), 0, catalogsync.CatalogTimeout)
	unconfirmedNames := formatUnconfirmedNodes(state, log, confirmed)
	if log.MayHaveQuorumWithout(confirmed) || (isWindowRaised && unconfirmedNames != "") {
		return fmt.Errorf("%w: the change is recorded, but the replicas of log %q on %s have not confirmed it, "+
			"and may follow the former settings until they reach the other nodes",
			catalog.ErrPrecondition, log.Name, unconfirmedNames)
	}
	// Nodes below this cluster version do not know the call.
	if state.ClusterVersion() < ids.ClusterVersion3 {
		if isWindowRaised {
			return fmt.Errorf("%w: the change is recorded, but the present idempotency keys of log %q keep their window "+
				"at cluster version %d; repeat the change after all nodes are upgraded",
				catalog.ErrPrecondition, log.Name, state.ClusterVersion())
		}
		return nil
	}
	return c.confirmLeaderSettings(ctx, state.Position(), log, slices.Collect(maps.Keys(confirmed)), isWindowRaised)
}

// confirmLeaderSettings waits until one of nodes leads log and has committed every trim that follows the former
// settings. Later leaders ask a majority for the settings first; see areSettingsCurrent.
func (c *Cluster) confirmLeaderSettings(
	ctx context.Context, position catalog.Position, log *catalog.Log, nodes []ids.NodeID, isWindowRaised bool,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isConfirmed atomic.Bool
	callClusterService(ctx, c, nodes, catalogsync.CatalogTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (struct{}, error) {
			request := &clusterv1.ConfirmSettingsRequest{
				Recipient: client.NewRecipient(position.HistoryID), Version: position.Version, LogId: uint64(log.ID),
				IsWindowRaised: isWindowRaised,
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
			"and a removal of records or idempotency keys by the former settings may still commit", catalog.ErrPrecondition, log.Name)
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
	if _, err := s.waitForPosition(ctx, position); err != nil {
		return nil, ConvertError(err)
	}
	var isPending bool
	inspect := func(r *replica.Replica) {
		isPending = r.HasPendingMaintenance()
		if request.IsWindowRaised && !r.ExtendKeys() {
			isPending = true
		}
	}
	err = s.node.InspectReplica(ctx, ids.LogID(request.LogId), true, inspect)
	if err == nil && isPending {
		err = fmt.Errorf("%w: log_id=%d has an uncommitted control entry", ErrUnavailable, request.LogId)
	}
	return &clusterv1.ConfirmSettingsResponse{}, ConvertError(err)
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
	response := &clusterv1.FindExpiredOffsetResponse{}
	err = s.node.InspectReplica(ctx, ids.LogID(request.LogId), true, func(r *replica.Replica) {
		response.NextOffset = r.FindExpiredOffset(time.Duration(request.RetentionNanos))
	})
	if err != nil {
		return nil, ConvertError(err)
	}
	return response, nil
}

// ConvertSettings returns a log's settings in their API form.
func ConvertSettings(settings catalog.Settings) *weirv1.LogSettings {
	return &weirv1.LogSettings{
		RetentionBytes:      settings.RetentionBytes,
		RetentionMs:         uint64(settings.RetentionAge.Milliseconds()),
		IdempotencyWindowMs: uint64(settings.IdempotencyWindow.Milliseconds()),
		KafkaLogAppendTime:  settings.UsesLogAppendTime,
	}
}
