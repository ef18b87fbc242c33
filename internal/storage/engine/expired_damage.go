package engine

// This file handles damage in expired records that share a segment with retained ones. Replicas cut their segments at
// different positions, so the others may have removed those records.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/store"
)

// laterStartError means that a source has removed the requested position, and begins at start.
type laterStartError struct{ start store.Position }

func (e *laterStartError) Error() string {
	return fmt.Sprintf("the other replica's first frame is at the later position %+v", e.start)
}

// skipExpiredDamage returns the start of a source if repairErr names one, no retained record precedes it, and its hash
// chain reaches the frames of v.
func (r *scrubRun) skipExpiredDamage(v *view, repairErr error) (start store.Position, isSkipped bool) {
	later, isLater := errors.AsType[*laterStartError](repairErr)
	if !isLater || !r.isExpiredBefore(v, later.start) {
		return start, false
	}
	return later.start, r.repairFromSources(v, later.start) == nil
}

// isExpiredBefore reports whether v is of a primary store that has frames from start on, and retains none before it.
func (r *scrubRun) isExpiredBefore(v *view, start store.Position) bool {
	log, err := r.engine.getLog(v.store.Name().Log)
	if err != nil || start.Byte >= v.extent.End.Byte {
		return false
	}
	current := log.view.Load()
	return current.store == v.store && start.Offset <= current.firstOffset
}

// trimBefore removes the expired frames before start from the primary store of an open log.
func (r *scrubRun) trimBefore(ctx context.Context, primary *store.Store, start store.Position) error {
	id := primary.Name().Log
	return r.engine.receive(id, func(log *appliedLog) error {
		if log.primary != primary {
			return nil // A snapshot has replaced the store.
		}
		if err := primary.CutSegment(ctx, r.class, start); err != nil && !errors.Is(err, store.ErrTrimmed) {
			return err
		}
		defer r.engine.RequestCheckpoint(id)
		if !log.publishStart(primary.PlanTrim(log.view.Load().firstOffset), 0) {
			return ErrUnknownLog
		}
		return nil
	})
}
