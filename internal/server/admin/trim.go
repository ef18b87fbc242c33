package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// trimTimeout limits the wait for an object store that fails.
const trimTimeout = 2 * time.Minute

// TrimLog removes the oldest records of a log that this node leads. Like retention, it keeps the record of a recent
// idempotency key, and waits until the backup has the records.
func (s *Service) TrimLog(ctx context.Context, request *weirv1.TrimLogRequest) (*weirv1.TrimLogResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, trimTimeout)
	defer cancel()
	firstOffset, err := s.trimLog(ctx, request)
	if _, isNotLeader := errors.AsType[*node.NotLeaderError](err); isNotLeader {
		err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, "node %s does not lead log %q", s.cluster.Name(), request.Name)
	}
	return &weirv1.TrimLogResponse{FirstOffset: firstOffset}, cluster.ConvertError(err)
}

func (s *Service) trimLog(ctx context.Context, request *weirv1.TrimLogRequest) (firstOffset uint64, err error) {
	local, err := s.getLocalNode()
	if err != nil {
		return 0, err
	}
	state, err := s.cluster.SyncCatalog(ctx)
	if err != nil {
		return 0, err
	}
	log, err := findTrimmableLog(state, request)
	if err != nil {
		return 0, err
	}
	for offset, hasTrimmed := request.BeforeOffset, false; ; {
		limits, err := fetchTrimLimits(ctx, local, log.ID)
		switch {
		case err != nil || offset <= limits.FirstOffset:
			return limits.FirstOffset, err
		case hasTrimmed:
			// The entry has reached only a mark of cluster version 3, or a forced recovery has lost it.
			return 0, fmt.Errorf("%w: log %q still begins at offset %d", cluster.ErrUnavailable, log.Name, limits.FirstOffset)
		case offset > limits.NextOffset:
			return 0, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
				"before_offset=%d exceeds next_offset=%d of log %q", offset, limits.NextOffset, log.Name)
		case offset > limits.RecentKeyOffset:
			return 0, fmt.Errorf("%w: log %q needs the record at offset %d for its recent idempotency key",
				catalog.ErrPrecondition, log.Name, limits.RecentKeyOffset)
		case offset > limits.UploadedOffset:
			s.Backup.RequestSegment(log.ID, offset)
			if !timer.Wait(ctx, pollInterval) {
				return 0, fmt.Errorf("the backup has log %q only below offset %d: %w", log.Name, limits.UploadedOffset, ctx.Err())
			}
		default:
			if err := s.markTrimmed(ctx, log); err != nil {
				return 0, err
			}
			if err := local.Trim(ctx, log.ID, offset); err != nil {
				return 0, err
			}
			hasTrimmed = true
		}
	}
}

func findTrimmableLog(state *catalog.State, request *weirv1.TrimLogRequest) (*catalog.Log, error) {
	log, err := state.FindLog(request.Name)
	if err := cmp.Or(catalog.ValidateLogName("log", request.Name), err); err != nil {
		return nil, err
	}
	if log.Deleting || (request.LogId != 0 && log.ID != ids.LogID(request.LogId)) {
		return nil, fmt.Errorf("%w: %q with log_id=%d", catalog.ErrLogNotFound, request.Name, request.LogId)
	}
	return log, cmp.Or(state.RequireClusterVersion("the removal of records", ids.ClusterVersion4), log.CheckUnprotected("the removal of records"))
}

// markTrimmed sets Log.IsTrimmed. It also checks the token and the protection again, which may have changed during an upload.
func (s *Service) markTrimmed(ctx context.Context, log *catalog.Log) error {
	_, err := s.commitChange(ctx, func(state *catalog.State) (catalog.Delta, error) {
		current, err := findTrimmableLog(state, &weirv1.TrimLogRequest{Name: log.Name, LogId: uint64(log.ID)})
		if err != nil || current.IsTrimmed {
			return catalog.Delta{}, err
		}
		marked := *current
		marked.IsTrimmed = true
		return catalog.Delta{PutLogs: []catalog.Log{marked}}, nil
	})
	return err
}

func fetchTrimLimits(ctx context.Context, local *node.Node, log ids.LogID) (sequencer.TrimLimits, error) {
	var limits sequencer.TrimLimits
	if err := local.InspectReplica(ctx, log, true, func(r *replica.Replica) { limits = r.FindTrimLimits() }); err != nil {
		return sequencer.TrimLimits{}, err
	}
	return limits, nil
}
