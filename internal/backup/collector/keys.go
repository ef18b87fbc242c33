package collector

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/backup/bucket"
)

// deleteExpiredKeys deletes the key objects that no state since the horizon needs. It must precede deleteExpiredSegments, because the
// segment objects of a history are the evidence that it is superseded.
func (p *pass) deleteExpiredKeys(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(bucket.Concurrency)
	var objects []bucket.KeyObject
	finishLog := func() {
		if ofLog := objects; len(ofLog) > 0 {
			group.Go(func() error { return p.deleteKeysOfLog(ctx, ofLog) })
		}
		objects = nil
	}
	err := p.bucket.VisitKeyObjects(ctx, func(object bucket.KeyObject) error {
		if len(objects) > 0 && objects[0].Log != object.Log {
			finishLog()
		}
		if object.StoreTime.Before(p.horizon) && !p.isPinned[object.Log] {
			objects = append(objects, object)
		}
		return nil
	})
	finishLog()
	return errors.Join(err, group.Wait())
}

// deleteKeysOfLog deletes the expired ones of objects, which are of one log.
func (p *pass) deleteKeysOfLog(ctx context.Context, objects []bucket.KeyObject) error {
	if isReading, err := p.isReadingFormerHistory(ctx, objects[0].Log); isReading {
		return err
	}
	floors, err := p.findKeyFloors(ctx, objects)
	for index := 0; index < len(objects) && err == nil; index++ {
		if object := objects[index]; object.Offsets.End <= floors[object.History] {
			err = p.bucket.Delete(ctx, object.Name)
		}
	}
	return err
}

// findKeyFloors returns for the histories of objects the key floor of the last checkpoint before the horizon, or math.MaxUint64 for one
// that is superseded.
func (p *pass) findKeyFloors(ctx context.Context, objects []bucket.KeyObject) (map[bucket.History]uint64, error) {
	floors := map[bucket.History]uint64{}
	isUndecided := func(object bucket.KeyObject) bool {
		_, found := floors[object.History]
		return !found
	}
	var base bucket.Range
	var history bucket.History
	var readErr error
	err := p.bucket.VisitSegments(ctx, objects[0].Log, func(segment bucket.Range) bool {
		isNewest := segment.History != history
		history = segment.History
		if _, found := floors[history]; found {
			return true
		}
		if isNewest && base.CheckpointIndex != 0 && p.supersedes(ctx, base, segment) {
			floors[history] = math.MaxUint64
		} else if segment.CheckpointIndex != 0 && segment.StoreTime.Before(p.horizon) {
			state, err := p.readState(ctx, segment)
			if err != nil {
				readErr = err
				return false
			}
			base, floors[history] = segment, state.KeyFloor()
		} else {
			return true
		}
		return slices.ContainsFunc(objects, isUndecided)
	})
	return floors, errors.Join(err, readErr)
}
