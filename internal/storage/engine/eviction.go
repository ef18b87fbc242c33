package engine

// This file removes the oldest segments of a log whose records the object store has:
//
//	extent := e.PlanEviction(uploadedByte)
//	the caller checks the objects of extent (H4)
//	e.Evict(extent)
//
// The store then begins after the log's first offset, which does not move (H5). That prefix has no file and no entry in the
// manifest. It is no missing range, and a snapshot begins after it. refill.go brings it back.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ErrStaleEviction means that the log has changed since PlanEviction.
var ErrStaleEviction = errors.New("the planned eviction no longer applies")

// LocalHistory describes the beginning of a replica's store.
type LocalHistory struct {
	// FirstOffset is the log's. Only the object store has the records from there to Extent.Start.
	FirstOffset uint64
	Extent      store.Extent
	// UploadedByte is the applied sequencer.State.UploadedByte.
	UploadedByte uint64
	// Missing has the missing ranges of Extent.
	Missing []store.Extent
}

// HasEvictedRecords reports whether the log retains records before the store.
func (h *LocalHistory) HasEvictedRecords() bool { return h.Extent.Start.Offset > h.FirstOffset }

// CountUploadedBytes returns the size of the stored frames before UploadedByte.
func (h *LocalHistory) CountUploadedBytes() (sizeBytes uint64) {
	for _, local := range h.Extent.Subtract(h.Missing) {
		sizeBytes += min(local.End.Byte, h.UploadedByte) - min(local.Start.Byte, h.UploadedByte)
	}
	return sizeBytes
}

// GetLocalHistory does not block.
func (e *Engine) GetLocalHistory(id ids.LogID) (LocalHistory, error) {
	v := e.findView(id)
	if v == nil {
		return LocalHistory{}, ErrUnknownLog
	}
	return LocalHistory{
		FirstOffset: v.firstOffset, Extent: v.extent, UploadedByte: v.uploadedByte, Missing: v.store.ListMissingRanges(v.extent),
	}, nil
}

// DescribeEvictedRecords returns the bounds of the records before the store of the closed log id, and the histories whose objects have
// them. Without a checkpoint there is no history, and the records may have been lost instead. It blocks on disk.
func (e *Engine) DescribeEvictedRecords(id ids.LogID) (firstOffset uint64, end store.Position, histories []sequencer.UploadedHistory) {
	state, err := e.loadDurableState(id)
	if starts := e.directory.ListStores(id); len(starts) > 0 && (err != nil || state.Extent.End.Byte == 0) {
		compareBytes := func(a, b store.Position) int { return cmp.Compare(a.Byte, b.Byte) }
		return e.FindTrimmedOffset(id), slices.MinFunc(slices.Collect(maps.Values(starts)), compareBytes), nil
	} else if err != nil || state.Extent.Start.Offset <= state.GetFirstOffset() {
		return 0, end, nil
	}
	end = state.Extent.Start
	if replayed, err := e.replayClosedLog(id); err == nil {
		state = replayed
	}
	return state.GetFirstOffset(), end, state.Sequencer.ListUploadedHistories()
}

// FindRetainedSegment returns the bounds of the local segment that has streamByte, without the frames that retention has removed
// and those before firstOffset. It blocks on disk.
func (e *Engine) FindRetainedSegment(id ids.LogID, firstOffset, streamByte uint64) (extent store.Extent, err error) {
	err = e.readView(id, func(v *view) (err error) {
		extent, err = v.findRetainedSegment(firstOffset, streamByte)
		return err
	})
	return extent, err
}

func (v *view) findRetainedSegment(firstOffset, streamByte uint64) (store.Extent, error) {
	extent, err := v.store.FindSegment(streamByte)
	firstOffset = max(firstOffset, v.firstOffset)
	if err == nil && extent.End.Offset <= firstOffset {
		extent.Start = extent.End
	} else if err == nil && extent.Start.Offset < firstOffset {
		extent.Start, err = v.store.SeekOffset(firstOffset, extent.End)
	}
	return extent, err
}

