package store

// Without a checkpoint, only the name of a file tells where the objects of a log must end. A store that has evicted all its frames
// therefore keeps its first segment as an empty file, the start marker. A crash can leave the same file, so Open needs no case for it.

import (
	"errors"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// findUnwrittenStart returns the segment at start, which is or becomes the first, if no frame has reached its file and the log retains
// earlier records. Otherwise it returns nil.
func (s *Store) findUnwrittenStart(start Position) *segment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if current := s.getStart(); current.Byte > start.Byte {
		start = current
	}
	first := s.segments[s.findSegment(func(p Position) bool { return p.Byte > start.Byte })]
	if start.Offset <= s.firstOffset || first.start != start || first.buffer.start > 0 {
		return nil
	}
	return first
}

// updateStartMarker creates the file of the result of findUnwrittenStart, or else removes the marker. After a failure to create it, the
// next call tries again.
func (s *Store) updateStartMarker(start Position) error {
	if s.findUnwrittenStart(start) == s.startMarker.Load() {
		return nil // Most checkpoints do not wait for a write.
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return nil
	} else if first := s.findUnwrittenStart(start); first != nil {
		return s.createStartMarker(first)
	}
	defer s.startMarker.Store(nil)
	if active := s.getActive(); s.isStartMarker(active) {
		// mayHaveFile stays true, because the removal is not durable yet.
		s.directory.isDirty.Store(true)
		active.direct.evict()
		return active.data.unlink()
	}
	return nil
}

// createStartMarker keeps the content of an existing file. It requires writeMutex.
func (s *Store) createStartMarker(first *segment) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	handle, err := s.directory.options.FS.Open(first.data.path, vfs.Create)
	if err != nil {
		return err
	}
	// A spare file would replace the marker under its open handles.
	first.mayHaveFile, first.expectedBytes = true, 0
	s.startMarker.Store(first)
	return errors.Join(handle.Close(), s.directory.syncRenames())
}

// isStartMarker reports whether active has neither frames nor other bytes, and createStartMarker has made its file. It requires writeMutex.
func (s *Store) isStartMarker(active *segment) bool {
	return s.startMarker.Load() == active && active.end == active.start && !active.hasKeptBytes()
}

// renameStartMarker is renameEmptySegment for a store whose first frame follows. The frame reaches the file only with the next flush,
// so the marker must stay. No file may have the new name. It requires writeMutex.
func (s *Store) renameStartMarker(fileSalt salt) error {
	marker := s.getActive()
	newPath := s.directory.getSegmentPath(s.name, segmentName{marker.start, fileSalt}) + dataSuffix
	// A full disk may refuse the new name, and must not stop the log.
	if marker.salt.canReplace(fileSalt) || s.directory.options.FS.Rename(marker.data.path, newPath) != nil {
		return s.renameEmptySegment(fileSalt)
	}
	if err := s.renameEmptySegment(fileSalt); err != nil {
		return err
	}
	s.getActive().mayHaveFile = true
	s.startMarker.Store(s.getActive())
	return nil
}
