package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/store"
)

// Source returns another replica's store.Store.Export from a position.
type Source func(from store.Position) (store.Chunk, error)

// laterStartError means that a source has removed the requested position, and begins at start.
type laterStartError struct{ start store.Position }

func (e *laterStartError) Error() string {
	return fmt.Sprintf("the other replica's first frame is at the later position %+v", e.start)
}

// unconnectedChunk describes a chunk whose frames are all damaged in the target.
type unconnectedChunk struct {
	store.Extent
	// header is the last one before End in the damaged range, or nil.
	header *store.Header
}

// rewriteRange repairs the damage that begins at from. If that exceeds one chunk, only the last chunk connects to local
// frames. The others are fetched again and written in reverse order, each connected by its successor.
func (t Target) rewriteRange(from store.Position, source Source) (repairedBytes uint64, err error) {
	var unconnected []unconnectedChunk
	var header *store.Header
	chunk, repairedBytes, err := t.rewriteChunk(from, source)
	for errors.Is(err, store.ErrUnconnected) {
		if headers := t.Store.ListHeaders(chunk); len(headers) > 0 {
			header = &headers[len(headers)-1]
		}
		unconnected = append(unconnected, unconnectedChunk{store.Extent{Start: chunk.Start, End: chunk.End}, header})
		chunk, repairedBytes, err = t.rewriteChunk(chunk.End, source)
	}
	for _, next := range slices.Backward(unconnected) {
		if err != nil {
			return repairedBytes, errors.Join(store.ErrUnconnected, err)
		}
		if next.header != nil {
			t.Store.CreateMissingSegment(*next.header, next.Extent)
		}
		var sizeBytes uint64
		_, sizeBytes, err = t.rewriteChunk(next.Start, source)
		repairedBytes += sizeBytes
	}
	return repairedBytes, err
}

func (t Target) rewriteChunk(from store.Position, source Source) (chunk store.Chunk, sizeBytes uint64, err error) {
	chunk, err = source(from)
	if err != nil {
		return store.Chunk{}, 0, err
	}
	if chunk.Start.Byte > from.Byte {
		return store.Chunk{}, 0, &laterStartError{start: chunk.Start}
	}
	if chunk.Start != from || len(chunk.Frames) == 0 {
		return store.Chunk{}, 0, fmt.Errorf("the other replica has no frame at position %+v", from)
	}
	sizeBytes, err = t.Store.Repair(chunk, t.Extent.End)
	return chunk, sizeBytes, err
}
