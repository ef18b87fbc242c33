package restore

// This file plans one log, and selects its latest state.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// LogPlan is what a restore makes of one log.
type LogPlan struct {
	catalog.RestoreSource
	FirstOffset uint64
	// SizeBytes is that of the retained records.
	SizeBytes uint64
	// Err is why the log cannot be restored.
	Err error
	// Warnings say what the restored log lacks. Each continues a sentence that begins with the log's name.
	Warnings []error
	// MayLoseKeys means that the source may have had live idempotency keys below FirstOffset, which no key object has.
	MayLoseKeys bool
	// CheckpointIndex is that of the uploaded checkpoint from which the log's own state is built, or 0.
	CheckpointIndex uint64
}

var errFirstUpload = fmt.Errorf("%w: the first upload of the log has not ended", bucket.ErrGap)

// logPlanner fills one LogPlan.
type logPlanner struct {
	*Plan
	plan *LogPlan
	// uploaded has all histories of the log in the backup, the latest first. histories lacks those that it has never continued.
	uploaded, histories []history
	// current is the stream of the history that the catalog's entry names, or nil.
	current *bucket.Stream
	// hasLaterFrame means that the last replay has reached a frame after the requested time.
	hasLaterFrame bool
}

// planLog fills plan, which has its Log. It returns the state to restore, or nil for an empty log.
func (p *Plan) planLog(ctx context.Context, index *bucket.Index, plan *LogPlan) (state *State, err error) {
	l := &logPlanner{Plan: p, plan: plan}
	if err := l.openHistories(ctx, index); err != nil {
		return nil, err
	}
	if p.request.ToTime.IsZero() {
		state, err = l.selectLatestState(ctx)
	} else {
		state, err = l.selectStateAtTime(ctx)
	}
	if err != nil || state == nil {
		return nil, err
	}
	plan.FirstOffset, plan.NextOffset = state.Sequencer.FirstOffset(), state.Extent.End.Offset
	plan.MayLoseKeys, plan.SizeBytes = state.MayLoseKeys(), state.Sequencer.RetainedBytes()
	plan.Origin = new(*state.origin)
	plan.Origin.HasToTime = !p.request.ToTime.IsZero()
	if state.origin != plan.Log.Origin {
		plan.CheckpointIndex = state.base.CheckpointIndex
		plan.IsWhole = plan.IsDeleted && state.minOpenHistoryID > p.Latest.HistoryID() && len(plan.Warnings) == 0
		plan.adoptRaisedLimits(state.Sequencer.Settings())
	}
	return state, nil
}

func (l *logPlanner) addWarning(format string, arguments ...any) {
	l.plan.Warnings = append(l.plan.Warnings, fmt.Errorf(format, arguments...))
}

// adoptRaisedLimits raises the limits of Log to checkpointed if those are newer. The catalog has uploads of its own, which may lag.
func (plan *LogPlan) adoptRaisedLimits(checkpointed sequencer.Settings) {
	if checkpointed.Revision.IsAfter(sequencer.Revision{HistoryID: plan.Log.SettingsHistoryID, Version: plan.Log.SettingsVersion}) {
		plan.Log = raiseLimits(plan.Log, checkpointed)
	}
}

func getLimits(log *catalog.Log) sequencer.Settings {
	limits := &log.Settings
	return sequencer.Settings{
		Retention: sequencer.Retention{MaxBytes: limits.RetentionBytes, MaxAge: limits.RetentionAge}, KeyWindow: limits.IdempotencyWindow,
	}.ApplyDefaults()
}

// raiseLimits returns a copy of log whose limits are at least those of other.
func raiseLimits(log *catalog.Log, other sequencer.Settings) *catalog.Log {
	raised := getLimits(log).RaiseLimits(other, sequencer.AllLimits)
	log = new(*log)
	limits := &log.Settings
	limits.RetentionBytes, limits.RetentionAge, limits.IdempotencyWindow = raised.Retention.MaxBytes, raised.Retention.MaxAge, raised.KeyWindow
	return log
}

// DependsOnOrigin reports whether the log's own objects lack records that the source of its earlier restore has.
func (plan *LogPlan) DependsOnOrigin() bool {
	for origin := range plan.Origin.Ancestors {
		if source := plan.Log.Origin; source != nil && origin.HistoryNonce == source.HistoryNonce {
			return true
		}
	}
	return false
}

// describeOrigin names state, which has just been finished from stream byte startByte on.
func (l *logPlanner) describeOrigin(state *State, startByte uint64) *catalog.Origin {
	end, firstOffset := state.Extent.End, state.Sequencer.FirstOffset()
	origin := l.describeHistory(state.history, firstOffset, end)
	origin.CheckpointIndex, origin.FirstOffset, origin.StateHash = state.base.CheckpointIndex, state.raisedFirstOffset, state.computeHash()
	// Each replica of an internal log has all its records (H6), and frames of version 1 have no key files.
	origin.IsInPlace = !catalog.IsInternalLog(l.plan.Log.Name) && state.Sequencer.IsUpgraded() && firstOffset < end.Offset
	// The replay may have taken frames from a tail object whose segment object is damaged.
	isReplayedTail := func(r bucket.Range) bool {
		return !r.IsSegment() && max(r.Start.Byte, startByte) < min(r.End.Byte, end.Byte)
	}
	origin.NeedsTails = origin.NeedsTails || (origin.CheckpointIndex != 0 && !state.base.IsSegment()) || slices.ContainsFunc(state.stream.Ranges, isReplayedTail)
	return origin
}

