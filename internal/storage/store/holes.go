package store

// This file finds the frames after damage. In a masked file, every frame that verifies belongs to the stream. A frame of an
// unmasked file could also be the content of a record or part of another log, so it counts only if the hash chain links it
// to a trusted position.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// A hole is the Extent from an invalid frame to the next one that can be served. Unless an index has End, its Offset and
// Timestamp are those of the frame that follows, which are upper bounds.
type hole Extent

// hasRecordsFrom is false for a damaged header or seal.
func (h hole) hasRecordsFrom(firstOffset uint64) bool {
	return h.End.Offset > max(h.Start.Offset, firstOffset)
}

// findLastHole returns the last of holes that can have a record in the range from firstOffset to stream byte limit.
func findLastHole(holes []hole, firstOffset, limit uint64) (last hole, found bool) {
	for _, h := range slices.Backward(holes) {
		if h.Start.Byte < limit && h.hasRecordsFrom(firstOffset) {
			return h, true
		}
	}
	return hole{}, false
}

func (s *segment) newHoleError(h hole) error {
	s.store.reportDamage(h.Start)
	return fmt.Errorf("%s: %w: no valid frame from stream byte %d to %d", s.data.path, ErrCorrupt, h.Start.Byte, h.End.Byte)
}

// reportDamage leaves out what RecordDamage has noted, whose repair is retried without a scrub.
func (s *Store) reportDamage(invalid Position) {
	s.mutex.RLock()
	isRecorded := slices.ContainsFunc(s.damage, func(damaged Extent) bool { return damaged.Contains(invalid) })
	s.mutex.RUnlock()
	if onDamage := s.directory.options.OnDamage; onDamage != nil && !isRecorded {
		onDamage(s.name.Log, &DamagedFrameError{Start: invalid, Cause: ErrCorrupt})
	}
}

func ignoreCorrupt(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}

// scanAroundHoles is scan, but continues after each hole for which canSkip is true. Otherwise it returns the start of the
// hole and its error.
func (v view) scanAroundHoles(from Position, limit uint64, canSkip func(hole) bool, visit frameVisitor) (Position, error) {
	for {
		end, scanErr := v.scan(from, limit, visit)
		if !errors.Is(scanErr, ErrCorrupt) {
			return end, scanErr
		}
		h, err := v.findHole(end)
		if err != nil {
			return end, err
		} else if !canSkip(h) {
			return end, scanErr
		}
		from = h.End
	}
}

// findHole returns the hole that begins at position invalid. It ends at the next indexed position at the latest.
func (v view) findHole(invalid Position) (hole, error) {
	v.store.reportDamage(invalid)
	known := v.end
	for _, position := range slices.Concat(v.store.loadStarts(v), v.marks) {
		if position.Byte > invalid.Byte && position.Byte < known.Byte {
			known = position
		}
	}
	return v.findHoleBefore(invalid, known)
}

// findHoleBefore returns the hole that begins at position invalid, and ends at the trusted position known at the latest.
func (s *segment) findHoleBefore(invalid, known Position) (hole, error) {
	for end := invalid; ; {
		start, found, err := s.findNextFrame(end.Byte, known.Byte)
		if err != nil || !found {
			return hole{invalid, known}, err
		}
		if s.salt != noSalt {
			if start.Offset == invalid.Offset {
				start.Timestamp = invalid.Timestamp // Only records change it.
			}
			return hole{invalid, start}, nil
		}
		end, err = s.scan(start, known.Byte, nil)
		if end == known || ignoreCorrupt(err) != nil {
			return hole{invalid, start}, ignoreCorrupt(err)
		}
	}
}

// findNextFrame returns the start of the first frame between the given stream bytes that verifies by itself.
func (s *segment) findNextFrame(fromByte, endByte uint64) (start Position, found bool, err error) {
	buffer := acquireScratchBuffer()
	defer buffer.release()
	version := byte(frameVersion1)
	if s.salt.hasVersion2() {
		version = formatVersion
	}
	for windowByte := fromByte; windowByte < endByte; windowByte += scanBufferSize {
		// The window overlaps the next one by the longest header.
		sizeBytes := min(scanBufferSize+version2HeaderSize+MaxAnnotationSize, endByte-windowByte)
		data, err := s.readAt(buffer.resize(sizeBytes), windowByte-s.start.Byte)
		if err != nil || len(data) == 0 {
			return start, false, err
		}
		for index := 0; index+frameHeaderSize <= len(data); index++ {
			distance := bytes.IndexByte(data[index+versionOffset:len(data)-1], version)
			index += distance
			if distance < 0 || index >= scanBufferSize {
				break
			}
			header := frame(data[index:])
			if !s.isPossibleHeader(header, windowByte+uint64(index)) {
				continue
			}
			start = Position{
				Byte: windowByte + uint64(index), Offset: header.offset(), Timestamp: header.timestamp(), Hash: header.previousHash(),
			}
			if found, err := s.hasFrameAt(start, endByte); found || err != nil {
				return start, found, err
			}
		}
	}
	return start, false, nil
}

// isPossibleHeader excludes most bytes that have the version of a frame, without a read of that frame.
func (s *segment) isPossibleHeader(header frame, streamByte uint64) bool {
	if s.salt.hasVersion2() {
		hash, isComplete := header.computeHash()
		return isComplete && hash^s.salt.computeMask(streamByte) == header.hash()
	}
	// Each record takes at least one byte. The trimmed frames in a reused file have lower offsets.
	return header.offset()-s.start.Offset <= streamByte-s.start.Byte && header.timestamp() >= s.start.Timestamp
}

func (s *segment) hasFrameAt(start Position, endByte uint64) (found bool, err error) {
	_, err = s.scan(start, endByte, func(Position, frame) bool {
		found = true
		return false
	})
	return found, ignoreCorrupt(err)
}
