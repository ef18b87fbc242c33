package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// PlanTrim returns the start of the segment that holds firstOffset, for a checkpoint's Extent. If that is
// the active segment, it begins another, so that a quiet log's space is reclaimed by a later trim. A segment of version 2
// ends with its seal instead, unless all its records have expired.
func (s *Store) PlanTrim(firstOffset uint64) Position {
	s.writeMutex.Lock()
	active := s.getActive()
	isWorthwhile := firstOffset >= active.end.Offset ||
		(!active.salt.hasVersion2() && active.end.Byte-active.start.Byte >= s.directory.options.BlockBytes)
	// Without a checkpoint, the frames beyond the end may be the only copy, and need not have expired.
	if firstOffset > active.start.Offset && isWorthwhile && !s.isClosed && (!s.hadNoCheckpoint || !active.hasKeptBytes()) {
		s.beginSegment()
	}
	s.writeMutex.Unlock()
	s.mutex.RLock()
	start, isUnchanged := s.getStart(), firstOffset < s.retired.first.End.Offset
	s.mutex.RUnlock()
	if isUnchanged {
		return start // Most trims need no read of the manifest.
	}
	if v, err := s.findView(Position{Byte: math.MaxUint64}, func(p Position) bool { return p.Offset > firstOffset }); err == nil {
		return v.start
	}
	return start
}

// RemoveBefore drops the segments before start, a result of PlanTrim that a durable checkpoint holds.
func (s *Store) RemoveBefore(start Position) error { return s.EvictBefore(start, start.Offset) }

// EvictBefore is RemoveBefore for a log that retains the records from firstOffset on, which may precede start. The manifest
// does not record those as trimmed.
func (s *Store) EvictBefore(start Position, firstOffset uint64) error {
	s.mutex.Lock()
	s.firstOffset = max(s.firstOffset, min(start.Offset, firstOffset))
	isUnchanged := s.getStart().Byte >= start.Byte
	s.mutex.Unlock()
	err := s.updateStartMarker(start)
	if isUnchanged {
		return err
	}
	// On a full disk, the marker may need the space of the segments.
	return errors.Join(s.removeSegmentsBefore(start), s.updateStartMarker(start))
}

func (s *Store) removeSegmentsBefore(start Position) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	formerStart := s.Extent().Start
	retiredNames, err := s.dropRetired(start.Byte)
	if err != nil {
		return err
	}
	s.writeMutex.Lock()
	s.mutex.Lock()
	count := s.findSegment(func(p Position) bool { return p.Byte > start.Byte })
	trimmed := s.segments[:count]
	s.segments = slices.Clone(s.segments[count:])
	isEmpty := s.getStart() == s.getActive().end
	s.updateMissingRanges()
	s.mutex.Unlock()
	s.writeMutex.Unlock()

	s.recordFirstOffset()
	s.discardSegments(trimmed)
	err = s.directory.removeGroupFilters(s.name, formerStart, s.Extent().Start)
	for _, name := range retiredNames {
		err = errors.Join(err, s.newSegment(name).recycle())
	}
	for _, current := range trimmed {
		err = errors.Join(err, current.recycle())
	}
	if isEmpty {
		err = errors.Join(err, s.removeManifest())
	}
	return err
}

// Verify reads about len(buffer) bytes from position from, which is below limit, and returns the end of
// the frames that verify. With ErrCorrupt, that is the position at which to Repair.
func (s *Store) Verify(from, limit Position, buffer []byte) (Position, error) {
	current, err := s.getViewAt(from, limit)
	if err != nil {
		return from, err
	}
	current.data.evictIfReplaced()
	current.direct.evictIfReplaced()
	_, end, _, err := current.readFramesInBulk(from, current.limit, buffer, nil)
	if err == nil && end.Byte == current.limit && end != current.end && end != limit {
		err = fmt.Errorf("%s: %w: frames end at %+v, expected %+v", current.data.path, ErrDiverged, end, current.end)
	}
	if rebuilt := current.rebuilt.Load(); rebuilt != nil && slices.ContainsFunc(rebuilt.holes, func(h hole) bool {
		return Extent{Start: from, End: end}.Contains(h.Start)
	}) {
		current.repairCount.Add(1) // A read error has caused the hole.
	}
	s.mutex.Lock()
	s.clearDamage(from.Byte, end.Byte)
	s.mutex.Unlock()
	return end, s.explainError(err, current)
}

