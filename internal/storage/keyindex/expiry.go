package keyindex

import (
	"context"
	"errors"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// FindKeyFloor returns the highest end of a file below which all keys have expired, or floor if that is higher. The keys below
// floor have expired. If isExpired holds for a key, it must hold for all keys with lower offsets. So the result may pass a gap or a
// damaged file.
func (s *Set) FindKeyFloor(ctx context.Context, class iosched.Class, floor uint64, isExpired func(*sequencer.Key) bool) (uint64, error) {
	for _, f := range s.listUndamagedFiles() {
		if f.End <= floor {
			continue
		}
		stored, err := s.loadFooter(ctx, class, f)
		if errors.Is(err, errRemoved) || errors.Is(err, ErrCorrupt) {
			continue
		} else if err != nil {
			return floor, err
		}
		lastKey := stored.lastKey
		switch {
		case stored.keyCount == 0 || lastKey.Offset < floor:
			if f.Start <= floor {
				floor = f.End
			}
		case isExpired(&lastKey):
			floor = f.End
		default:
			return floor, nil
		}
	}
	return floor, nil
}

// RemoveExpiredFiles removes the files that end at or below floor, which must be durable. It needs no free space.
func (s *Set) RemoveExpiredFiles(ctx context.Context, class iosched.Class, floor uint64) error {
	for _, f := range s.getFiles() {
		if f.End <= floor {
			s.discardFile(f)
		}
	}
	return s.removeGarbage(ctx, class)
}
