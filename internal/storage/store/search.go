package store

// This file has the searches by the values that frames of version 2 and their indexes add.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/manifest"
)

// Boundary is the end of a frame of version 2. The zero value means that there is none.
type Boundary struct {
	Position
	Progress
}

// FindBoundary returns the last retained boundary up to limit that is not past, and the first that is. isPast is false for a
// prefix of the stream, and must use only Offset and Progress. Damaged frames have no boundary. It reads about one index
// block, in class. It returns ErrNotLocal if the last such boundary may lie in a missing range, with the nearest
// boundaries on both sides of it.
func (s *Store) FindBoundary(
	ctx context.Context, class iosched.Class, limit Position, isPast func(Boundary) bool,
) (last, next Boundary, err error) {
	visit := func(start Position, f frame) bool {
		if f.isVersion1() {
			return true
		}
		boundary := Boundary{f.end(start), f.progress()}
		if isPast(boundary) {
			next = boundary
			return false
		}
		last = boundary
		return true
	}
	options := &s.directory.options
	err = options.Scheduler.Run(ctx, class, int64(options.BlockBytes/2), func() error {
		local := s.ListLocalExtents(Extent{Start: s.Extent().Start, End: limit})
		for index, extent := range slices.Backward(local) {
			if err := s.scanToBoundary(extent, isPast, visit, &last); err != nil {
				return err
			} else if last.Byte == 0 && index > 0 {
				continue
			} else if index+1 < len(local) && (next.Byte == 0 || next.Byte > extent.End.Byte) {
				return s.newNotLocalError(Extent{Start: extent.End, End: local[index+1].Start})
			}
			break
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrNotLocal) {
		return Boundary{}, Boundary{}, err
	}
	return last, next, err
}

// scanToBoundary visits the index blocks of extent, from the last that may begin before the target backward, until visit has
// set last. extent has no missing range.
func (s *Store) scanToBoundary(extent Extent, isPast func(Boundary) bool, visit frameVisitor, last *Boundary) error {
	// The first frame of the selected block may be damaged, or past by its end offset, which the index lacks.
	for last.Byte == 0 {
		from, err := s.findProgressStart(extent, isPast)
		if err != nil || from == extent.End {
			return err
		}
		if err := s.scanIntactFrames(from, extent.End, visit); err != nil {
			return err
		}
		extent.End = from
	}
	return nil
}

// findProgressStart returns the start of the last index block of extent whose first frame has version 2 and is not past.
// Without such a block, it returns the start of the first segment of version 2, or extent.End.
func (s *Store) findProgressStart(extent Extent, isPast func(Boundary) bool) (Position, error) {
	from, limit := extent.End, extent.End
	low, high, err := s.findProgressRange(extent, isPast)
	if err != nil {
		return from, err
	}
	// Each step halves the stream bytes in which the segment can be.
	for low < high {
		v, err := s.getViewAt(Position{Byte: low + (high-low)/2}, limit)
		if err != nil {
			return from, err
		} else if v.start.Byte >= v.limit {
			break
		} else if !v.salt.hasVersion2() {
			low = v.limit
			continue
		}
		// A partial index only lengthens the scan.
		x, _ := s.loadIndex(iosched.WAL, v, summarySection)
		count := sort.Search(len(x.starts), func(i int) bool {
			return x.starts[i].Byte >= v.limit || isPast(Boundary{x.starts[i], x.getSummary(i).first})
		})
		if count > 0 {
			from, low = x.starts[count-1], v.limit
		} else {
			high = v.start.Byte
			if from.Byte > high {
				from = v.start
			}
		}
	}
	return from, nil
}

// findProgressRange returns the stream bytes that the manifest leaves for findProgressStart. They cover at most two
// retired segments.
func (s *Store) findProgressRange(extent Extent, isPast func(Boundary) bool) (low, high uint64, err error) {
	err = s.useManifest(func(m *manifest.Manifest) error {
		low, high = max(s.Extent().Start.Byte, extent.Start.Byte), extent.End.Byte
		_, err := m.Search(func(entry manifest.Entry) bool {
			first := Boundary{Position(entry.Start), Progress{entry.LogTime, entry.TotalBytes}}
			if first.Byte < extent.Start.Byte {
				return false
			} else if first.Byte >= extent.End.Byte || (salt(entry.Salt).hasVersion2() && isPast(first)) {
				high = min(high, first.Byte+1)
				return true
			}
			low = first.Byte
			return false
		})
		return err
	})
	return low, high, err
}

// scanIntactFrames visits the frames from position from to limit, across segments and damage, until visit returns false.
func (s *Store) scanIntactFrames(from, limit Position, visit frameVisitor) error {
	for from.Byte < limit.Byte {
		v, err := s.getViewAt(from, limit)
		if err != nil || from.Byte >= v.limit {
			return err
		}
		from, err = v.scanAroundHoles(from, v.limit, func(hole) bool { return true }, visit)
		if err != nil || from.Byte < v.limit {
			return s.explainError(err, v)
		}
	}
	return nil
}

// FindIntactOffset returns the first offset of the first intact frame that starts after offset, or limit.Offset.
func (s *Store) FindIntactOffset(offset uint64, limit Position) (uint64, error) {
	v, err := s.getView(limit, func(p Position) bool { return p.Offset > offset })
	if err != nil {
		return 0, err
	}
	intactOffset := limit.Offset
	err = s.scanIntactFrames(v.start, limit, func(_ Position, f frame) bool {
		isMatch := f.recordCount() > 0 && f.offset() > offset
		if isMatch {
			intactOffset = f.offset()
		}
		return !isMatch
	})
	return intactOffset, err
}

// FindEventTime returns the offset of the first record from firstOffset on whose event time, in Unix milliseconds, is at
// least eventTime, or limit.Offset. It reads only the index blocks that have such a time.
func (s *Store) FindEventTime(eventTime int64, firstOffset uint64, limit Position) (uint64, error) {
	past := func(p Position) bool { return p.Offset > firstOffset }
	for past(limit) {
		var err error
		firstOffset, err = s.skipRetiredSegments(eventTime, firstOffset)
		if err != nil || !past(limit) {
			return limit.Offset, err
		}
		v, err := s.getView(limit, past)
		if err != nil {
			return 0, err
		} else if past(v.start) {
			return 0, fmt.Errorf("%w: offset=%d firstOffset=%d", ErrTrimmed, firstOffset, v.start.Offset)
		}
		offset, found, err := v.findEventTime(eventTime, firstOffset)
		if found || err != nil {
			return offset, s.explainError(err, v)
		} else if v.end.Offset <= firstOffset {
			break
		}
		firstOffset = v.end.Offset
	}
	return limit.Offset, nil
}

// skipRetiredSegments advances firstOffset over the retired segments that have no event time from eventTime on.
func (s *Store) skipRetiredSegments(eventTime int64, firstOffset uint64) (uint64, error) {
	err := s.useManifest(func(m *manifest.Manifest) error {
		index, err := m.Search(func(entry manifest.Entry) bool { return entry.End.Offset > firstOffset })
		if err != nil {
			return err
		}
		return m.Scan(index, m.Len(), func(entry manifest.Entry) bool {
			if entry.Start.Offset > firstOffset || entry.MaxEventTime >= eventTime {
				return false
			}
			firstOffset = entry.End.Offset
			return true
		})
	})
	return firstOffset, err
}

// findEventTime is FindEventTime within v.
func (v view) findEventTime(eventTime int64, firstOffset uint64) (offset uint64, found bool, err error) {
	x, err := v.store.loadIndex(iosched.ClientRead, v, summarySection)
	if err != nil {
		return 0, false, err
	}
	for i, start := range x.starts {
		end := x.getBlockEnd(i)
		if end.Offset > firstOffset && (x.getSummary(i).maxEventTime >= eventTime || len(x.holes) > 0) {
			offset, found, err = v.scanEventTime(start, min(end.Byte, v.limit), eventTime, firstOffset)
			if found || err != nil {
				break
			}
		}
	}
	return offset, found, err
}

// scanEventTime passes only damage that has no record from firstOffset on.
func (v view) scanEventTime(from Position, endByte uint64, eventTime int64, firstOffset uint64) (offset uint64, found bool, err error) {
	canSkip := func(h hole) bool { return !h.hasRecordsFrom(firstOffset) }
	var recordErr error
	_, err = v.scanAroundHoles(from, endByte, canSkip, func(_ Position, f frame) bool {
		offset, found, recordErr = f.findEventTime(eventTime, firstOffset)
		return !found && recordErr == nil
	})
	return offset, found, errors.Join(recordErr, err)
}

// ListOffsetPositions returns the retained frame boundaries up to limit whose Offset is offset, in stream order. A seal and
// a header each add one. The result is empty if offset lies inside a frame or a gap. It reads in class.
func (s *Store) ListOffsetPositions(ctx context.Context, class iosched.Class, offset uint64, limit Position) ([]Position, error) {
	from := s.Extent().Start
	if offset < from.Offset {
		return nil, fmt.Errorf("%w: offset=%d firstOffset=%d", ErrTrimmed, offset, from.Offset)
	}
	var err error
	if offset > from.Offset {
		from, err = s.SeekOffsetInClass(ctx, class, offset-1, limit)
	}
	var positions []Position
	if from.Offset == offset {
		positions = append(positions, from)
	}
	for isPast := false; err == nil && !isPast && from.Byte < limit.Byte; {
		from, err = s.findFrameEnd(from, limit)
		isPast = from.Offset > offset
		if err == nil && from.Offset == offset {
			positions = append(positions, from)
		}
	}
	return positions, err
}