// SkipDamage returns the next known position after the damaged frame at from: the start of a block that has an intact
// first frame or holds firstOffset, or else the end of the segment or limit.
func (s *Store) SkipDamage(from, limit Position, firstOffset uint64) (Position, error) {
	current, err := s.getViewAt(from, limit)
	if err != nil {
		return from, err
	}
	starts := append(slices.Clone(s.loadStarts(current)), current.marks...)
	slices.SortFunc(starts, compareBytes)
	retainedStart := current.findScanStart(
		func(p Position) bool { return p.Offset > firstOffset }, func() []Position { return starts })
	for _, start := range starts {
		if start.Byte > from.Byte && start.Byte < current.limit && (start == retainedStart || current.hasIntactFrame(start)) {
			return start, nil
		}
	}
	if current.end.Byte < limit.Byte {
		return current.end, nil
	}
	return limit, nil
}

func (v view) hasIntactFrame(start Position) bool {
	buffer := acquireScratchBuffer()
	defer buffer.release()
	// validEnd shows a failure at start.
	_, validEnd, _, _ := v.readFramesInBulk(start, v.limit, buffer.resize(vfs.BlockBytes), nil)
	return validEnd.Byte > start.Byte
}

// Repair overwrites damaged frames with those of chunk, which another replica exported from the position
// that Verify returned. It writes within one segment and up to limit, and returns the number of bytes.
// The next sync makes them durable. That replica may have diverged, so Repair writes only frames whose hash chain
// reaches the next intact frame or the end of the segment. It returns ErrUnconnected if chunk ends before both.
func (s *Store) Repair(chunk Chunk, limit Position) (uint64, error) {
	sizeBytes, err := s.overwriteFrames(chunk, limit)
	if err == nil {
		s.separateMissingSegments(Chunk{Start: chunk.Start, Frames: chunk.Frames[:sizeBytes]})
	}
	return sizeBytes, err
}

func (s *Store) overwriteFrames(chunk Chunk, limit Position) (uint64, error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	current, err := s.getViewAt(chunk.Start, limit)
	if err != nil {
		return 0, err
	}
	end, err := current.findRepairEnd(chunk, limit)
	if err != nil {
		return 0, err
	}
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := s.flushUpTo(end); err != nil {
		return 0, err
	}
	size := end.Byte - chunk.Start.Byte
	current.lastBlock = nil
	frames := slices.Clone(chunk.Frames[:size])
	current.salt.toggleMasks(frames, chunk.Start.Byte)
	if err := current.data.overwriteBlocks(frames, chunk.Start.Byte-current.start.Byte); err != nil {
		return 0, err
	}
	s.directory.isDirty.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current.writeCount++
	current.isDamaged = false
	s.pinSegment(current.segment)
	current.repairCount.Add(1)
	if chunk.Start.Byte == 0 && size > 0 {
		s.firstFrameHash.Store(frame(chunk.Frames).hash())
	}
	s.readHints = nil
	return size, nil
}

// findRepairEnd returns the end of the frames of chunk that replace damaged ones. It returns ErrDiverged if they reach
// the end of the view at another position than the stored frames did.
func (v view) findRepairEnd(chunk Chunk, limit Position) (Position, error) {
	end, _, err := visitFrames(chunk.Frames, chunk.Start, noSalt, math.MaxUint64, func(start Position, _ frame) bool {
		return start.Byte < v.limit && (start == chunk.Start || !v.hasIntactFrame(start))
	})
	switch {
	case err != nil || end == v.end || end == limit:
	case end.Byte >= v.limit:
		err = fmt.Errorf("%s: %w: the other replica's frames end at %+v", v.data.path, ErrDiverged, end)
	case !v.hasIntactFrame(end):
		err = fmt.Errorf("%s: %w: they end at %+v", v.data.path, ErrUnconnected, end)
	}
	return end, err
}
