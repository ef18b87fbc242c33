package restore

// This file selects the state of a log at a requested time: the history that it then had, with the records whose timestamps are not
// later. A checkpoint only shortens the replay of those records, and supplies the cursors.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// formatTime returns an argument of --to-time.
func formatTime(unixNanos int64) string {
	return time.Unix(0, unixNanos).UTC().Format(time.RFC3339Nano)
}

// precedesRequestedTime reports whether the checkpoint of r has nothing that is later. Its two times are from different clocks.
func (p *Plan) precedesRequestedTime(r bucket.Range) bool {
	return p.request.ToTime.IsZero() || max(r.CaptureTime, r.End.Timestamp) <= p.request.ToTime.UnixNano()
}

func (l *logPlanner) isCapturedEarlier(r bucket.Range) bool {
	return r.CheckpointIndex != 0 && r.CaptureTime <= l.request.ToTime.UnixNano()
}

// selectStateAtTime returns nil if the log had no record or checkpoint then.
func (l *logPlanner) selectStateAtTime(ctx context.Context) (*State, error) {
	// The catalog may lack the last recovery, and the history of the last one may lack an earlier checkpoint.
	index := slices.IndexFunc(l.histories, func(h history) bool {
		return h.stream == l.current || slices.ContainsFunc(h.stream.Ranges, l.isCapturedEarlier)
	})
	var stream *bucket.Stream
	if index < 0 {
		index = len(l.histories) - 1
	}
	if index >= 0 {
		stream = l.histories[index].stream
	}
	if err := l.checkNotReplaced(stream); err != nil {
		recoveryTime := findForcedRecovery(l.plan.Log).Time()
		return nil, fmt.Errorf("%w; a --to-time before %s restores the replaced history", err, formatTime(recoveryTime.UnixNano()))
	} else if stream == nil {
		return l.selectLatestState(ctx)
	}
	state, err := l.selectBase(ctx, index)
	if err == nil {
		state, err = l.replayFrames(ctx, state)
	}
	// A later history has the records that its recovery has kept, also those that the earlier one had yet to upload.
	for _, h := range slices.Backward(l.uploaded) {
		if err == nil && !l.hasLaterFrame && h.stream != stream {
			state, err = l.replayLaterHistory(ctx, state, h)
		}
	}
	if err != nil {
		return nil, err
	}
	l.warnOfClock(stream, state)
	if state.origin != l.plan.Log.Origin && state.base.CheckpointIndex == 0 && state.previous == nil && state.Extent.End.Offset == state.Sequencer.FirstOffset() {
		return nil, nil
	}
	return state, nil
}

// selectBase returns the latest state up to the requested time that the frames of the history at index continue.
func (l *logPlanner) selectBase(ctx context.Context, index int) (*State, error) {
	stream := l.histories[index].stream
	var lossErr error
	acceptState := func(state *State) (*State, error) {
		if lossErr != nil {
			l.addWarning("has the cursors that it had at offset %d, because %w", state.Extent.End.Offset, lossErr)
		}
		return state, nil
	}
	for _, h := range l.histories[index:] {
		for _, base := range listCheckpoints(h.stream) {
			if !l.precedesRequestedTime(base) {
				continue
			}
			state, err := l.loadBaseFor(ctx, stream, h, base)
			if err == nil && state != nil {
				return acceptState(state)
			} else if err != nil && !objectsource.IsLoss(err) {
				return nil, err
			} else if err != nil {
				lossErr = cmp.Or(lossErr, fmt.Errorf("the state at offset %d is incomplete: %w", base.End.Offset, err))
			}
		}
	}
	if l.plan.Log.Origin != nil {
		state, err := l.loadOrigin(ctx)
		if err == nil && state.Extent.End.Timestamp <= l.request.ToTime.UnixNano() {
			state, err = state.continueIn(stream)
			if err == nil {
				return acceptState(state)
			}
		}
		// The source may have been deleted since the log has copied it.
		if errors.Is(err, objectstore.ErrUnknown) {
			return nil, err
		}
		lossErr = cmp.Or(lossErr, err)
	}
	state, err := l.selectBeginning(ctx, stream)
	if err != nil {
		return nil, err
	}
	if len(l.plan.Log.Recoveries) > 0 || lossErr != nil {
		l.addWarning("has no cursors, because %w", cmp.Or(lossErr, errors.New("no checkpoint of its history precedes the requested time")))
	}
	return state, nil
}

