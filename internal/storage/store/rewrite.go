package store

// This file copies the frames of a closed segment, from any position on, to a file of another name. That serves conversions,
// the removal of damaged frames that have expired, and the repair of missing files.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// CutSegment makes start the start of a segment, so that a trim can remove the expired frames before it. No replica has to
// keep those, so only their removal ends their damage. start must be on the stream, and the frames from there to the end of
// its segment must be intact. It copies them in requests of class.
func (s *Store) CutSegment(ctx context.Context, class iosched.Class, start Position) error {
	v, err := s.closeSegment(start, func(v view) bool { return v.start != start })
	if err != nil || v.start == start || v.end == start {
		return err
	}
	return s.rewriteSegment(ctx, class, v, segmentName{start, v.salt})
}

// Header identifies a segment by its first frame.
type Header struct{ name segmentName }

// ListHeaders returns the segments that begin in chunk, in stream order.
func (s *Store) ListHeaders(chunk Chunk) (headers []Header) {
	// Only the first segment can begin without its header.
	storeStart := s.Extent().Start
	_, _, _ = visitFrames(chunk.Frames, chunk.Start, noSalt, math.MaxUint64, func(start Position, f frame) bool {
		if f.kind() == kindHeader || (!f.isVersion1() && start == storeStart) {
			headers = append(headers, Header{segmentName{start, selectSalt(s.name.Log, start, f)}})
		}
		return true
	})
	return headers
}

// lacksFile reports whether the segment of header is a part of v, instead of having its own file.
func (v view) lacksFile(header Header) bool {
	return (v.start != header.name.start || !v.salt.hasVersion2()) && !v.store.isInspection
}

// CreateMissingSegment gives the segment of header an empty file, if it has none and lastChunk is its end. Otherwise, and
// after a failure, Repair copies its frames to that file later. The hash chain from header must be known to reach
// lastChunk.End, and no frame between them may be intact.
func (s *Store) CreateMissingSegment(header Header, lastChunk Extent) {
	v, err := s.closeSegment(header.name.start, func(view) bool { return false })
	// Repair writes to one segment, so a chunk must not span two.
	isLastChunk := v.end == lastChunk.End && header.name.start.Byte <= lastChunk.Start.Byte
	if err == nil && isLastChunk && !v.isActive && v.lacksFile(header) {
		_ = s.replaceFile(v, header.name, func(created *file) error { return errors.Join(created.writeAt(nil, 0), created.sync()) })
	}
}

// separateMissingSegments gives each segment whose header is among the repaired frames its own file again. Without a
// manifest entry, a missing file has no name, so Repair writes its frames to the previous one. They stay there after a failure.
func (s *Store) separateMissingSegments(repaired Chunk) {
	for _, header := range slices.Backward(s.ListHeaders(repaired)) {
		lacksFile := func(v view) bool { return v.lacksFile(header) }
		if v, err := s.closeSegment(header.name.start, lacksFile); err == nil && lacksFile(v) {
			_ = s.rewriteSegment(context.Background(), iosched.Apply, v, header.name)
		}
	}
}

// closeSegment returns the flushed segment that holds position. If mustClose is true for it, it no longer grows.
func (s *Store) closeSegment(position Position, mustClose func(view) bool) (view, error) {
	s.writeMutex.Lock()
	v, err := s.getViewAt(position, s.Extent().End)
	if err == nil && v.isActive && v.end != v.start && mustClose(v) {
		s.beginSegment()
	}
	s.writeMutex.Unlock()
	if err != nil {
		return v, err
	}
	return v, s.Flush()
}

// rewriteSegment verifies the frames from name.start to the end of v, and durably moves them to the segment called name.
func (s *Store) rewriteSegment(ctx context.Context, class iosched.Class, v view, name segmentName) error {
	return s.replaceFile(v, name, func(copied *file) error {
		if err := v.copyFrames(ctx, class, name.start, name, copied, nil); err != nil {
			return err
		}
		return copied.sync()
	})
}

