package objectsource

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// maxObjectReads bounds the fills and checks that hold the frames of a whole object.
const maxObjectReads = 2

// Source implements fetcher.Source.
type Source struct {
	listLocations func(context.Context, ids.LogID) ([]Location, error)
	cache         *cache
	cancel        context.CancelFunc
	readers       readerTable
	objectReads   *semaphore.Weighted
}

// New returns a Source with a cache of cacheBytes. listLocations returns those of a local replica, in the order in which they are tried.
func New(cacheBytes int64, listLocations func(context.Context, ids.LogID) ([]Location, error)) *Source {
	ctx, cancel := context.WithCancel(context.Background())
	return &Source{
		listLocations: listLocations, cache: newCache(ctx, int(cacheBytes)), cancel: cancel,
		objectReads: semaphore.NewWeighted(maxObjectReads),
	}
}

// Close cancels the loads in progress.
func (s *Source) Close() { s.cancel() }

// useLocations calls use for each of locations until it succeeds.
func (s *Source) useLocations(locations []Location, use func(stream) error) error {
	if len(locations) == 0 {
		return fmt.Errorf("%w: the log has no segment object", store.ErrNotLocal)
	}
	var errs []error
	for _, location := range locations {
		err := use(stream{Source: s, Location: location})
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

type locationKey struct{}

// WithLocation returns a context in which a Source also uses location, after the others of its log.
func WithLocation(ctx context.Context, location Location) context.Context {
	return context.WithValue(ctx, locationKey{}, location)
}

// useLog is useLocations for those of log.
func (s *Source) useLog(ctx context.Context, log ids.LogID, use func(stream) error) error {
	locations, err := s.listLocations(ctx, log)
	if added, hasLocation := ctx.Value(locationKey{}).(Location); hasLocation && added.Log == log {
		locations = append(locations, added)
	}
	if err == nil {
		err = s.useLocations(locations, use)
	}
	if err != nil {
		return fmt.Errorf("object store: %w", err)
	}
	return nil
}

// FindPieceStart returns the start of the object that has the last frame before end.
func (s *Source) FindPieceStart(ctx context.Context, log ids.LogID, end store.Position, _, _ uint64) (start store.Position, err error) {
	err = s.useLog(ctx, log, func(objects stream) error {
		start, err = objects.findObjectStart(ctx, atByte(end.Byte-1))
		return err
	})
	return start, err
}

func (s stream) findObjectStart(ctx context.Context, t target) (start store.Position, err error) {
	err = s.useCopy(ctx, t, func(r bucket.Range, _ listing) error {
		x, err := s.loadIndex(ctx, r)
		if err == nil {
			start = x.Start
		}
		return err
	})
	return start, err
}

// FetchFrames passes the frames of extent that one object has to handle, in chunks of about bucket.ChunkBytes. handle asks the
// disk scheduler itself.
func (s *Source) FetchFrames(ctx context.Context, log ids.LogID, extent store.Extent, _ iosched.Class, handle func(store.Chunk) error) error {
	if err := s.objectReads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.objectReads.Release(1)
	var rest store.Chunk
	err := s.useLog(ctx, log, func(objects stream) (err error) {
		rest, err = objects.readObject(ctx, extent.Start, extent.End.Byte)
		return err
	})
	for err == nil && len(rest.Frames) > 0 {
		start := rest.Start
		end, _ := rest.VisitFrames(func(frame store.FrameInfo) bool { return frame.Start.Byte-start.Byte < bucket.ChunkBytes })
		sizeBytes := end.Byte - start.Byte
		err = handle(store.Chunk{Start: start, End: end, Frames: rest.Frames[:sizeBytes:sizeBytes]})
		rest = store.Chunk{Start: end, Frames: rest.Frames[sizeBytes:]}
	}
	return err
}

// readObject returns the frames from position from on that one object has, up to endByte. It gets them from the store anew.
func (s stream) readObject(ctx context.Context, from store.Position, endByte uint64) (chunk store.Chunk, err error) {
	err = s.useCopy(ctx, atByte(from.Byte), func(r bucket.Range, _ listing) (err error) {
		chunk, err = s.Bucket.ReadChunk(ctx, r, from, min(endByte, r.End.Byte, s.EndByte))
		return err
	})
	return chunk, err
}

// ReadChunk returns frames of log from position from on, which the caller must not change. If retention has removed that
// position, they may begin later, but not after the first retained record. It reads ahead.
func (s *Source) ReadChunk(ctx context.Context, log ids.LogID, from store.Position) (store.Chunk, error) {
	locations, err := s.listLocations(ctx, log)
	if err != nil {
		return store.Chunk{}, err
	}
	return s.ReadChunkFrom(ctx, locations, from)
}

// ReadChunkFrom is ReadChunk for the given locations.
func (s *Source) ReadChunkFrom(ctx context.Context, locations []Location, from store.Position) (chunk store.Chunk, err error) {
	err = s.useLocations(locations, func(objects stream) error {
		block, err := objects.loadBlockAt(ctx, atByte(from.Byte))
		// A frame without records, such as a seal, may have been removed at the first offset itself.
		if IsLoss(err) && from.Offset <= objects.FirstOffset {
			chunk, err = objects.loadBlockAt(ctx, atOffset(objects.FirstOffset))
			return err
		} else if err != nil {
			return err
		}
		objects.readAhead(store.Extent{Start: block.Start, End: block.End})
		chunk = store.Chunk{Start: from, Frames: block.Frames[from.Byte-block.Start.Byte:]}
		return chunk.VerifyAhead()
	})
	return chunk, err
}
