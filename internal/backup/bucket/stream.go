package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ChunkBytes is the size of the chunks of ReadFrames, unless a frame is larger.
const ChunkBytes = 1 << 20

// smallRangeCount is the most ranges that one reader requests at a time.
const smallRangeCount = 16

// ErrGap means that no object has a part of a stream.
var ErrGap = errors.New("the backup has a gap")

// Stream has the ranges of one history of a log. FindStart must not run concurrently with another method.
type Stream struct {
	History History
	// Ranges is ordered by Start.Byte.
	Ranges []Range
	// Parent, unless it is nil, has the frames before ParentEndByte, from which the log was restored.
	Parent        *Stream
	ParentEndByte uint64

	bucket  *Bucket
	listing segmentListing
	// maxEndBytes has the highest End.Byte of the ranges up to each index.
	maxEndBytes []uint64
}

// splitHistories returns the streams of the ranges of one log, the latest history first.
func (b *Bucket) splitHistories(ranges []Range) (streams []*Stream) {
	// Two recoveries of one generation do not know each other. The one that has uploaded last is the one in use.
	slices.SortStableFunc(ranges, func(a, b Range) int {
		return cmp.Or(cmp.Compare(b.History.Generation, a.History.Generation), cmp.Compare(b.CaptureTime, a.CaptureTime))
	})
	for _, r := range ranges {
		index := slices.IndexFunc(streams, func(s *Stream) bool { return s.History == r.History })
		if index < 0 {
			index, streams = len(streams), append(streams, &Stream{History: r.History, bucket: b})
		}
		streams[index].Ranges = append(streams[index].Ranges, r)
	}
	for _, s := range streams {
		s.setRanges(s.Ranges)
	}
	return streams
}

func (s *Stream) setRanges(ranges []Range) {
	slices.SortStableFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start.Byte, b.Start.Byte) })
	s.Ranges, s.maxEndBytes = ranges, s.maxEndBytes[:0]
	var maxEndByte uint64
	for _, r := range ranges {
		maxEndByte = max(maxEndByte, r.End.Byte)
		s.maxEndBytes = append(s.maxEndBytes, maxEndByte)
	}
}

// listCopies returns the ranges that have streamByte, the longest first.
func (s *Stream) listCopies(streamByte uint64) (copies []Range) {
	index := sort.Search(len(s.Ranges), func(index int) bool { return s.Ranges[index].Start.Byte > streamByte }) - 1
	for ; index >= 0 && s.maxEndBytes[index] > streamByte; index-- {
		if s.Ranges[index].End.Byte > streamByte {
			copies = append(copies, s.Ranges[index])
		}
	}
	slices.SortStableFunc(copies, func(a, b Range) int { return cmp.Compare(b.End.Byte, a.End.Byte) })
	return copies
}

// FindStart returns a position from which the ranges reach end without a gap, and have the records from firstOffset on. With
// ErrGap, it returns the earliest position from which they do reach end.
func (s *Stream) FindStart(ctx context.Context, firstOffset uint64, end store.Position) (store.Position, error) {
	source, first, gapErr := s.findFirstRange(ctx, firstOffset, Range{entry: entry{Start: end}}, true)
	first, err := source.CompleteRange(ctx, first)
	return first.Start, cmp.Or(gapErr, err)
}

// CheckListedRanges is FindStart without a request. It assumes that the objects which s has not listed have no gap.
func (s *Stream) CheckListedRanges(firstOffset uint64, end store.Position) error {
	_, _, err := s.findFirstRange(context.Background(), firstOffset, Range{entry: entry{Start: end}}, false)
	return err
}

// findFirstRange goes back from first, which has been read from s. It returns the last range that it has reached, and its bucket.
func (s *Stream) findFirstRange(ctx context.Context, firstOffset uint64, first Range, mayList bool) (*Bucket, Range, error) {
	for first.Start.Offset > firstOffset {
		previousByte := first.Start.Byte - 1
		switch copies := s.listCopies(previousByte); {
		case s.Parent != nil && previousByte < s.ParentEndByte:
			source, earlier, err := s.Parent.findFirstRange(ctx, firstOffset, first, mayList)
			if earlier.Object == first.Object {
				source = s.bucket
			}
			return source, earlier, err
		case len(copies) > 0:
			first = slices.MinFunc(copies, func(a, b Range) int { return cmp.Compare(a.Start.Byte, b.Start.Byte) })
		case !s.mayHaveUnlistedCopy(previousByte):
			return s.bucket, first, fmt.Errorf("%w: no object has the records before offset %d, and the log begins at %d", ErrGap, first.Start.Offset, firstOffset)
		case !mayList:
			return s.bucket, first, nil
		default:
			if err := s.listOlderRanges(ctx); err != nil {
				return s.bucket, first, err
			}
		}
	}
	return s.bucket, first, nil
}

