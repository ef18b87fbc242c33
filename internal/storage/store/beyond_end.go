package store

// Open ends the stream at the first hole beyond the checkpoint. A power loss leaves such holes, whose frames the WAL or a
// peer supplies again. So does damage to a store without a checkpoint, whose later frames may be the only copy. They stay
// where they are: the stream continues in the same files, and so writes the same bytes over them.

import (
	"errors"
	"fmt"
	"slices"
)

// hasKeptBytes reports whether the file has bytes beyond the end of s that a write must preserve. It requires writeMutex.
func (s *segment) hasKeptBytes() bool { return s.keptBytes.Load() > s.end.Byte-s.start.Byte }

// MayKeepFramesAfter reports whether Truncate could remove frames that lie beyond both the end of the stream and streamByte.
func (s *Store) MayKeepFramesAfter(streamByte uint64) bool {
	keptEnd, err := s.FindKeptEnd()
	return err != nil || keptEnd > streamByte
}

// FindKeptEnd returns a stream byte at or after the end of the frames that lie beyond the end of the stream, or 0 without any.
func (s *Store) FindKeptEnd() (streamByte uint64, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.unconnected) > 0 {
		opened, fileEnd, err := s.openSegmentFile(s.unconnected[len(s.unconnected)-1])
		opened.close()
		return fileEnd, err
	}
	if last := s.getActive(); last.hasKeptBytes() {
		return last.start.Byte + last.keptBytes.Load(), nil
	}
	return 0, nil
}

// adoptUnconnected begins the unconnected segment whose file is for next, the frame at the end of the stream, and removes
// those that next passes, because Open would take them for part of the stream. It requires writeMutex.
func (s *Store) adoptUnconnected(next frame) (isAdopted bool, err error) {
	end := s.getActive().end
	for len(s.unconnected) > 0 && s.unconnected[0].start.Byte < end.Byte+uint64(len(next)) && !isAdopted {
		name := s.unconnected[0]
		isAdopted = name.start == end && name.salt.canReplace(selectSalt(s.name.Log, end, next))
		if isAdopted {
			err = s.adoptSegment(name)
		} else {
			err = s.removeDurably(name)
		}
		if err != nil {
			return false, err
		}
		s.unconnected = s.unconnected[1:]
	}
	return isAdopted, nil
}

func (s *Store) adoptSegment(name segmentName) error {
	if active := s.getActive(); active.end != active.start {
		s.beginSegment()
	}
	if err := s.renameEmptySegment(name.salt); err != nil {
		return err
	}
	adopted := s.getActive()
	adopted.mayHaveFile, adopted.expectedBytes = true, 0
	sizeBytes, err := adopted.data.getSize()
	adopted.keptBytes.Store(sizeBytes)
	// Open trusts a sealed index, but the new frames may be of another history.
	return errors.Join(err, adopted.sealed.unlink(), adopted.blocks.unlink(), s.directory.syncRenames())
}

// removeUnconnected requires writeMutex.
func (s *Store) removeUnconnected() error {
	for index, name := range slices.Backward(s.unconnected) {
		if err := s.newSegment(name).remove(); err != nil {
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
	for index, name := range slices.Backward(s.unconnected) {
		last := &Store{directory: s.directory, name: s.name, isInspection: true}
		if _, err := last.loadSegments([]segmentName{name}, Extent{Start: name.start, End: name.start}, nil); err != nil {
			return err
		}
		end := last.Extent().End
		last.Close()
		if end != name.start {
			s.attachSegments(append(slices.Clone(s.unconnected[:index+1]), segmentName{start: end}))
			s.unconnected = s.unconnected[index+1:]
			break
		}
	}
	return nil
}

// attachSegments ends the active segment and begins each of names. It requires writeMutex and that no frame is buffered.
func (s *Store) attachSegments(names []segmentName) {
	s.indexer = indexer{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.marks = nil
	for _, name := range names {
		active := s.getActive()
		active.setEnd(name.start)
		// The previous process may not have synced the frames.
		active.writeCount++
		s.segments = append(s.segments, s.newSegment(name))
	}
	s.updateMissingRanges()
}

// listLastSegments returns the names of the last segment that has frames and of all later ones, and the end of the stream.
func (s *Store) listLastSegments() (names []segmentName, end Position) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	end = s.getActive().end
	for _, current := range s.segments[s.findSegment(func(p Position) bool { return p.Byte >= end.Byte }):] {
		names = append(names, current.segmentName)
	}
	return append(names, s.unconnected...), end
}

// ExportUnlinked is Export for a position at or beyond the end of the stream. The hash of from links the frames to the caller's.
func (s *Store) ExportUnlinked(from Position, buffer []byte) (chunk Chunk, err error) {
	names, end := s.listLastSegments()
	names = slices.DeleteFunc(names, func(name segmentName) bool { return name.start.Byte > from.Byte })
	chunk.Start = from
	if from.Byte >= end.Byte {
		source, fileEnd, openErr := s.openSegmentFile(names[len(names)-1])
		defer source.close()
		err = openErr
		if err == nil && from.Byte < fileEnd {
			chunk.Frames, chunk.End, _, err = source.readFrames(from, fileEnd, buffer[:cap(buffer)], nil)
		}
	}
	if len(chunk.Frames) == 0 {
		return Chunk{}, errors.Join(fmt.Errorf("log %d has no unlinked frame at byte %d", s.name.Log, from.Byte), err)
	}
	chunk.SourceEnd = chunk.End.Byte
	return chunk, nil
}