// loadBaseFor returns the state in base, a checkpoint of h, for a replay of stream. It returns nil if a forced recovery has discarded it.
func (l *logPlanner) loadBaseFor(ctx context.Context, stream *bucket.Stream, h history, base bucket.Range) (*State, error) {
	if h.stream == stream {
		return l.loadState(ctx, h, base)
	} else if recovery := findForcedRecovery(l.plan.Log); recovery != nil && base.End.Offset > recovery.Offset {
		return nil, nil
	}
	state, err := l.loadState(ctx, h, base)
	if err != nil {
		return nil, err
	} else if isShared, err := hasPosition(ctx, stream, state.Extent.End); !isShared {
		return nil, err
	} else if err := state.finish(ctx, state.Extent.End.Byte, nil); err != nil {
		return nil, err
	}
	state.origin = l.describeOrigin(state, state.Extent.End.Byte)
	return state.continueIn(stream)
}

// hasPosition is false after a loss, because the frames of another history fail their verification like damaged ones.
func hasPosition(ctx context.Context, stream *bucket.Stream, position store.Position) (bool, error) {
	isShared, err := stream.HasPosition(ctx, position)
	if objectsource.IsLoss(err) {
		return false, nil
	}
	return isShared, err
}

// selectBeginning returns the state before the first frame of stream.
func (l *logPlanner) selectBeginning(ctx context.Context, stream *bucket.Stream) (*State, error) {
	state, err := loadBeginning(ctx, stream)
	if err != nil || state.Extent.Start.Byte == 0 {
		return state, err
	}
	start := state.Extent.Start
	if start.Timestamp > l.request.ToTime.UnixNano() {
		return nil, fmt.Errorf("%w: it has no record of the log before %s", bucket.ErrGap, formatTime(start.Timestamp))
	}
	return state, state.checkTrimmed(ctx)
}

// checkTrimmed fails unless the first checkpoint after s shows that retention has removed the earlier records, and the store has not
// lost them.
func (s *State) checkTrimmed(ctx context.Context) error {
	start := s.Extent.Start
	checkpoints := slices.DeleteFunc(listCheckpoints(s.stream), func(r bucket.Range) bool { return r.End.Byte < start.Byte })
	slices.Reverse(checkpoints)
	next, err := s.loadAnyCheckpoint(ctx, checkpoints)
	if next != nil && next.Sequencer.FirstOffset() < start.Offset {
		return fmt.Errorf("%w: no object has the frames before offset %d, and the log begins at %d", bucket.ErrGap, start.Offset, next.Sequencer.FirstOffset())
	} else if next == nil && err == nil {
		return fmt.Errorf("%w: no object has the frames before offset %d", bucket.ErrGap, start.Offset)
	}
	return err
}