// FindNextStart returns the first start of a listed and readable range after streamByte, or end if that is earlier.
func (s *Stream) FindNextStart(ctx context.Context, streamByte uint64, end store.Position) (_ store.Position, err error) {
	if s.Parent != nil && streamByte < s.ParentEndByte {
		next, err := s.Parent.FindNextStart(ctx, streamByte, end)
		if err != nil || next.Byte < s.ParentEndByte {
			return next, err
		}
		streamByte = s.ParentEndByte - 1
	}
	for _, r := range s.Ranges {
		if streamByte < r.Start.Byte && r.Start.Byte < end.Byte {
			r, err = s.bucket.CompleteRange(ctx, r)
			if !IsDamage(err) {
				return r.Start, err
			}
		}
	}
	return end, nil
}

// FindEndByte returns how far the ranges continue from streamByte without a gap.
func (s *Stream) FindEndByte(streamByte uint64) uint64 {
	for copies := s.listCopies(streamByte); len(copies) > 0; copies = s.listCopies(streamByte) {
		streamByte = copies[0].End.Byte
	}
	return streamByte
}

// ReadFrames passes the verified frames from position from to the frame boundary endByte to handle, which must not keep them.
// It takes another copy of the frames whose object is damaged or missing.
func (s *Stream) ReadFrames(ctx context.Context, from store.Position, endByte uint64, handle func(store.Chunk) error) error {
	var handleErr error
	handleChunk := func(chunk store.Chunk) error {
		from = chunk.End
		handleErr = handle(chunk)
		return handleErr
	}
	if s.Parent != nil {
		if err := s.Parent.ReadFrames(ctx, from, min(endByte, s.ParentEndByte), handleChunk); err != nil {
			return err
		}
	}
	for from.Byte < endByte {
		if chunk := s.readSmallRanges(ctx, from, endByte); len(chunk.Frames) > 0 {
			if err := handleChunk(chunk); err != nil {
				return err
			}
			continue
		}
		startByte := from.Byte
		err := fmt.Errorf("%w: no object has stream byte %d, at offset %d", ErrGap, from.Byte, from.Offset)
		for _, r := range s.listCopies(from.Byte) {
			err = repeatAfterDamage(func() error { return s.bucket.readRange(ctx, r, from, min(endByte, r.End.Byte), handleChunk) })
			if handleErr != nil {
				return handleErr
			}
			if from.Byte > startByte || (!IsDamage(err) && !errors.Is(err, objectstore.ErrNotFound)) {
				break
			}
		}
		if from.Byte == startByte {
			return err
		}
	}
	return nil
}

// readSmallRanges reads the next ranges that fit into one chunk concurrently, because a busy log has thousands in tail objects.
// The chunk ends before the first failure, which ReadFrames then meets by itself.
func (s *Stream) readSmallRanges(ctx context.Context, from store.Position, endByte uint64) store.Chunk {
	var parts [smallRangeCount][]byte
	var reads sync.WaitGroup
	for index, next := 0, from.Byte; index < len(parts) && next < endByte; index++ {
		copies := s.listCopies(next)
		if len(copies) == 0 || min(copies[0].End.Byte, endByte)-from.Byte > ChunkBytes {
			break
		}
		startByte, sizeBytes := next, min(copies[0].End.Byte, endByte)-next
		reads.Go(func() {
			if part, err := s.bucket.readFrom(ctx, copies[0], startByte, sizeBytes); err == nil {
				parts[index] = part
			}
		})
		next += sizeBytes
	}
	reads.Wait()
	chunk := store.Chunk{Start: from}
	for index := 0; index < len(parts) && parts[index] != nil; index++ {
		chunk.Frames = append(chunk.Frames, parts[index]...)
	}
	chunk.End, _ = chunk.VisitFrames(nil)
	chunk.Frames = chunk.Frames[:chunk.End.Byte-from.Byte]
	return chunk
}

func (b *Bucket) readRange(ctx context.Context, r Range, from store.Position, endByte uint64, handle func(store.Chunk) error) error {
	r, err := b.CompleteRange(ctx, r)
	if err != nil {
		return err
	}
	object, err := b.openRange(ctx, r)
	if err != nil {
		return err
	}
	reader, err := object.NewReader(ctx, int64(r.ContentOffset+from.Byte-r.Start.Byte), int64(endByte-from.Byte))
	if err != nil {
		return err
	}
	defer reader.Close()
	var pending []byte
	for from.Byte < endByte {
		readBytes := int(min(ChunkBytes, endByte-from.Byte-uint64(len(pending))))
		if readBytes == 0 {
			return fmt.Errorf("%w: stream byte %d is inside a frame of %s", store.ErrCorrupt, endByte, r.Object)
		}
		frames := append(make([]byte, 0, len(pending)+readBytes), pending...)
		count, readErr := io.ReadFull(reader, frames[len(frames):cap(frames)])
		chunk := store.Chunk{Start: from, Frames: frames[:len(frames)+count]}
		chunk.End, err = chunk.VisitFrames(nil)
		if err != nil {
			return fmt.Errorf("verify the frames of %s: %w", r.Object, err)
		}
		wholeBytes := chunk.End.Byte - from.Byte
		// An import may overwrite the capacity of its chunk.
		chunk.Frames, pending, from = chunk.Frames[:wholeBytes:wholeBytes], chunk.Frames[wholeBytes:], chunk.End
		if wholeBytes > 0 {
			err = handle(chunk)
		}
		if err := cmp.Or(err, readErr); err != nil {
			return err
		}
	}
	return nil
}
