package keyindex

import (
	"context"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// RemoveExpiredFiles removes the files that end at or below floor, below which all keys have expired. It needs no free space.
func (s *Set) RemoveExpiredFiles(ctx context.Context, class iosched.Class, floor uint64) error {
	s.floor.Store(floor)
	for _, f := range s.getFiles() {
		if f.End <= floor {
			s.discardFile(f)
		}
	}
	return s.removeGarbage(ctx, class)
}
