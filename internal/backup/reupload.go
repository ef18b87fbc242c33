package backup

// This file replaces the segment objects that the store has lost, while a replica has their frames.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// errUnreadableFrames means that the replica cannot replace an object, because its own frames are damaged.
var errUnreadableFrames = errors.New("the local frames are unreadable too")

// frameExporter is node.Node.ExportFrames, or its equivalent for other copies.
type frameExporter func(ctx context.Context, log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error)

// frameSource is a node's replicas, or one of its held stores.
type frameSource interface {
	FindRetainedSegment(log ids.LogID, firstOffset, streamByte uint64) (store.Extent, error)
	ExportFrames(ctx context.Context, log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error)
}

// findRetainedExtent returns the frames from firstOffset on, and before endByte, of the local segment of log that has streamByte. If
// there are none, the result is empty at the end of that segment.
func findRetainedExtent(local frameSource, log ids.LogID, firstOffset, streamByte, endByte uint64) (store.Extent, error) {
	extent, err := local.FindRetainedSegment(log, firstOffset, streamByte)
	if extent.End.Byte > endByte {
		extent.End = store.Position{Byte: endByte}
	}
	return extent, err
}

// secureRange returns nil once the node has read the local frames of extent from the objects of locations. It uploads those again
// whose objects are lost or damaged.
func (s *Service) secureRange(ctx context.Context, local frameSource, locations []objectsource.Location, extent store.Extent) error {
	for wasUploaded := false; ; wasUploaded = true {
		reached, err := s.tiering.CheckFrames(ctx, locations, extent)
		if !objectsource.IsLoss(err) || errors.Is(err, objectstore.ErrUnknown) || (wasUploaded && reached == extent.Start) {
			return err
		}
		if err := s.checkIdentity(ctx); err != nil {
			return err
		}
		extent.Start = reached
		s.logger.Warn("uploading records again whose object is lost or damaged", "log", locations[0].Log, "offset", reached.Offset, "error", err)
		if err := s.uploadAgain(ctx, local.ExportFrames, locations, reached, extent.End.Byte); err != nil {
			return err
		}
	}
}

// uploadAgain puts the frames of export from position from on, up to the frame boundary endByte, into one segment object without a
// checkpoint. That joins the history of the first of locations that should have them.
func (s *Service) uploadAgain(
	ctx context.Context, export frameExporter, locations []objectsource.Location, from store.Position, endByte uint64,
) error {
	location := locations[slices.IndexFunc(locations, func(l objectsource.Location) bool { return from.Byte < l.EndByte })]
	endByte = min(endByte, location.EndByte)
	copier, buffer, startByte := s.newFrameCopier(s.member.Node()), make([]byte, bucket.ChunkBytes), from.Byte
	for from.Byte < endByte && !copier.isFull() {
		chunk, err := export(ctx, location.Log, from, buffer)
		if err == nil && (chunk.Start != from || chunk.End == from) {
			err = fmt.Errorf("%w: the replica has no frame at offset %d", store.ErrNotLocal, from.Offset)
		}
		if errors.Is(err, store.ErrCorrupt) {
			err = fmt.Errorf("%w: %w", errUnreadableFrames, err)
		}
		if err != nil && from.Byte == startByte {
			return err
		} else if err != nil {
			break // The next call fails, after the upload of the frames before the damage.
		}
		chunk.End, _ = chunk.VisitFrames(func(frame store.FrameInfo) bool { return frame.Start.Byte < endByte })
		chunk.Frames = chunk.Frames[:chunk.End.Byte-from.Byte]
		copier.builder.AddFrames(location.Log, location.History, time.Now(), chunk)
		from = chunk.End
	}
	err := location.Bucket.PutSegment(ctx, &copier.builder, rand.Uint32())
	if err == nil {
		s.tiering.replacedBytes.Add(from.Byte - startByte)
	}
	return err
}

// uploadStateAgain puts what c has beyond its segment mark, and its checkpoint, into segment objects. Any replica may, because it
// records no mark.
func (s *Service) uploadStateAgain(ctx context.Context, local *node.Node, target *bucket.Bucket, c *capture) (readErr, storeErr error) {
	copier := s.newFrameCopier(local)
	for mark := c.committed.Segment; c.mark.IsAfter(mark); {
		startByte := mark.Byte
		mark, readErr = copier.copyRange(ctx, c, getPosition(mark))
		if readErr != nil {
			return readErr, nil
		} else if err := target.PutSegment(ctx, &copier.builder, c.nameNonce); err != nil {
			return nil, err
		}
		s.tiering.replacedBytes.Add(mark.Byte - startByte)
	}
	return nil, nil
}
