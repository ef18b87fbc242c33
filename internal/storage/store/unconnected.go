package store

// This file handles the segments that Open finds after a gap beyond the checkpoint. A power loss leaves such segments,
// whose frames the WAL or a peer supplies again. So does damage to a store without a checkpoint, which may be the
// only copy. Their files therefore stay until the stream is continued from another source.

import "slices"

// removeUnconnected must precede any change of the stream's end, since Open would take an unconnected segment below a
// checkpoint for part of the stream. It requires writeMutex.
func (s *Store) removeUnconnected() error {
	for index, start := range slices.Backward(s.unconnected) {
		if err := s.newSegment(start).remove(); err != nil {
			return err
		}
		s.unconnected = s.unconnected[:index]
		s.directory.isDirty.Store(true)
	}
	return nil
}

// AttachUnconnected extends the stream over the segments after a gap, up to the last that begins with a valid frame.
// Reads of a gap return ErrCorrupt until Repair.
func (s *Store) AttachUnconnected() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	for index, start := range slices.Backward(s.unconnected) {
		last := &Store{directory: s.directory, name: s.name, isInspection: true}
		if _, err := last.loadSegments([]segmentName{start}, Extent{Start: start.start, End: start.start}, nil); err != nil {
			return err
		}
		end := last.Extent().End
		last.Close()
		if end != start.start {
			s.attachSegments(append(slices.Clone(s.unconnected[:index+1]), segmentName{start: end}))
			s.unconnected = s.unconnected[index+1:]
			break
		}
	}
	return nil
}

// attachSegments ends the active segment and begins another at each of starts. It requires writeMutex and that no
// frame is buffered.
func (s *Store) attachSegments(starts []segmentName) {
	s.indexer = indexer{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.marks = nil
	for _, start := range starts {
		active := s.getActive()
		active.setEnd(start.start)
		// The previous process may not have synced the frames.
		active.writeCount++
		s.segments = append(s.segments, s.newSegment(start))
	}
}
