package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// LogPlan is what a restore makes of one log.
type LogPlan struct {
	catalog.RestoreSource
	FirstOffset uint64
	// SizeBytes is that of the frames to copy.
	SizeBytes uint64
	// Err is why the log cannot be restored.
	Err error
	// Warning, unless it is nil, is why an earlier state than the requested one is restored.
	Warning error
}

// isLoss reports whether err shows that the backup lacks something, as opposed to a failure of the store or the keyring.
func isLoss(err error) bool {
	return bucket.IsDamage(err) || errors.Is(err, bucket.ErrGap) || errors.Is(err, objectstore.ErrNotFound) ||
		errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrDiverged)
}

// planLog fills plan, which has its Log. It returns the state to restore, or nil for an empty log.
func (p *Plan) planLog(ctx context.Context, index *bucket.Index, plan *LogPlan) (*State, error) {
	ranges, err := index.ListRanges(ctx, plan.Log.ID)
	if err != nil {
		return nil, err
	}
	for _, r := range ranges {
		plan.MaxOffset = max(plan.MaxOffset, r.End.Offset)
	}
	if origin := plan.Log.Origin; len(ranges) == 0 && origin != nil {
		return nil, fmt.Errorf("%w: the log was restored from cluster %s, and has not been uploaded since", bucket.ErrGap, origin.ClusterID)
	} else if len(ranges) == 0 {
		return nil, nil
	}
	state, err := p.selectState(ctx, p.Source.SplitHistories(ranges), plan)
	if err != nil || (state.baseIndex == 0 && state.Extent.End.Offset == state.Start.Offset) {
		return nil, err
	}
	plan.FirstOffset, plan.NextOffset = state.Sequencer.FirstOffset(), state.Extent.End.Offset
	plan.SizeBytes = state.Extent.End.Byte - state.Start.Byte
	plan.Origin = &catalog.Origin{
		StoreURL: p.request.StoreURL, ClusterID: p.Source.ClusterID(), LogID: plan.Log.ID, HistoryNonce: state.stream.History.Nonce,
		CheckpointIndex: state.baseIndex, EndByte: state.Extent.End.Byte, StateHash: state.computeHash(),
	}
	return state, nil
}

// selectState starts from the latest checkpoint, up to the requested time, whose records are complete.
func (p *Plan) selectState(ctx context.Context, streams []*bucket.Stream, plan *LogPlan) (*State, error) {
	toTime := p.request.ToTime
	for _, stream := range streams {
		for _, base := range listCheckpoints(stream) {
			if !toTime.IsZero() && base.CaptureTime > toTime.UnixNano() {
				continue
			}
			state, err := loadCheckpoint(ctx, p.Source, stream, base)
			if err == nil {
				return state, p.finishState(ctx, state)
			} else if !isLoss(err) {
				return nil, err
			}
			if plan.Warning == nil {
				plan.Warning = fmt.Errorf("the state at offset %d is incomplete: %w", base.End.Offset, err)
			}
		}
	}
	if plan.Warning != nil {
		return nil, plan.Warning
	} else if toTime.IsZero() {
		return nil, fmt.Errorf("%w: the first upload of the log has not ended", bucket.ErrGap)
	}
	state, err := loadBeginning(ctx, p.Source, streams[len(streams)-1])
	if err != nil {
		return nil, err
	}
	if startTime := time.Unix(0, state.Start.Timestamp); state.Start.Byte > 0 && startTime.After(toTime) {
		return nil, fmt.Errorf("%w: it has no record of the log before %s", bucket.ErrGap, startTime.UTC().Format(time.RFC3339))
	}
	return state, p.finishState(ctx, state)
}

// finishState adds the records up to the requested time. The latest state ends at its checkpoint, which has the producers.
func (p *Plan) finishState(ctx context.Context, state *State) error {
	endByte := state.Extent.End.Byte
	if !p.request.ToTime.IsZero() {
		endByte = state.stream.FindEndByte(endByte)
	}
	return state.finish(ctx, endByte, func(frame store.FrameInfo) bool { return frame.End.Timestamp <= p.request.ToTime.UnixNano() })
}
