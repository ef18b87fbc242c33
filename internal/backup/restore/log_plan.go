package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// LogPlan is what a restore makes of one log.
type LogPlan struct {
	catalog.RestoreSource
	FirstOffset uint64
	// SizeBytes is that of the retained records.
	SizeBytes uint64
	// Err is why the log cannot be restored.
	Err error
	// Warning, unless it is nil, is why an earlier state than the requested one is restored.
	Warning error
	// MayLoseKeys means that the source may have had live idempotency keys below FirstOffset, which no key object has.
	MayLoseKeys bool
}

var errFirstUpload = fmt.Errorf("%w: the first upload of the log has not ended", bucket.ErrGap)

// isLoss reports whether err shows that the backup lacks something, as opposed to a failure of the store or the keyring.
func isLoss(err error) bool {
	return bucket.IsDamage(err) || errors.Is(err, bucket.ErrGap) || errors.Is(err, objectstore.ErrNotFound) ||
		errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrDiverged)
}

// planLog fills plan, which has its Log. It returns the state to restore, or nil for an empty log.
func (p *Plan) planLog(ctx context.Context, index *bucket.Index, plan *LogPlan) (*State, error) {
	streams, err := index.OpenStreams(ctx, plan.Log.ID, func(r bucket.Range) bool { return p.isListingEnough(plan.Log, r) })
	if err != nil {
		return nil, err
	} else if len(streams) == 0 && plan.Log.Origin != nil {
		return p.planFromOrigin(ctx, plan)
	} else if len(streams) == 0 {
		return nil, nil
	}
	for _, stream := range streams {
		for _, r := range stream.Ranges {
			plan.MaxOffset = max(plan.MaxOffset, r.End.Offset)
		}
		// After a loss of the parent, the stream lacks its beginning.
		if err := p.sources.attachParent(ctx, stream, selectParent(plan.Log, stream)); err != nil && !isLoss(err) {
			return nil, err
		}
	}
	streams, err = p.removeReplacedHistories(ctx, streams, plan.Log)
	if err != nil {
		return nil, err
	}
	state, err := p.selectState(ctx, streams, plan)
	if errors.Is(err, errFirstUpload) && plan.Log.Origin != nil {
		return p.planFromOrigin(ctx, plan)
	} else if err != nil || (state.baseIndex == 0 && state.Extent.End.Offset == state.Sequencer.FirstOffset()) {
		return nil, err
	}
	plan.describeState(state)
	plan.adoptRaisedLimits(state.Sequencer.Settings())
	plan.IsWhole = plan.IsDeleted && state.minOpenHistoryID > p.Latest.HistoryID() && plan.Warning == nil
	end, history := state.Extent.End, state.stream.History
	segmentByte, segmentIndex := state.stream.FindSegmentEnd()
	plan.Origin = &catalog.Origin{
		StoreURL: p.request.StoreURL, ClusterID: p.Source.ClusterID(), LogID: plan.Log.ID, Generation: history.Generation, HistoryNonce: history.Nonce,
		CheckpointIndex: state.baseIndex, EndByte: end.Byte, EndOffset: end.Offset, StateHash: state.computeHash(),
		// Each replica of an internal log has all its records (H6), and frames of version 1 have no key files.
		IsInPlace:  !catalog.IsInternalLog(plan.Log.Name) && state.Sequencer.IsUpgraded() && state.Sequencer.FirstOffset() < end.Offset,
		NeedsTails: segmentByte < end.Byte || segmentIndex != state.baseIndex,
	}
	if state.stream.Parent != nil {
		plan.Origin.Parent = selectParent(plan.Log, state.stream)
	}
	return state, nil
}

func (plan *LogPlan) describeState(state *State) {
	plan.FirstOffset, plan.NextOffset = state.Sequencer.FirstOffset(), state.Extent.End.Offset
	plan.MayLoseKeys, plan.SizeBytes = state.MayLoseKeys(), state.Sequencer.RetainedBytes()
}

// adoptRaisedLimits raises the limits of Log to checkpointed if those are newer. The catalog has uploads of its own, which may lag.
func (plan *LogPlan) adoptRaisedLimits(checkpointed sequencer.Settings) {
	log := *plan.Log
	if !checkpointed.Revision.IsAfter(sequencer.Revision{HistoryID: log.SettingsHistoryID, Version: log.SettingsVersion}) {
		return
	}
	limits := &log.Settings
	listed := sequencer.Settings{
		Retention: sequencer.Retention{MaxBytes: limits.RetentionBytes, MaxAge: limits.RetentionAge}, KeyWindow: limits.IdempotencyWindow,
	}
	raised := listed.ApplyDefaults().RaiseLimits(checkpointed, sequencer.AllLimits)
	limits.RetentionBytes, limits.RetentionAge, limits.IdempotencyWindow = raised.Retention.MaxBytes, raised.Retention.MaxAge, raised.KeyWindow
	plan.Log = &log
}

// isListingEnough reports whether the plan of log needs no segment object that is listed after r. After a forced recovery, it compares
// all histories.
func (p *Plan) isListingEnough(log *catalog.Log, r bucket.Range) bool {
	if count := len(log.Recoveries); p.request.ReadConcurrency > 0 || (count > 0 && log.Recoveries[count-1].Survivor != 0) {
		return false
	} else if count == 0 && r.History.Generation > 0 {
		return false // It may be of a recovered copy of the cluster.
	}
	isCopy := log.Origin != nil && r.End.Byte < log.Origin.EndByte
	return isCopy || (r.CheckpointIndex != 0 && (p.request.ToTime.IsZero() || r.CaptureTime <= p.request.ToTime.UnixNano()))
}

