package engine

import (
	"context"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ExportInClass is Export, but waits for the disk scheduler unless the frames are buffered or kept.
func (e *Engine) ExportInClass(
	ctx context.Context, class iosched.Class, id ids.LogID, from store.Position, buffer []byte,
) (chunk store.Chunk, err error) {
	if kept := e.exportKeptFrames(id, from, buffer); len(kept.Frames) > 0 {
		return kept, nil
	}
	err = e.readView(id, func(v *view) (err error) {
		chunk, err = v.store.ExportInClass(ctx, class, from, v.extent.End, buffer)
		return err
	})
	return chunk, err
}
