package restore

// This file checks a planned state with the code that a restore and a reader run on it (H10).

import (
	"cmp"
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// verificationCacheBytes has a block, two that are read ahead, and their listing and indexes.
const verificationCacheBytes = 5 * bucket.ChunkBytes

// verify builds the state as a voter would, and reads all its frames and key objects.
func (s *State) verify(ctx context.Context) error {
	stream := s.stream
	if !s.origin.NeedsTails {
		stream = stream.WithoutTails()
	}
	built, err := rebuildState(ctx, stream, s.origin)
	if err != nil {
		return err
	}
	position, err := built.FindRetainedStart(ctx)
	if err == nil {
		position, err = built.verifyFrames(ctx, stream, position, built.Extent.End.Byte)
	}
	if err == nil && position != built.Extent.End {
		err = fmt.Errorf("%w: the frames end at %+v, and their checkpoint at %+v", store.ErrDiverged, position, built.Extent.End)
	}
	if err == nil {
		err = built.verifyKeys(ctx)
	}
	return cmp.Or(err, built.FrameLoss)
}

// verifyFrames reads stream from position up to endByte, and returns that end. A copy in a tail object does not replace a segment object:
// the reads of evicted records use none, and the collector deletes it.
func (s *State) verifyFrames(ctx context.Context, stream *bucket.Stream, position store.Position, endByte uint64) (_ store.Position, err error) {
	if stream.Parent != nil {
		position, err = s.verifyFrames(ctx, stream.Parent, position, min(endByte, stream.ParentEndByte))
	}
	segments := objectsource.Location{
		Bucket: stream.Bucket(), Log: stream.Log(), History: stream.History, FirstOffset: s.Sequencer.FirstOffset(), EndOffset: s.Extent.End.Offset,
		EndByte: min(endByte, stream.WithoutTails().FindEndByte(max(position.Byte, stream.FindSegmentEnd()))),
	}
	reader := objectsource.New(verificationCacheBytes, nil)
	defer reader.Close()
	for err == nil && position.Byte < segments.EndByte {
		var chunk store.Chunk
		chunk, err = reader.ReadChunkFrom(ctx, []objectsource.Location{segments}, position)
		position = chunk.End
	}
	if err != nil {
		return position, err
	}
	err = stream.ReadFrames(ctx, position, endByte, func(chunk store.Chunk) error {
		position = chunk.End
		return nil
	})
	return position, err
}