// replayFrames adds the records up to the requested time to state. It fails if the stream lacks any that may precede that time.
func (l *logPlanner) replayFrames(ctx context.Context, state *State) (*State, error) {
	stream, toTime := state.stream, l.request.ToTime.UnixNano()
	// No record up to completeTime follows the replayed ones.
	completeTime := max(state.base.CaptureTime, state.Extent.End.Timestamp)
	explainLoss := func(err error) error {
		return fmt.Errorf("%w; those records may precede the requested time, and --to-time %s restores the earlier ones", err, formatTime(completeTime))
	}
	for isSkipping := false; ; isSkipping = true {
		startByte, endByte := state.Extent.End.Byte, stream.FindEndByte(state.Extent.End.Byte)
		readByte := startByte
		isIncluded := func(frame store.FrameInfo) bool {
			l.hasLaterFrame = frame.End.Timestamp > toTime
			if !l.hasLaterFrame {
				readByte, completeTime = frame.End.Byte, max(completeTime, frame.End.Timestamp)
			}
			return !l.hasLaterFrame
		}
		err := state.finish(ctx, endByte, isIncluded)
		if objectsource.IsLoss(err) && completeTime >= toTime {
			err = state.finish(ctx, readByte, isIncluded)
			l.hasLaterFrame = true
		}
		if objectsource.IsLoss(err) {
			return nil, explainLoss(err)
		} else if err != nil {
			return nil, err
		}
		state.origin = l.describeOrigin(state, startByte)
		if previous := state.previous; previous != nil && previous.Extent.End.Offset == state.Extent.End.Offset {
			state = previous
		} else if isSkipping {
			if err := state.checkTrimmed(ctx); err != nil {
				return nil, err
			}
			l.warnOfTrim(state)
		}
		next, isFound := stream.FindRangeAfter(endByte)
		if l.hasLaterFrame || !isFound || completeTime >= toTime {
			return state, nil
		}
		state, err = state.continueIn(stream)
		if err == nil {
			err = state.skipTrimmedFrames(ctx, next)
		}
		if objectsource.IsLoss(err) {
			return nil, explainLoss(err)
		} else if err != nil {
			return nil, err
		}
	}
}

// replayLaterHistory returns state itself unless h has begun after the requested time, and continues state with records up to it. The
// generations do not show that order after a rollback.
func (l *logPlanner) replayLaterHistory(ctx context.Context, state *State, h history) (*State, error) {
	if slices.ContainsFunc(h.stream.Ranges, l.isCapturedEarlier) {
		return state, nil
	}
	checkpoint, err := h.loadAnyCheckpoint(ctx, listCheckpoints(h.stream))
	if checkpoint == nil || hasHadHistory(l.plan.Log, checkpoint.Sequencer.MinOffset()) {
		return state, err
	} else if isShared, err := hasPosition(ctx, h.stream, state.Extent.End); !isShared {
		return state, err
	}
	continued, err := state.continueIn(h.stream)
	if err != nil {
		return nil, err
	}
	return l.replayFrames(ctx, continued)
}

// hasHadHistory reports whether the creation or a recovery of log has begun the history with minOffset.
func hasHadHistory(log *catalog.Log, minOffset uint64) bool {
	return minOffset == log.FirstOffset || slices.ContainsFunc(log.Recoveries, func(r catalog.Recovery) bool { return r.ResumeOffset == minOffset })
}

// warnOfTrim follows a replay that has skipped trimmed frames. The time of the trim is unknown, unless the records had expired.
func (l *logPlanner) warnOfTrim(state *State) {
	previous, maxAge := state.previous, l.plan.Log.Settings.RetentionAge
	lastTime := previous.Extent.End.Timestamp
	hasExpired := maxAge > 0 && l.request.ToTime.Sub(time.Unix(0, lastTime)) >= maxAge
	if firstOffset := state.Sequencer.FirstOffset(); previous.Sequencer.FirstOffset() < firstOffset && !hasExpired {
		l.addWarning("begins at offset %d, because a trim around the requested time has removed the earlier records; --to-time %s restores those",
			firstOffset, formatTime(lastTime))
	}
}

// warnOfClock reports the records that were uploaded before the requested time, although their timestamps are later.
func (l *logPlanner) warnOfClock(stream *bucket.Stream, state *State) {
	for _, r := range listCheckpoints(stream) {
		if l.isCapturedEarlier(r) && r.End.Offset > state.Extent.End.Offset {
			l.addWarning("omits the offsets from %d to %d, whose timestamps are later although they were uploaded earlier, because a clock was wrong; "+
				"--to-time %s includes them", state.Extent.End.Offset, r.End.Offset, formatTime(r.End.Timestamp))
			return
		}
	}
}
