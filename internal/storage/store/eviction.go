package store

import "math"

// maxEvictedSegments bounds the files that one eviction removes, for which the checkpoints of its log wait.
const maxEvictedSegments = 4096

// FindEvictionEnd returns the end of the closed segments from start on that have about sizeBytes, and pass neither limit.Byte
// nor limit.Offset. They are either all local, or one missing range. It returns start if there is none.
func (s *Store) FindEvictionEnd(start, limit Position, sizeBytes uint64) (Position, error) {
	end := start
	for range maxEvictedSegments {
		v, err := s.findView(Position{Byte: math.MaxUint64}, func(p Position) bool { return p.Byte > end.Byte })
		if err != nil {
			return start, err
		}
		isMissing := v.salt == missingSalt
		if v.start != end || v.isActive || v.end.Byte > limit.Byte || v.end.Offset > limit.Offset || (isMissing && end != start) {
			break
		}
		end = v.end
		if isMissing || end.Byte-start.Byte >= sizeBytes {
			break
		}
	}
	return end, nil
}

// FindSegment returns the bounds of the segment or missing range that has streamByte, or else of the nearest one.
func (s *Store) FindSegment(streamByte uint64) (Extent, error) {
	v, err := s.findView(Position{Byte: math.MaxUint64}, func(p Position) bool { return p.Byte > streamByte })
	if err != nil {
		return Extent{}, err
	}
	return Extent{Start: v.start, End: v.end}, nil
}

// FindUnevictableByte returns the start of the first segment that is open or passes limitByte, or else the end of the last one.
func (s *Store) FindUnevictableByte(limitByte uint64) (uint64, error) {
	v, err := s.findView(Position{Byte: math.MaxUint64}, func(p Position) bool { return p.Byte > limitByte })
	if err != nil {
		return 0, err
	} else if v.isActive || v.end.Byte > limitByte {
		return v.start.Byte, nil
	}
	return v.end.Byte, nil
}