// PlanEviction returns the first segments of log id, up to about sizeBytes, that end at or before the committed uploadedByte
// and whose keys are neither recent nor missing in the object store. The result is either local, or one missing range, or empty. It blocks on disk.
func (e *Engine) PlanEviction(id ids.LogID, uploadedByte, sizeBytes uint64) (extent store.Extent, isLocal bool, err error) {
	err = e.readView(id, func(v *view) error {
		extent = store.Extent{Start: v.extent.Start, End: v.extent.Start}
		if !v.isUpgraded || id == ids.CatalogLog {
			return nil
		}
		limit, err := e.findUploadedEnd(id, v, uploadedByte > v.uploadedByte)
		if err != nil {
			return err
		}
		limit.Byte = min(limit.Byte, uploadedByte, v.extent.End.Byte)
		appliedEnd, err := v.store.FindEvictionEnd(extent.Start, limit, sizeBytes)
		if err != nil || appliedEnd == extent.Start {
			return err
		}
		durable, err := e.loadDurableState(id)
		if err != nil {
			return err
		}
		limit = store.Position{Byte: min(appliedEnd.Byte, durable.Extent.End.Byte), Offset: durable.FindFirstRecentKeyOffset()}
		extent.End, err = v.store.FindEvictionEnd(extent.Start, limit, sizeBytes)
		isLocal = len(v.store.ListMissingRanges(extent)) == 0
		if extent.End != appliedEnd && durable.Index < v.index {
			e.RequestCheckpoint(id)
		}
		return err
	})
	return extent, isLocal, err
}

// Evict durably removes extent, a result of PlanEviction. Like a stalled trim, it writes the durable checkpoint again with a
// later start, so it also frees a full disk.
func (e *Engine) Evict(ctx context.Context, id ids.LogID, extent store.Extent) error {
	log, err := e.getLog(id)
	if err != nil {
		return err
	}
	if err := e.excludeCheckpoints(ctx, log); err != nil {
		return err
	}
	defer e.allowCheckpoints(log)
	durable, err := e.loadDurableState(id)
	if err != nil {
		return err
	}
	v := log.view.Load()
	// A join may have removed the boundary.
	next, err := v.store.FindSegment(extent.End.Byte)
	if err != nil || next.Start != extent.End || v.extent.Start.Byte < extent.Start.Byte || v.extent.Start.Byte >= extent.End.Byte ||
		!durable.Sequencer.IsUpgraded() || durable.Extent.End.Byte < extent.End.Byte || durable.FindFirstRecentKeyOffset() < extent.End.Offset {
		return fmt.Errorf("%w: log=%d extent=%+v", ErrStaleEviction, id, extent)
	}
	durable.Extent.Start = extent.End
	if err := e.directory.Sync(); err != nil {
		return e.fail(err)
	}
	if _, err := e.rewriteCheckpoint(id, log.replica, &durable); err != nil {
		return err
	}
	if !log.publishEviction(extent.End) {
		return ErrUnknownLog
	}
	log.maybeCompleteHistory()
	e.logRemovalError(log, errors.Join(v.store.EvictBefore(extent.End, v.firstOffset), e.removeObsoletePieces(log)))
	return nil
}

// findUploadedEnd returns the Byte and the Offset up to which the replica's own entries show records and keys in objects. Only those
// entries survive a forced recovery. It reads the unapplied ones if isStalled, because on a full disk apply may never reach them.
func (e *Engine) findUploadedEnd(id ids.LogID, v *view, isStalled bool) (store.Position, error) {
	if !isStalled {
		return store.Position{Byte: v.uploadedByte, Offset: v.unsavedKeyOffset}, nil
	}
	replayed, err := e.replayOpenLog(id)
	if err != nil {
		return store.Position{}, err
	}
	return store.Position{Byte: replayed.Sequencer.UploadedByte(), Offset: replayed.Sequencer.FindFirstUnsavedKeyOffset()}, nil
}

// excludeCheckpoints keeps checkpoints, installs and joins of log from running until allowCheckpoints. Apply continues.
func (c *checkpointer) excludeCheckpoints(ctx context.Context, log *appliedLog) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.waitUntil(ctx, log, func() bool { return !log.isSuspended && !log.isCheckpointing })
	if err == nil {
		log.isCheckpointing = true
	}
	return err
}

func (c *checkpointer) allowCheckpoints(log *appliedLog) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log.isCheckpointing = false
	c.scheduleCheckpoint(log)
	c.logChanged.Broadcast()
}

// publishEviction hides the frames before start from readers. It returns false if the log was closed in the middle of a slice.
func (l *appliedLog) publishEviction(start store.Position) bool {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if l.isAhead {
		return false
	}
	l.state.AdvanceStart(start)
	l.publishView(l.primary, &l.state)
	return true
}

// hasBeginningOf reports whether candidate begins early enough for state, which has the source's Extent. It may lack the
// records that this replica or the source has evicted, because those have checked their objects.
func (l *appliedLog) hasBeginningOf(candidate *store.Store, state *apply.State) bool {
	start := candidate.Extent().Start
	isEvicted := start.Byte <= state.Extent.Start.Byte || (candidate == l.primary && start.Byte <= l.view.Load().extent.Start.Byte)
	return start.Offset <= state.Sequencer.FirstOffset() || (isEvicted && start.Byte <= state.Sequencer.UploadedByte())
}