// loadOrigin returns the state from which the log was restored.
func (l *logPlanner) loadOrigin(ctx context.Context) (state *State, err error) {
	origin := l.plan.Log.Origin
	stream, err := l.sources.openStream(ctx, origin)
	if err == nil {
		state, err = rebuildState(ctx, stream, origin)
	}
	if err == nil {
		err = state.checkRecords()
	}
	if err != nil {
		return nil, fmt.Errorf("the log was restored from cluster %s, and has no complete state of its own: %w", origin.ClusterID, err)
	}
	return state, nil
}

// checkRecords fails with bucket.ErrGap if the listed objects lack a record of s.
func (s *State) checkRecords() error {
	return s.stream.CheckListedRanges(s.Sequencer.FirstOffset(), s.Extent.End)
}

// selectLatestState returns the newest state whose records are complete, and warns if the backup shows a later one.
func (l *logPlanner) selectLatestState(ctx context.Context) (*State, error) {
	// newest is the first readable checkpoint that is incomplete, and lossErr describes the first that is not restored.
	var newest *State
	var lossErr error
	for _, h := range l.histories {
		for _, base := range listCheckpoints(h.stream) {
			state, err := l.loadState(ctx, h, base)
			if err == nil {
				return l.finishLatestState(ctx, state, lossErr)
			} else if !objectsource.IsLoss(err) {
				return nil, err
			}
			newest, lossErr = cmp.Or(newest, state), cmp.Or(lossErr, fmt.Errorf("the state at offset %d is incomplete: %w", base.End.Offset, err))
		}
	}
	if l.plan.Log.Origin != nil {
		if state, err := l.loadOrigin(ctx); err == nil {
			l.warnOfLaterState(state, lossErr)
			return state, nil
		} else if newest == nil || !objectsource.IsLoss(err) {
			return nil, errors.Join(lossErr, err)
		}
	}
	if newest != nil {
		return l.beginAfterGap(ctx, newest)
	} else if len(l.histories) > 0 {
		return nil, cmp.Or(lossErr, errFirstUpload)
	} else if l.plan.Log.NeedsReupload {
		l.addWarning("has no records, because the store had lost its objects, and their upload after 'weir backup init' had not begun")
	}
	return nil, nil
}

// finishLatestState adds no frames, because only a checkpoint has the producers.
func (l *logPlanner) finishLatestState(ctx context.Context, state *State, lossErr error) (*State, error) {
	if err := state.finish(ctx, state.Extent.End.Byte, nil); err != nil {
		return nil, err
	}
	state.origin = l.describeOrigin(state, state.Extent.End.Byte)
	l.warnOfLaterState(state, lossErr)
	return state, nil
}

func (l *logPlanner) warnOfLaterState(state *State, lossErr error) {
	endOffset := state.Extent.End.Offset
	if lossErr == nil && state.Sequencer.FirstOffset() < endOffset {
		lossErr = l.checkNotReplaced(state.stream)
	}
	// A verification waits for an unfinished upload, and compares the ends itself.
	if lossErr == nil && l.request.ReadConcurrency == 0 {
		lossErr = l.checkNoLaterRecords(state)
	}
	if lossErr != nil {
		l.addWarning("ends at offset %d, because %w", endOffset, lossErr)
	}
}

// checkNoLaterRecords fails if the history of state, or a later one, has records after it, which no checkpoint follows.
func (l *logPlanner) checkNoLaterRecords(state *State) error {
	last := state.Extent.End
	for _, h := range l.histories {
		for _, r := range h.stream.Ranges {
			if r.End.Offset > last.Offset {
				last = r.End
			}
		}
		if h.stream.History == state.stream.History {
			break
		}
	}
	if last == state.Extent.End {
		return nil
	}
	return fmt.Errorf("the upload of the records up to offset %d has not ended; --to-time %s includes those that follow without a gap",
		last.Offset, formatTime(last.Timestamp))
}

// beginAfterGap keeps the records of state that follow its last gap. The alternative is no record at all.
func (l *logPlanner) beginAfterGap(ctx context.Context, state *State) (*State, error) {
	start, gapErr := state.FindRetainedStart(ctx)
	if !errors.Is(gapErr, bucket.ErrGap) || start.Offset == state.Extent.End.Offset {
		return state, cmp.Or(gapErr, errFirstUpload)
	}
	state.raisedFirstOffset = start.Offset
	l.addWarning("lacks the offsets from %d to %d and all earlier idempotency keys, because %w", state.Sequencer.FirstOffset(), start.Offset, gapErr)
	return l.finishLatestState(ctx, state, nil)
}
