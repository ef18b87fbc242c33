package engine

// This file joins the files of the segments in which a missing range began or ended. See store.Join.

import (
	"context"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func (e *Engine) joinSegment(ctx context.Context, log *appliedLog, durableEnd store.Position) (isJoined bool, err error) {
	v := log.view.Load()
	join, err := v.store.PrepareJoin(ctx, iosched.Maintenance, store.Extent{Start: v.extent.Start, End: durableEnd})
	if join == nil {
		return false, err
	}
	defer join.Abort()
	return true, e.receive(log.id, func(current *appliedLog) error {
		if current != log {
			return ErrUnknownLog
		} else if err := e.suspend(ctx, log); err != nil {
			return err
		}
		defer e.resume(log)
		if latest := log.view.Load(); latest.store != v.store || latest.extent.Start.Byte > join.Start().Byte {
			return store.ErrTrimmed
		}
		return join.Commit()
	})
}