// replaceFile makes the file that fill writes and syncs the segment called name, in place of the end of v.
func (s *Store) replaceFile(v view, name segmentName, fill func(*file) error) error {
	// After a crash, the copy is removed like any spare file.
	copied := &file{cache: &s.directory.files, path: s.directory.spares.allocatePath(), writeback: &writebackResult{}}
	err := fill(copied)
	copied.close()
	if err == nil {
		err = s.installCopy(v, name, copied.path)
	}
	if err != nil {
		return errors.Join(s.explainError(err, v), copied.unlink())
	}
	return nil
}

// copyFrames writes the frames from position from to the end of v to destination, the file of the segment called name. visit may
// be nil.
func (v view) copyFrames(
	ctx context.Context, class iosched.Class, from Position, name segmentName, destination *file, visit frameVisitor,
) error {
	buffer := make([]byte, min(bulkReadBytes, v.end.Byte-from.Byte+alignmentBytes))
	for from.Byte < v.end.Byte {
		err := v.store.directory.options.Scheduler.Run(ctx, class, int64(2*len(buffer)), func() error {
			frames, end, _, err := v.readFramesInBulk(from, v.end.Byte, buffer, visit)
			if err == nil {
				name.salt.toggleMasks(frames, from.Byte)
				err = destination.writeAt(frames, from.Byte-name.start.Byte)
			}
			if err == nil {
				// Otherwise the final sync would write the whole file at once, ahead of the WAL.
				err = destination.runCheck(vfs.File.CheckWriteback)
			}
			from = end
			return err
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	if from != v.end {
		return fmt.Errorf("%s: %w: frames end at %+v, expected %+v", v.data.path, ErrDiverged, from, v.end)
	}
	return nil
}

// installCopy makes the file at path the segment called name, unless v has changed.
func (s *Store) installCopy(v view, name segmentName, path string) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	original, err := s.findUnchangedSegment(v)
	if err != nil {
		return err
	}
	copied := s.newSegment(name)
	copied.setEnd(v.end)
	fileSystem := s.directory.options.FS
	if name.salt.isConverted() && name.start == v.start {
		err = errors.Join(linkIfPresent(fileSystem, original.blocks.path, copied.blocks.path),
			linkIfPresent(fileSystem, original.sealed.path, copied.sealed.path))
	}
	if err == nil {
		err = fileSystem.Rename(path, copied.data.path)
	}
	if err != nil {
		return errors.Join(err, copied.remove())
	}
	s.publishCopy(original, copied)
	if err := s.directory.syncRenames(); err != nil {
		return err
	} else if name.start != v.start && name.salt == v.salt {
		return nil // Current readers need the later frames of a cut file, which the next trim removes.
	} else if name.start != v.start {
		return original.data.shrink(name.start.Byte - v.start.Byte)
	}
	err = original.remove()
	s.retireSegments()
	return err
}

// findUnchangedSegment returns the resident segment that v describes. It requires maintenanceMutex.
func (s *Store) findUnchangedSegment(v view) (*segment, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	} else if err := s.restoreSegments(v.start.Byte); err != nil {
		return nil, err
	}
	current := s.segments[s.findSegment(func(p Position) bool { return p.Byte > v.start.Byte })]
	if current.segmentName != v.segmentName || current.end != v.end || s.truncationCount != v.truncationCount {
		return nil, fmt.Errorf("%s changed during a copy", v.data.path)
	}
	return current, nil
}

// publishCopy requires maintenanceMutex.
func (s *Store) publishCopy(original, copied *segment) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	originalIndex := s.findSegment(func(p Position) bool { return p.Byte > original.start.Byte })
	if copied.start != original.start {
		original.end, original.recent, original.recentStart = copied.start, index{}, copied.start
		original.isSealed = false
		s.segments = slices.Insert(slices.Clone(s.segments), originalIndex+1, copied)
		return
	}
	if copied.salt.isConverted() {
		copied.recent, copied.recentStart, copied.isSealed = original.recent, original.recentStart, original.isSealed
		copied.hasUnsyncedIndex.Store(original.hasUnsyncedIndex.Load())
		copied.sealedNameSyncNumber = s.directory.startedSyncNumber.Load() + 1
	}
	original.replacement.Store(copied)
	s.segments[originalIndex] = copied
}
