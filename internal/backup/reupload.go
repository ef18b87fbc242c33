package backup

// This file replaces the segment objects that the store has lost, while a replica has their frames.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// mayEvict is false for an internal log (H6), and for one that the catalog does not list.
func mayEvict(log *catalog.Log) bool {
	return log != nil && log.ID != ids.CatalogLog && !catalog.IsInternalLog(log.Name)
}

// uploadAgain puts local frames from position from on, up to the frame boundary endByte, into one segment object without a
// checkpoint. That joins the history of the first of locations that should have them. It returns their end.
func (s *Service) uploadAgain(
	ctx context.Context, local *node.Node, locations []objectsource.Location, from store.Position, endByte uint64,
) (store.Position, error) {
	location := locations[slices.IndexFunc(locations, func(l objectsource.Location) bool { return from.Byte < l.EndByte })]
	endByte = min(endByte, location.EndByte)
	copier, buffer, startByte := s.newFrameCopier(local), make([]byte, bucket.ChunkBytes), from.Byte
	for from.Byte < endByte && !copier.isFull() {
		chunk, err := local.ExportFrames(ctx, location.Log, from, buffer)
		if err == nil && (chunk.Start != from || chunk.End == from) {
			err = fmt.Errorf("%w: the replica has no frame at offset %d", store.ErrNotLocal, from.Offset)
		}
		if err != nil {
			return from, err
		}
		chunk.End, _ = chunk.VisitFrames(func(frame store.FrameInfo) bool { return frame.Start.Byte < endByte })
		chunk.Frames = chunk.Frames[:chunk.End.Byte-from.Byte]
		copier.builder.AddFrames(location.Log, location.History, time.Now(), chunk)
		from = chunk.End
	}
	err := location.Bucket.PutSegment(ctx, &copier.builder)
	if err == nil {
		s.tiering.replacedBytes.Add(from.Byte - startByte)
	}
	return from, err
}
