package store

// This file replaces an unmasked file with a masked one. Positions, hashes and indexes stay as they are. If a crash leaves
// both files, Open takes the masked one, which was durable before it got its name.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// ListUnconverted returns the extents of the unmasked files that have frames and end at or before limit.
func (s *Store) ListUnconverted(limit Position) (extents []Extent) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, current := range s.segments {
		if current.salt == noSalt && current.end != current.start && current.end.Byte <= limit.Byte {
			extents = append(extents, Extent{Start: current.start, End: current.end})
		}
	}
	return extents
}

// ConvertSegment durably masks the file at start, the Start of a result of ListUnconverted, with requests of class. Programs
// before cluster version 4 cannot read the result. After an error, such as ErrCorrupt for a file that needs a repair, the
// store is unchanged.
func (s *Store) ConvertSegment(ctx context.Context, class iosched.Class, start Position) error {
	v, err := s.closeSegment(start, func(v view) bool { return v.salt == noSalt })
	if err != nil || v.salt != noSalt || v.end == v.start {
		return err
	}
	// Two histories can share the start of a file.
	name := segmentName{v.start, deriveSalt(originConversion, s.name.Log, v.end.Hash, v.start.Byte)}
	return v.copyToSegment(ctx, class, name, func(converted *segment, path string) error {
		if err := v.linkIndexes(converted); err != nil {
			return err
		}
		if err := s.directory.options.FS.Rename(path, converted.data.path); err != nil {
			return errors.Join(err, converted.remove())
		}
		s.replaceSegment(v.segment, converted)
		if err := s.directory.syncRenames(); err != nil {
			return err
		}
		return v.remove()
	})
}

func (s *segment) linkIndexes(converted *segment) error {
	for source, destination := range map[*file]*file{s.blocks: converted.blocks, s.sealed: converted.sealed} {
		if err := s.store.directory.options.FS.Link(source.path, destination.path); ignoreMissing(err) != nil && !errors.Is(err, fs.ErrExist) {
			return errors.Join(err, converted.remove())
		}
	}
	return nil
}

// replaceSegment requires maintenanceMutex.
func (s *Store) replaceSegment(unmasked, converted *segment) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	converted.recent, converted.recentStart, converted.isSealed = unmasked.recent, unmasked.recentStart, unmasked.isSealed
	converted.sealedNameSyncNumber = s.directory.startedSyncNumber.Load() + 1
	converted.hasUnsyncedIndex.Store(true)
	unmasked.converted.Store(converted)
	s.segments[slices.Index(s.segments, unmasked)] = converted
	s.directory.isDirty.Store(true)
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

// copyToSegment verifies the frames from name.start to the end of v, and writes them durably to a temporary file with the
// masks of name.salt. Unless v has changed, it then calls install under maintenanceMutex, which renames the file at path.
func (v view) copyToSegment(
	ctx context.Context, class iosched.Class, name segmentName, install func(copied *segment, path string) error,
) error {
	s := v.store
	// After a crash, it is removed like any spare file.
	temporary := &file{cache: &s.directory.files, path: s.directory.spares.allocatePath(), writeback: &writebackResult{}}
	err := v.copyFrames(ctx, class, name, temporary)
	temporary.close()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.RLock()
	isCurrent := !s.isClosed && slices.Contains(s.segments, v.segment) && s.truncationCount == v.truncationCount && v.segment.end == v.end
	s.mutex.RUnlock()
	if err == nil && !isCurrent {
		err = fmt.Errorf("%s changed during the copy from stream byte %d", v.data.path, name.start.Byte)
	} else if err == nil {
		copied := s.newSegment(name)
		copied.setEnd(v.end)
		err = install(copied, temporary.path)
	}
	if err != nil {
		return errors.Join(s.explainError(err, v), temporary.unlink())
	}
	return nil
}

func (v view) copyFrames(ctx context.Context, class iosched.Class, name segmentName, destination *file) error {
	buffer := make([]byte, min(bulkReadBytes, v.end.Byte-name.start.Byte+alignmentBytes))
	from := name.start
	for from.Byte < v.end.Byte {
		err := v.store.directory.options.Scheduler.Run(ctx, class, int64(2*len(buffer)), func() error {
			frames, end, _, err := v.readFramesInBulk(from, v.end.Byte, buffer, nil)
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
	return destination.sync()
}
