package store

// This file separates the retained frames of a segment from expired ones that are damaged. No replica has to keep
// expired frames, so only their removal ends that damage.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// CutSegment makes start the start of a segment, so that a trim can remove the frames before it. start must be on the
// stream, and the frames from there to the end of its segment must be intact. It copies them in requests of class.
func (s *Store) CutSegment(ctx context.Context, class iosched.Class, start Position) error {
	v, err := s.closeSegmentAt(start)
	if err != nil || v.start == start || v.end == start {
		return err
	}
	// After a crash, the copy is removed like any spare file.
	copied := &file{cache: &s.directory.files, path: s.directory.spares.allocatePath(), writeback: &writebackResult{}}
	err = s.explainError(v.copyFrames(ctx, class, start, copied), v)
	copied.close()
	if err == nil {
		err = s.insertSegment(v, start, copied.path)
	}
	if err != nil {
		return errors.Join(err, copied.unlink())
	}
	return nil
}

// closeSegmentAt returns the segment that holds position. Unless it begins there, it no longer grows and is flushed.
func (s *Store) closeSegmentAt(position Position) (view, error) {
	s.writeMutex.Lock()
	v, err := s.getViewAt(position, s.Extent().End)
	if err == nil && v.isActive && v.start != position {
		s.beginSegment()
	}
	s.writeMutex.Unlock()
	if err != nil {
		return v, err
	}
	return v, s.Flush()
}

// copyFrames verifies the frames from start to the end of v, and writes them durably to destination.
func (v view) copyFrames(ctx context.Context, class iosched.Class, start Position, destination *file) error {
	buffer := make([]byte, bulkReadBytes)
	from := start
	for from.Byte < v.end.Byte {
		err := v.store.directory.options.Scheduler.Run(ctx, class, 2*bulkReadBytes, func() error {
			frames, end, _, err := v.readFramesInBulk(from, v.end.Byte, buffer, nil)
			if err == nil {
				v.salt.toggleMasks(frames, from.Byte)
				err = destination.writeAt(frames, from.Byte-start.Byte)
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
	return destination.sync()
}

// insertSegment ends v at start, and continues it with the file at path. The file of v keeps the later frames, for its
// current readers and for a crash before the next Directory.Sync.
func (s *Store) insertSegment(v view, start Position, path string) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	segmentIndex := slices.Index(s.segments, v.segment)
	if s.isClosed || segmentIndex < 0 || s.truncationCount != v.truncationCount || v.segment.end != v.end {
		return fmt.Errorf("%s changed during the copy from stream byte %d", v.data.path, start.Byte)
	}
	inserted := s.newSegment(segmentName{start, v.salt})
	inserted.setEnd(v.end)
	if err := s.directory.options.FS.Rename(path, inserted.data.path); err != nil {
		return err
	}
	s.directory.isDirty.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expired := v.segment
	expired.end, expired.recent, expired.recentStart = start, index{}, start
	expired.isSealed, expired.isDamaged = false, true
	s.segments = slices.Insert(slices.Clone(s.segments), segmentIndex+1, inserted)
	return nil
}
