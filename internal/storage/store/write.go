package store

import (
	"errors"
	"fmt"
	"slices"
)

// beginSegment closes the active segment, which a later sync seals. It requires writeMutex.
func (s *Store) beginSegment() {
	previous := s.getActive()
	next := s.newSegment(segmentName{start: previous.end})
	// This also keeps a spare file from the start of a stream, the one position that different logs share.
	next.expectedBytes = previous.end.Byte - previous.start.Byte
	s.indexer = indexer{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, next)
	s.marks = nil
}

// Write adds the frames of chunk that the store lacks, and returns the chunk's end. It returns ErrCorrupt
// for an invalid chunk, and ErrDiverged if the chunk does not connect to the stream or contradicts it.
// It waits while the buffers are full, and fails while they cannot be written. After such an error, for example
// vfs.ErrNoSpace, the stream is unchanged and the call may be repeated.
func (s *Store) Write(chunk Chunk) (Position, error) {
	end, err := chunk.Verify()
	if err == nil {
		err = s.WaitForSpace()
	}
	if err != nil {
		return Position{}, err
	}
	return end, s.WriteVerified(chunk, end)
}

// WriteVerified is Write for a chunk that the caller has verified or built with AppendFrame, up to end. It does
// not wait for the disk, so the caller must call WaitForSpace first.
func (s *Store) WriteVerified(chunk Chunk, end Position) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	start := chunk.Start
	frames := chunk.Frames
	storeEnd := s.getActive().end
	if end.Byte < storeEnd.Byte {
		return s.CheckPosition(end)
	}
	for start.Byte < storeEnd.Byte {
		size := getFrameSize(frames)
		start = frame(frames[:size]).end(start)
		frames = frames[size:]
	}
	if start != storeEnd {
		return fmt.Errorf("%w: log=%d chunk reaches position %+v, store ends at %+v",
			ErrDiverged, s.name.Log, start, storeEnd)
	}
	for len(frames) > 0 {
		if err := s.prepareSegment(getFirstFrame(frames)); err != nil {
			return err
		}
		sizeBytes, isSealed := s.measureSegmentFrames(frames)
		s.appendFrames(frames[:sizeBytes])
		if isSealed {
			s.beginSegment()
		}
		frames = frames[sizeBytes:]
	}
	return nil
}

// measureSegmentFrames returns the size of the leading frames that share a segment, and whether the last of them seals it.
// frames continue the stream. It requires writeMutex.
func (s *Store) measureSegmentFrames(frames []byte) (sizeBytes int, isSealed bool) {
	maxBytes := uint64(len(frames))
	if len(s.unconnected) > 0 {
		maxBytes = s.unconnected[0].start.Byte - s.getActive().end.Byte
	}
	for version := frame(frames).version(); sizeBytes < len(frames) && !isSealed; {
		f := getFirstFrame(frames[sizeBytes:])
		if sizeBytes > 0 && (f.kind() == kindHeader || f.version() != version || uint64(sizeBytes+len(f)) > maxBytes) {
			break
		}
		sizeBytes += len(f)
		isSealed = f.kind() == kindSeal
	}
	return sizeBytes, isSealed
}

// prepareSegment makes the active segment one that can hold next, the frame at its end. It requires writeMutex.
func (s *Store) prepareSegment(next frame) error {
	if isAdopted, err := s.adoptUnconnected(next); isAdopted || err != nil {
		return err
	}
	active := s.getActive()
	if active.end != active.start {
		isFull := next.isVersion1() && !active.hasKeptBytes() &&
			(active.buffer.end >= s.directory.options.SegmentBytes || s.indexer.keyCount >= maxSegmentKeys)
		if !isFull && next.kind() != kindHeader && next.isVersion1() != active.salt.hasVersion2() {
			return nil
		}
		s.beginSegment()
	}
	fileSalt := selectSalt(s.name.Log, active.end, next)
	if s.isStartMarker(s.getActive()) {
		return s.renameStartMarker(fileSalt)
	}
	return s.renameEmptySegment(fileSalt)
}

