package store

import (
	"context"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// ExportInClass is Export, but waits for the disk scheduler unless the frames are in memory.
func (s *Store) ExportInClass(ctx context.Context, class iosched.Class, from, limit Position, buffer []byte) (chunk Chunk, err error) {
	if s.isBuffered(from.Offset) {
		return s.Export(from, limit, buffer)
	}
	err = s.directory.options.Scheduler.Run(ctx, class, int64(cap(buffer)), func() (err error) {
		chunk, err = s.Export(from, limit, buffer)
		return err
	})
	return chunk, err
}
