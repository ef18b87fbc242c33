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

// rewriteRange repairs the damage that begins at from. If that exceeds one chunk, only the last chunk connects to local
// frames. The others are fetched again and written in reverse order, each connected by its successor.
func (t Target) rewriteRange(from store.Position, source Source) (repairedBytes uint64, err error) {
	var unconnectedStarts []store.Position
	end, repairedBytes, err := t.rewriteChunk(from, source)
	for errors.Is(err, store.ErrUnconnected) {
		unconnectedStarts = append(unconnectedStarts, from)
		from = end
		end, repairedBytes, err = t.rewriteChunk(from, source)
	}
	for _, start := range slices.Backward(unconnectedStarts) {
		if err != nil {
			return repairedBytes, errors.Join(store.ErrUnconnected, err)
		}
		var sizeBytes uint64
		_, sizeBytes, err = t.rewriteChunk(start, source)
		repairedBytes += sizeBytes
	}
	return repairedBytes, err
}

func (t Target) rewriteChunk(from store.Position, source Source) (end store.Position, sizeBytes uint64, err error) {
	chunk, err := source(from)
	if err != nil {
		return from, 0, err
	}
	if chunk.Start.Byte > from.Byte {
		return from, 0, &laterStartError{start: chunk.Start}
	}
	if chunk.Start != from || len(chunk.Frames) == 0 {
		return from, 0, fmt.Errorf("the other replica has no frame at position %+v", from)
	}
	sizeBytes, err = t.Store.Repair(chunk, t.Extent.End)
	return chunk.End, sizeBytes, err
}
