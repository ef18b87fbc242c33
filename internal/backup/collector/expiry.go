package collector

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// deleteCatalogs deletes catalogs, which precede the boundary, each after the segment objects of the deleted logs that it has.
func (p *pass) deleteCatalogs(ctx context.Context, catalogs []bucket.Object) error {
	isRemoved := map[ids.LogID]bool{}
	for _, object := range slices.Backward(catalogs) {
		state, err := p.bucket.ReadCatalog(ctx, object)
		if errors.Is(err, objectstore.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		isKept := false
		for _, log := range state.Logs() {
			// A later pass must find a pinned log.
			isKept = isKept || (p.isPinned[log.ID] && p.boundary.IsLogDeleted(log.ID))
			if p.isDeleted(log.ID) && !isRemoved[log.ID] {
				if err := p.deleteLog(ctx, log.ID); err != nil {
					return err
				}
				isRemoved[log.ID] = true
			}
		}
		if isKept {
			continue
		}
		if err := p.bucket.Delete(ctx, object.Name); err != nil {
			return err
		}
	}
	return nil
}

// deleteDeletions deletes the deletion objects from before the horizon, each after the objects of its log. No catalog object may
// have that log.
func (p *pass) deleteDeletions(ctx context.Context) error {
	deletions, err := p.bucket.ListDeletions(ctx, "")
	for index := 0; index < len(deletions) && err == nil; index++ {
		switch deletion := deletions[index]; {
		case p.isDeleted(deletion.Log):
			err = p.deleteLog(ctx, deletion.Log)
			if err == nil {
				err = p.bucket.Delete(ctx, deletion.Object)
			}
		case deletion.StoreTime.Before(p.horizon) && p.current.Log(deletion.Log) != nil && !p.current.Log(deletion.Log).Closing &&
			!p.current.IsLogDeleted(deletion.Log):
			err = p.bucket.Delete(ctx, deletion.Object) // That deletion has not begun.
		}
	}
	return err
}

// deleteLog deletes all objects that have only log.
func (p *pass) deleteLog(ctx context.Context, log ids.LogID) error {
	if err := p.bucket.DeleteKeyObjects(ctx, log); err != nil {
		return err
	}
	return p.deleteSegments(ctx, log, func(bucket.Range) (bool, error) { return true, nil })
}

// deleteSegments passes the segment objects of log to isExpired, newest first. It deletes those that this selects, oldest first,
// so that an interruption leaves no gap.
func (p *pass) deleteSegments(ctx context.Context, log ids.LogID, isExpired func(bucket.Range) (bool, error)) error {
	var names []string
	var selectionErr error
	err := p.bucket.VisitSegments(ctx, log, func(segment bucket.Range) bool {
		var isSelected bool
		isSelected, selectionErr = isExpired(segment)
		if isSelected {
			names = append(names, segment.Object)
		}
		return selectionErr == nil
	})
	err = errors.Join(err, selectionErr)
	for index := len(names) - 1; index >= 0 && err == nil; index-- {
		err = p.bucket.Delete(ctx, names[index])
	}
	return err
}

// deleteExpiredSegments deletes the segment objects that no state since the horizon needs. A checkpoint may be that of a copy of
// the cluster, so findFirstOffset must confirm the expiry of any record.
func (p *pass) deleteExpiredSegments(ctx context.Context, findFirstOffset func(context.Context, *catalog.Log) (uint64, error)) error {
	var group errgroup.Group
	group.SetLimit(bucket.Concurrency)
	for _, log := range p.boundary.Logs() {
		if current := p.current.Log(log.ID); mayExpire(log) && !p.isPinned[log.ID] && current != nil && !current.Deleting {
			group.Go(func() error {
				if isReading, err := p.isReadingFormerHistory(ctx, log.ID); isReading {
					return err
				}
				findPresentOffset := sync.OnceValues(func() (uint64, error) { return findFirstOffset(ctx, p.current.Log(log.ID)) })
				return p.deleteSegments(ctx, log.ID, p.newExpiryFilter(ctx, findPresentOffset))
			})
		}
	}
	return group.Wait()
}

// mayExpire is false for a log that has kept all its records in one history, which saves its listing.
func mayExpire(log *catalog.Log) bool {
	hasHadRetention := log.Settings.RetentionBytes != 0 || log.Settings.RetentionAge != 0 || log.SettingsVersion != 0
	return hasHadRetention || log.IsTrimmed || len(log.Recoveries) > 0 || catalog.IsInternalLog(log.Name)
}

// newExpiryFilter finds the last checkpoint before the horizon in each history that is not superseded, and selects the objects
// whose records it has no longer retained.
func (p *pass) newExpiryFilter(ctx context.Context, findPresentOffset func() (uint64, error)) func(bucket.Range) (bool, error) {
	var base bucket.Range
	var firstOffset uint64
	return func(segment bucket.Range) (bool, error) {
		if base.CheckpointIndex != 0 && segment.History == base.History {
			if segment.End.Offset > firstOffset {
				return false, nil
			}
			presentOffset, err := findPresentOffset()
			return err == nil && segment.End.Offset <= presentOffset, err
		} else if base.CheckpointIndex != 0 && p.supersedes(ctx, base, segment) {
			return true, nil
		}
		base = bucket.Range{}
		if segment.CheckpointIndex != 0 && segment.StoreTime.Before(p.horizon) {
			base = segment
			state, err := p.readState(ctx, base)
			if err != nil {
				return false, err
			}
			firstOffset = state.FirstOffset()
		}
		return false, nil
	}
}

// readState returns the sequencer's state in the checkpoint of segment.
func (p *pass) readState(ctx context.Context, segment bucket.Range) (*sequencer.AppliedState, error) {
	encoded, err := p.bucket.ReadCheckpoint(ctx, segment)
	if err != nil {
		return nil, err
	}
	decoded, err := checkpoint.Decode(encoded)
	if err != nil {
		return nil, err
	}
	return sequencer.DecodeAppliedState(decoded.Sequencer)
}
