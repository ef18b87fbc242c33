package repair

import (
	"context"
	"errors"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ReadBytes is the size of one read of a verification.
const ReadBytes = 256 << 10

// Target is the part of a store to verify.
type Target struct {
	Store  *store.Store
	Extent store.Extent
	// FirstOffset is the log's. Extent may begin with expired records.
	FirstOffset uint64
}

// Verify reads the frames of target in class, and returns the error of the first damaged one. It passes missing ranges.
func Verify(ctx context.Context, scheduler *iosched.Scheduler, class iosched.Class, target Target) error {
	return visitDamage(ctx, scheduler, class, target, func(start store.Position, err error) (store.Position, error) {
		return start, &store.DamagedFrameError{Start: start, Cause: err}
	})
}

// visitDamage calls onDamage with the position and the error of each damaged frame of target, and continues at the position
// that onDamage returns.
func visitDamage(ctx context.Context, scheduler *iosched.Scheduler, class iosched.Class, target Target,
	onDamage func(start store.Position, err error) (store.Position, error)) error {
	// The files are what can be damaged. Frames that cannot be written are verified in memory, and are in the WAL.
	_ = target.Store.Flush()
	from, limit := target.Extent.Start, target.Extent.End
	buffer := make([]byte, min(ReadBytes, limit.Byte-min(from.Byte, limit.Byte)))
	for from.Byte < limit.Byte {
		var end store.Position
		err := scheduler.Run(ctx, class, int64(len(buffer)), func() (err error) {
			end, err = target.Store.Verify(from, limit, buffer)
			return err
		})
		if errors.Is(err, store.ErrTrimmed) {
			from = target.Store.Extent().Start
			continue
		}
		if errors.Is(err, store.ErrNotLocal) {
			from = skipMissingRange(target, from)
			continue
		}
		if errors.Is(err, store.ErrCorrupt) {
			end, err = onDamage(end, err)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		from = end
	}
	return nil
}

// skipMissingRange returns the end of the missing range that contains position, or position if it has been filled meanwhile.
func skipMissingRange(target Target, position store.Position) store.Position {
	for _, missing := range target.Store.ListMissingRanges(target.Store.Extent()) {
		if missing.Contains(position) {
			return missing.End
		}
	}
	return position
}