// renameEmptySegment gives the empty, active segment the salt that its first frame needs. It requires writeMutex.
func (s *Store) renameEmptySegment(fileSalt salt) error {
	empty := s.getActive()
	if empty.salt.canReplace(fileSalt) {
		return nil
	}
	if empty.mayHaveFile {
		// Open must never find two files with one start.
		if err := s.removeDurably(empty.segmentName); err != nil {
			return err
		}
	}
	empty.close()
	renamed := s.newSegment(segmentName{empty.start, fileSalt})
	renamed.expectedBytes = empty.expectedBytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[len(s.segments)-1] = renamed
	return nil
}

func (s *Store) removeDurably(name segmentName) error {
	if err := s.newSegment(name).remove(); err != nil {
		return err
	}
	return s.directory.syncRenames()
}

// appendFrames adds frames to the buffer of the active segment. It requires writeMutex.
func (s *Store) appendFrames(frames []byte) {
	active := s.getActive()
	tail := s.extendIndex(frames, noSalt)
	s.mutex.Lock()
	pageCount := active.buffer.add(frames)
	active.buffer.maskLastFrames(frames, active.salt, active.end.Byte)
	s.directory.writeback.addPages(s, pageCount)
	s.publishIndex(&tail)
	s.mutex.Unlock()
	s.maybeWriteBlock()
}

// Truncate durably drops the frames after end, which must be a position on the stream, and all unlinked runs. It is
// needed only when streams diverge, after a log was recovered from a minority.
func (s *Store) Truncate(end Position) error { return s.truncate(end, func([]*segment) {}) }

// truncate passes the dropped, closed segments to beforeRemoval, which may rename their files.
func (s *Store) truncate(end Position, beforeRemoval func([]*segment)) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if err := errors.Join(s.removeUnconnected(), s.restoreSegments(end.Byte)); err != nil {
		return err
	}
	if last := s.getActive(); end.Byte >= last.end.Byte {
		end = last.end
		if !last.hasKeptBytes() {
			return nil
		}
	}
	s.flushMutex.Lock()
	s.mutex.Lock()
	count := s.findSegment(func(p Position) bool { return p.Byte > end.Byte }) + 1
	dropped, lastStart := s.segments[count:], s.getActive().start
	s.segments = slices.Clip(s.segments[:count])
	s.indexer = indexer{}
	s.marks = nil
	s.flushedEnd = Position{}
	active := s.getActive()
	sizeBytes := end.Byte - s.getActive().start.Byte
	active.end = end
	active.recent = index{}
	active.recentStart = end
	active.isSealed = false
	active.mayHaveFile = true
	active.keptBytes.Store(0)
	active.repairCount.Add(1)
	active.isDamaged = false
	active.lastBlock = nil
	active.expectedBytes = 0
	active.earlierStarts.Store(nil)
	active.writeCount++
	s.readHints = nil
	s.clearDamage(end.Byte, ^uint64(0))
	s.truncationCount++
	s.requestGroupCheck(active.start.Byte)
	s.updateMissingRanges()
	s.directory.writeback.addPages(s, -active.buffer.truncate(sizeBytes))
	s.mutex.Unlock()
	s.flushMutex.Unlock()

	s.discardSegments(dropped)
	beforeRemoval(dropped)
	err := s.directory.removeGroupFilters(s.name, active.start, lastStart)
	for _, current := range slices.Backward(dropped) {
		err = errors.Join(err, current.remove())
	}
	// Open trusts a sealed index, so that must be gone before any of its frames.
	err = errors.Join(err, active.blocks.unlink(), active.sealed.unlink(), s.directory.syncRenames())
	s.flushMutex.Lock()
	err = errors.Join(err, active.data.shrink(active.buffer.start))
	s.flushMutex.Unlock()
	return errors.Join(err, active.data.sync())
}
