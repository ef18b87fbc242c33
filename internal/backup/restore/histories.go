package restore

// This file compares the histories of a log in the backup with its entry in the catalog.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// openHistories sets uploaded, histories and current.
func (l *logPlanner) openHistories(ctx context.Context, index *bucket.Index) error {
	streams, err := index.OpenStreams(ctx, l.plan.Log.ID, l.isListingEnough)
	if err != nil {
		return err
	}
	for _, stream := range streams {
		for _, r := range stream.Ranges {
			l.plan.MaxOffset = max(l.plan.MaxOffset, r.End.Offset)
		}
		h := history{stream: stream, parent: selectParent(l.plan.Log, stream)}
		if err := l.sources.attachParent(ctx, stream, h.parent); err != nil {
			// After a loss of the parent, the stream lacks its beginning.
			h.parent, stream.Parent = nil, nil
			if !objectsource.IsLoss(err) {
				h.parentErr = err
			}
		}
		l.uploaded = append(l.uploaded, h)
	}
	return l.removeReplacedHistories(ctx)
}

// findForcedRecovery returns the recovery that has begun the present history of log, unless its creation or a restore has.
func findForcedRecovery(log *catalog.Log) *catalog.Recovery {
	if count := len(log.Recoveries); count > 0 && log.Recoveries[count-1].Survivor != 0 {
		return &log.Recoveries[count-1]
	}
	return nil
}

// isListingEnough reports whether the plan needs no segment object that is listed after r. Only an object of the log's first history
// can show that, and after a forced recovery the plan compares all histories. A store that has lost objects may have gaps anywhere.
func (l *logPlanner) isListingEnough(r bucket.Range) bool {
	log := l.plan.Log
	var firstGeneration uint32
	if log.Origin != nil {
		firstGeneration = log.Origin.Generation + 1
	}
	if l.request.ReadConcurrency > 0 || log.NeedsReupload || findForcedRecovery(log) != nil || r.History.Generation != firstGeneration {
		return false
	}
	isCopy := log.Origin != nil && r.End.Byte < log.Origin.EndByte
	return isCopy || (r.CheckpointIndex != 0 && l.precedesRequestedTime(r))
}

// selectParent returns the origin of log without its voters if stream still depends on it, and otherwise nil.
func selectParent(log *catalog.Log, stream *bucket.Stream) *catalog.Origin {
	if log.Origin == nil || !log.Origin.IsInPlace || stream.FindSegmentEnd() >= log.Origin.EndByte {
		return nil
	}
	parent := *log.Origin
	parent.Voters = nil
	return &parent
}

// removeReplacedHistories removes the streams that precede the history of the log in uploaded, although its last forced recovery has
// replaced them: a restored directory may lack earlier recoveries, and then continues in their generation or a lower one.
// A recovery chooses a random MinOffset, which identifies its history. A higher generation is newer than the log if it has uploaded since that
// recovery and since the catalog. Otherwise it is of another copy of the cluster.
func (l *logPlanner) removeReplacedHistories(ctx context.Context) error {
	log := l.plan.Log
	l.histories = l.uploaded
	if len(l.uploaded) == 1 && findForcedRecovery(log) == nil {
		return nil
	}
	var recoveryTime time.Time
	if len(log.Recoveries) > 0 {
		recoveryTime = log.Recoveries[len(log.Recoveries)-1].Time()
	}
	isAfterRecovery := func(r bucket.Range) bool {
		captureTime := time.Unix(0, r.CaptureTime)
		return captureTime.After(recoveryTime) && captureTime.After(l.catalogTime)
	}
	for index, h := range l.uploaded {
		state, err := h.loadAnyCheckpoint(ctx, listCheckpoints(h.stream))
		if err != nil {
			return err
		}
		if state != nil && state.Sequencer.MinOffset() == log.MinOffset() {
			newer := slices.DeleteFunc(slices.Clone(l.uploaded[:index]), func(other history) bool {
				return other.stream.History.Generation == h.stream.History.Generation || !slices.ContainsFunc(other.stream.Ranges, isAfterRecovery)
			})
			l.histories, l.current = append(newer, l.uploaded[index:]...), h.stream
			break
		}
	}
	return nil
}

// checkNotReplaced fails if stream, which may be nil, has ended before the log's last forced recovery.
func (l *logPlanner) checkNotReplaced(stream *bucket.Stream) error {
	recovery := findForcedRecovery(l.plan.Log)
	if recovery == nil {
		return nil
	}
	isAfterRecovery := func(r bucket.Range) bool { return r.CheckpointIndex != 0 && r.CaptureTime > recovery.Time().UnixNano() }
	if stream != nil && ((l.current != nil && stream.History == l.current.History) || slices.ContainsFunc(stream.Ranges, isAfterRecovery)) {
		return nil
	}
	return fmt.Errorf("%w: it has no state from after the forced recovery at %s", bucket.ErrGap, formatTime(recovery.Time().UnixNano()))
}

// loadAnyCheckpoint returns the state in the first intact one of checkpoints, even if its records are incomplete, or nil.
func (h history) loadAnyCheckpoint(ctx context.Context, checkpoints []bucket.Range) (*State, error) {
	for _, base := range checkpoints {
		if state, err := h.loadCheckpoint(ctx, base); !objectsource.IsLoss(err) {
			return state, err
		}
	}
	return nil, nil
}

// loadState returns the state in base, with bucket.ErrGap if the listed objects lack some of its records. Until a history has its own
// copy of the records from before a forced recovery, it reads them from the former one, as its replicas do.
func (l *logPlanner) loadState(ctx context.Context, h history, base bucket.Range) (*State, error) {
	state, err := h.loadCheckpoint(ctx, base)
	if err != nil {
		return nil, err
	}
	former := state.Sequencer.FormerUploads()
	index := slices.IndexFunc(l.uploaded, func(other history) bool { return other.stream.History.Nonce == former.Nonce })
	if index >= 0 && h.stream.FindSegmentEnd() < former.EndByte {
		end := store.Position{Byte: former.EndByte, Offset: former.EndOffset}
		state.stream = h.stream.WithParent(l.uploaded[index].stream, end.Byte)
		state.parent = l.describeHistory(l.uploaded[index], state.Sequencer.FirstOffset(), end)
		state.parentErr = l.uploaded[index].parentErr
	}
	if state.parent != nil {
		// The log drops its dependency with the object that passes the parent's end, which may lack a checkpoint.
		own := h.stream.WithParent(nil, 0)
		end := store.Position{Byte: state.parent.EndByte, Offset: state.parent.EndOffset}
		if _, err := own.WithoutTails().FindStart(ctx, state.Sequencer.FirstOffset(), end); err == nil {
			state.history = history{stream: own}
		} else if !objectsource.IsLoss(err) {
			return nil, err
		}
	}
	return state, cmp.Or(state.parentErr, state.checkRecords())
}

// describeHistory names the records of h from firstOffset up to end, without a state.
func (l *logPlanner) describeHistory(h history, firstOffset uint64, end store.Position) *catalog.Origin {
	return &catalog.Origin{
		StoreURL: l.request.StoreURL, IsInOtherStore: l.request.StoreURL != l.request.TargetStoreURL, ClusterID: l.Source.ClusterID(), LogID: l.plan.Log.ID,
		Generation: h.stream.History.Generation, HistoryNonce: h.stream.History.Nonce, EndByte: end.Byte, EndOffset: end.Offset,
		IsInPlace: true, NeedsTails: h.stream.WithoutTails().CheckListedRanges(firstOffset, end) != nil, Parent: h.parent,
	}
}
