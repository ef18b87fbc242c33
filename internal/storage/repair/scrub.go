package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// DamageError is the result of a scrub that has read all frames and could not repair some. It wraps store.ErrCorrupt.
type DamageError struct {
	// Offset is that of the first damaged record.
	Offset uint64
	cause  error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("damage at offset %d: %v", e.Offset, e.cause)
}

func (e *DamageError) Unwrap() error { return e.cause }

// Owner orders a scrub with the other users of its stores.
type Owner interface {
	// RewriteFrames calls write while target may be written, and makes the result of a successful call durable.
	RewriteFrames(target *store.Store, write func() error) error
	// IsExpiredBefore reports whether target serves the log, and retains no record before start.
	IsExpiredBefore(target *store.Store, start store.Position) bool
	// TrimBefore removes the frames before start, for which IsExpiredBefore is true. It copies frames in class.
	TrimBefore(ctx context.Context, class iosched.Class, target *store.Store, start store.Position) error
}

// Scrubber repairs the stores of one log from the first of Sources that has the frames in the same history. It is not
// safe for concurrent use.
type Scrubber struct {
	Owner     Owner
	Scheduler *iosched.Scheduler
	Class     iosched.Class
	Logger    *slog.Logger
	Sources   []Source

	repairedBytes uint64
	// damage is the first that remains.
	damage *DamageError
}

// Finish returns the number of bytes that s has rewritten, and err or else a *DamageError if damage remains.
func (s *Scrubber) Finish(err error) (repairedBytes uint64, _ error) {
	if err == nil && s.damage != nil {
		err = s.damage
	}
	return s.repairedBytes, err
}

// Scrub verifies and repairs target. It continues after damage that it cannot repair, because a source may have the later
// records, and notes that damage in the store. Segments of frame version 1 differ between replicas, so the sources may have
// removed damaged, expired frames. It then removes them too.
func (s *Scrubber) Scrub(ctx context.Context, target Target) error {
	var lastRepair *store.Position
	// expiredDamage ends with the removal of the frames before retainedStart.
	var expiredDamage *DamageError
	var retainedStart store.Position
	err := visitDamage(ctx, s.Scheduler, s.Class, target, func(start store.Position, cause error) (store.Position, error) {
		if len(s.Sources) > 0 && (lastRepair == nil || *lastRepair != start) {
			s.Logger.Warn("repairing damaged frames from another replica", "log", target.Store.Name().Log, "error", cause)
			lastRepair = &start
			err := s.repairFromSources(target, start)
			if err == nil {
				return start, nil
			}
			cause = errors.Join(cause, err)
			if next, isSkipped := s.skipExpiredDamage(target, err); isSkipped {
				expiredDamage, retainedStart = &DamageError{Offset: start.Offset, cause: cause}, next
				return next, nil
			}
		}
		damage := &DamageError{Offset: start.Offset, cause: cause}
		next, err := target.Store.SkipDamage(start, target.Extent.End, target.FirstOffset)
		if err == nil && s.isExpiredBefore(target, next) {
			expiredDamage, retainedStart = damage, next
		} else {
			s.recordDamage(damage)
			if err == nil {
				target.Store.RecordDamage(store.Extent{Start: start, End: next})
			}
		}
		return next, err
	})
	if err != nil || expiredDamage == nil {
		return err
	}
	if err := s.Owner.TrimBefore(ctx, s.Class, target.Store, retainedStart); err != nil {
		expiredDamage.cause = errors.Join(expiredDamage.cause, err)
		s.recordDamage(expiredDamage)
	}
	return ctx.Err()
}

// RepairAt repairs the damage that begins at start, and reads no other part of target. It fails unless the frame at start
// then verifies.
func (s *Scrubber) RepairAt(target Target, start store.Position) error {
	verifyFrame := func() error {
		if end, err := target.Store.Verify(start, target.Extent.End, make([]byte, vfs.BlockBytes)); end == start {
			return err
		}
		return nil
	}
	if !target.Extent.Contains(start) {
		return fmt.Errorf("%w: position=%d is outside the retained frames", store.ErrTrimmed, start.Byte)
	} else if err := verifyFrame(); !errors.Is(err, store.ErrCorrupt) {
		return err
	} else if err := s.repairFromSources(target, start); err != nil {
		return err
	}
	return verifyFrame()
}

func (s *Scrubber) recordDamage(damage *DamageError) {
	if s.damage == nil || damage.Offset < s.damage.Offset {
		s.damage = damage
	}
}

func (s *Scrubber) repairFromSources(target Target, start store.Position) error {
	return s.Owner.RewriteFrames(target.Store, func() (err error) {
		for _, source := range s.Sources {
			sizeBytes, repairErr := target.rewriteRange(start, source)
			s.repairedBytes += sizeBytes
			if repairErr == nil {
				return nil
			}
			err = errors.Join(err, repairErr)
			if !errors.Is(repairErr, store.ErrDiverged) && !errors.Is(repairErr, store.ErrUnconnected) {
				break
			}
		}
		return err
	})
}

// skipExpiredDamage returns the start of a source if repairErr names one, no retained record precedes it, and its hash
// chain reaches the frames of target.
func (s *Scrubber) skipExpiredDamage(target Target, repairErr error) (start store.Position, isSkipped bool) {
	later, isLater := errors.AsType[*laterStartError](repairErr)
	if !isLater || !s.isExpiredBefore(target, later.start) {
		return start, false
	}
	return later.start, s.repairFromSources(target, later.start) == nil
}

func (s *Scrubber) isExpiredBefore(target Target, start store.Position) bool {
	return start.Byte < target.Extent.End.Byte && s.Owner.IsExpiredBefore(target.Store, start)
}