// selectParent returns the origin of log without its voters if stream still depends on it, and otherwise nil.
func selectParent(log *catalog.Log, stream *bucket.Stream) *catalog.Origin {
	if segmentByte, _ := stream.FindSegmentEnd(); log.Origin == nil || !log.Origin.IsInPlace || segmentByte >= log.Origin.EndByte {
		return nil
	}
	parent := *log.Origin
	parent.Voters = nil
	return &parent
}

// planFromOrigin repeats the restore of a log that has uploaded no checkpoint since.
func (p *Plan) planFromOrigin(ctx context.Context, plan *LogPlan) (*State, error) {
	state, err := BuildState(ctx, p.sources, plan.Log.Origin)
	if err != nil {
		return nil, fmt.Errorf("the log was restored from cluster %s, and has not been uploaded since: %w", plan.Log.Origin.ClusterID, err)
	}
	plan.describeState(state)
	plan.Origin = new(*plan.Log.Origin)
	return state, nil
}

// DependsOnOrigin reports whether the log's own objects lack records that the source of its earlier restore has.
func (plan *LogPlan) DependsOnOrigin() bool {
	return plan.Origin != nil && (plan.Origin.Parent != nil || plan.Origin.LogID != plan.Log.ID)
}

// removeReplacedHistories removes the streams that precede the history of log in streams, although its last forced recovery has
// replaced them: a restored directory may lack earlier recoveries, and then continues in their generation or a lower one.
// A recovery chooses a random MinOffset, which identifies its history. A higher generation is newer than log if it has uploaded since that
// recovery and since the catalog. Otherwise it is of another copy of the cluster.
func (p *Plan) removeReplacedHistories(ctx context.Context, streams []*bucket.Stream, log *catalog.Log) ([]*bucket.Stream, error) {
	if len(streams) == 1 {
		return streams, nil
	}
	var recoveryTime time.Time
	if len(log.Recoveries) > 0 {
		recoveryTime = log.Recoveries[len(log.Recoveries)-1].Time()
	}
	isAfterRecovery := func(r bucket.Range) bool {
		captureTime := time.Unix(0, r.CaptureTime)
		return captureTime.After(recoveryTime) && captureTime.After(p.catalogTime)
	}
	for index, stream := range streams {
		state, err := p.loadAnyCheckpoint(ctx, stream, listCheckpoints(stream))
		if err != nil {
			return nil, err
		}
		if state != nil && state.Sequencer.MinOffset() == log.MinOffset() {
			newer := slices.DeleteFunc(slices.Clone(streams[:index]), func(other *bucket.Stream) bool {
				return other.History.Generation == stream.History.Generation || !slices.ContainsFunc(other.Ranges, isAfterRecovery)
			})
			return append(newer, streams[index:]...), nil
		}
	}
	return streams, nil
}

// loadAnyCheckpoint returns the state in the first intact one of checkpoints, even if its records are incomplete, or nil.
func (p *Plan) loadAnyCheckpoint(ctx context.Context, stream *bucket.Stream, checkpoints []bucket.Range) (*State, error) {
	for _, base := range checkpoints {
		state, err := loadCheckpoint(ctx, p.Source, stream, base)
		if err != nil && !isLoss(err) {
			return nil, err
		} else if state != nil {
			return state, nil
		}
	}
	return nil, nil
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
				return state, p.finishState(ctx, state, plan)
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
		return nil, errFirstUpload
	}
	if plan.Log.Origin != nil {
		plan.Warning = errors.New("it has no checkpoint between its own restore and the requested time")
		return nil, errFirstUpload
	}
	state, err := p.selectBeginning(ctx, streams[len(streams)-1])
	if err != nil {
		return nil, err
	}
	return state, p.finishState(ctx, state, plan)
}

// selectBeginning returns the state before the first frame of stream, for a requested time that precedes all checkpoints.
func (p *Plan) selectBeginning(ctx context.Context, stream *bucket.Stream) (*State, error) {
	state, err := loadBeginning(ctx, p.Source, stream)
	if err != nil || state.Extent.Start.Byte == 0 {
		return state, err
	}
	if startTime := time.Unix(0, state.Extent.Start.Timestamp); startTime.After(p.request.ToTime) {
		return nil, fmt.Errorf("%w: it has no record of the log before %s", bucket.ErrGap, startTime.UTC().Format(time.RFC3339))
	}
	// Only the oldest checkpoint shows whether retention has removed the earlier records, or the store has lost them.
	checkpoints := listCheckpoints(stream)
	slices.Reverse(checkpoints)
	oldest, err := p.loadAnyCheckpoint(ctx, stream, checkpoints)
	if oldest != nil && oldest.Sequencer.FirstOffset() < state.Extent.Start.Offset {
		return nil, fmt.Errorf("%w: no object has the records before offset %d, and the log begins at %d",
			bucket.ErrGap, state.Extent.Start.Offset, oldest.Sequencer.FirstOffset())
	}
	return state, err
}

// finishState adds the records up to the requested time. The latest state ends at its checkpoint, which has the producers.
func (p *Plan) finishState(ctx context.Context, state *State, plan *LogPlan) error {
	if p.request.ToTime.IsZero() {
		return state.finish(ctx, state.Extent.End.Byte, nil)
	}
	endByte, hasLaterFrame := state.stream.FindEndByte(state.Extent.End.Byte), false
	err := state.finish(ctx, endByte, func(frame store.FrameInfo) bool {
		hasLaterFrame = frame.End.Timestamp > p.request.ToTime.UnixNano()
		return !hasLaterFrame
	})
	if ranges := state.stream.Ranges; !hasLaterFrame && ranges[len(ranges)-1].Start.Byte > endByte && plan.Warning == nil {
		plan.Warning = fmt.Errorf("%w: no object has the next records, which may precede the requested time", bucket.ErrGap)
	}
	return err
}
