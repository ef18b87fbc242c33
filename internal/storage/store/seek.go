package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// isPast says whether a position lies after a target. It is false for a prefix of the stream's positions.
type isPast func(Position) bool

// view is a segment with a copy of its changing fields, for use without the store's mutex.
type view struct {
	*segment
	end             Position
	isSealed        bool
	recent          index
	recentStart     Position
	isActive        bool
	readHints       []Position
	truncationCount uint64
	// marks and flushedEnd are zero unless the segment is active.
	marks      []Position
	flushedEnd Position
	// limit is the stream byte up to which the reader may read this segment.
	limit uint64
}

// findSegment returns the index of the last resident segment that does not start past the target, or 0.
func (s *Store) findSegment(past isPast) int {
	return max(sort.Search(len(s.segments), func(i int) bool { return past(s.segments[i].start) })-1, 0)
}

// getView is findView for a reader of frames, and so fails with ErrNotLocal for a missing range.
func (s *Store) getView(limit Position, past isPast) (view, error) {
	v, err := s.findView(limit, past)
	if err != nil {
		return v, err
	}
	return v, v.checkLocal()
}

// findView returns the last segment that starts neither past the target nor after limit, or the first one.
func (s *Store) findView(limit Position, past isPast) (v view, err error) {
	isAfterTarget := func(p Position) bool { return p.Byte > limit.Byte || past(p) }
	for found := false; !found && err == nil; {
		v, found, err = s.getResidentView(limit, isAfterTarget)
		if !found && err == nil {
			v, found, err = s.getRetiredView(limit, isAfterTarget)
		}
	}
	if err == nil && v.start.Byte > limit.Byte {
		err = ErrTrimmed
	}
	return v, err
}

func (s *Store) getResidentView(limit Position, past isPast) (v view, found bool, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return view{}, false, ErrClosed
	} else if s.isRetired(past) {
		return view{}, false, nil
	}
	return s.createView(s.segments[s.findSegment(past)], limit), true, nil
}

// createView requires mutex.
func (s *Store) createView(current *segment, limit Position) view {
	v := view{
		segment: current, end: current.end, isSealed: current.isSealed, limit: min(current.end.Byte, limit.Byte),
		recent: current.recent, recentStart: current.recentStart, isActive: current == s.getActive(),
		readHints: s.readHints, truncationCount: s.truncationCount,
	}
	if v.isActive {
		v.marks = s.marks
		v.flushedEnd = s.flushedEnd
	}
	return v
}

// getViewAt returns the segment that holds the frame at position.
func (s *Store) getViewAt(position, limit Position) (view, error) {
	v, err := s.findView(limit, func(p Position) bool { return p.Byte > position.Byte })
	if err != nil {
		return v, err
	} else if position.Byte < v.start.Byte {
		return v, ErrTrimmed
	}
	return v, v.checkLocal()
}

// explainError reports a read that failed because its segment was trimmed meanwhile as ErrTrimmed.
func (s *Store) explainError(err error, v view) error {
	if err != nil && v.start.Byte < s.Extent().Start.Byte {
		return ErrTrimmed
	}
	return err
}

// loadIndex returns an index of v in which at least the given section is set. class is that of a rebuild.
func (s *Store) loadIndex(class iosched.Class, v view, section int) (*index, error) {
	if v.isSealed {
		if x, err := v.readSection(v.end, section); err == nil {
			return x, nil
		}
		v = s.unsealSegment(v)
	}
	x, err := v.buildIndex(class, func(other int) bool { return other == section })
	return x, s.explainError(err, v)
}

// unsealSegment records that the sealed index of v is invalid, so that the next sync writes it again.
func (s *Store) unsealSegment(v view) view {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.isSealed, v.segment.isSealed = false, false
	s.pinSegment(v.segment)
	return v
}

// loadStarts returns the block starts of v. Those of an unsealed segment may take a scan after a restart, so it
// keeps them. A partial result is still useful: the caller's scan reports the damage if it matters.
func (s *Store) loadStarts(v view) []Position {
	if starts := v.earlierStarts.Load(); starts != nil && v.isActive {
		return *starts
	}
	x, err := s.loadIndex(iosched.WAL, v, summarySection)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err == nil && v.segment == s.getActive() && v.truncationCount == s.truncationCount {
		v.earlierStarts.Store(&x.starts)
	}
	return x.starts
}

// findScanStart returns the last known position of v that is not past the target. loadStarts returns its block starts.
func (v view) findScanStart(past isPast, loadStarts func() []Position) Position {
	marks := v.marks
	if len(marks) == 0 || past(marks[0]) {
		marks = loadStarts()
	}
	from := v.start
	if i := sort.Search(len(marks), func(i int) bool { return past(marks[i]) }); i > 0 {
		from = marks[i-1]
	}
	// From flushedEnd on, the scan stays in memory.
	for _, hint := range slices.Concat(v.readHints, []Position{v.flushedEnd}) {
		if hint.Byte > from.Byte && !past(hint) {
			from = hint
		}
	}
	return from
}

// seek returns the start of the first frame that ends past the target, or limit if there is none. The
// result is the store's start if that is past the target itself. isExact recognises the result without its frame.
// It passes the holes that end before the target, and fails at one that can hold it.
func (s *Store) seek(limit Position, past isPast, isExact func(Position) bool) (Position, error) {
	if !past(limit) {
		return limit, nil
	}
	v, err := s.getView(limit, past)
	if errors.Is(err, ErrNotLocal) && (isExact(v.start) || past(v.start)) {
		return v.start, nil
	} else if err != nil {
		return Position{}, err
	}
	from := v.findScanStart(past, func() []Position { return s.loadStarts(v) })
	if from.Byte < v.limit && isExact(from) {
		return from, nil
	}
	position, err := v.scanAroundHoles(from, v.limit, func(h hole) bool { return !past(h.End) },
		func(start Position, f frame) bool { return !past(f.end(start)) })
	if errors.Is(err, ErrCorrupt) && isExact(position) {
		return position, nil
	}
	return position, s.explainError(err, v)
}

// SeekOffset returns a position from which the first frame with records holds offset or follows its gap. It returns limit
// if offset is not below that. Directly after damage, only the result's Byte and Hash are exact.
func (s *Store) SeekOffset(offset uint64, limit Position) (Position, error) {
	position, err := s.seek(limit, func(p Position) bool { return p.Offset > offset }, func(p Position) bool { return p.Offset == offset })
	if err == nil && position.Offset > offset {
		err = fmt.Errorf("%w: offset=%d firstOffset=%d", ErrTrimmed, offset, position.Offset)
	}
	return position, err
}

// SeekOffsetInClass is SeekOffset, but waits for the disk scheduler unless the frames are in memory.
func (s *Store) SeekOffsetInClass(
	ctx context.Context, class iosched.Class, offset uint64, limit Position,
) (Position, error) {
	if offset >= limit.Offset || s.isBuffered(offset) {
		return s.SeekOffset(offset, limit)
	}
	options := &s.directory.options
	var position Position
	// The scan covers half a block on average.
	err := options.Scheduler.Run(ctx, class, int64(options.BlockBytes/2), func() (err error) {
		position, err = s.SeekOffset(offset, limit)
		return err
	})
	return position, err
}

func (s *Store) isBuffered(offset uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	active := s.getActive()
	return offset >= s.flushedEnd.Offset && s.flushedEnd.Byte >= active.start.Byte+active.buffer.start
}

// SeekTime returns the start of the first frame that ends after firstOffset and whose timestamp is at least timestamp,
// or limit.
func (s *Store) SeekTime(timestamp int64, firstOffset uint64, limit Position) (Position, error) {
	isMatch := func(p Position) bool { return p.Timestamp >= timestamp && p.Offset > firstOffset }
	return s.seek(limit, isMatch, func(Position) bool { return false })
}

// CheckPosition returns ErrDiverged unless position, which is not beyond the store's end, is on the stream.
func (s *Store) CheckPosition(position Position) error {
	actual, err := s.seek(s.Extent().End,
		func(p Position) bool { return p.Byte > position.Byte }, func(p Position) bool { return p.Byte == position.Byte })
	if err == nil && actual.Byte > position.Byte {
		err = fmt.Errorf("%w: position=%+v start=%+v", ErrTrimmed, position, actual)
	} else if err == nil && (actual.Byte != position.Byte || actual.Hash != position.Hash) {
		// The hash covers the other fields, which are inexact after a hole.
		err = fmt.Errorf("%w: log=%d has position %+v, expected %+v", ErrDiverged, s.name.Log, actual, position)
	}
	return err
}

// visitSegments calls visit for the segments below limit that hold offsets from firstOffset on, newest
// first, until it returns false. That includes missing ranges.
func (s *Store) visitSegments(firstOffset uint64, limit Position, visit func(view) (bool, error)) error {
	for end := limit; end.Offset > firstOffset; {
		v, err := s.findPreviousView(limit, end)
		if err != nil {
			return err
		}
		if more, err := visit(v); !more || err != nil {
			return s.explainError(err, v)
		}
		end = v.start
	}
	return nil
}

// findPreviousView returns the segment or missing range that has the last byte before end.
func (s *Store) findPreviousView(limit, end Position) (view, error) {
	v, err := s.findView(limit, func(p Position) bool { return p.Byte >= end.Byte })
	if err == nil && v.start.Byte >= end.Byte {
		err = ErrTrimmed
	}
	return v, err
}

// ScanAnnotations calls visit for the annotations of the frames from firstOffset to limit, newest first,
// until it returns false. It fails when it reaches a damaged frame that no index covers.
func (s *Store) ScanAnnotations(firstOffset uint64, limit Position, visit func(annotation []byte) bool) error {
	return s.visitSegments(firstOffset, limit, func(v view) (bool, error) {
		if v.salt == missingSalt {
			return v.scanMissingAnnotations(firstOffset, visit)
		}
		x, indexErr := s.loadIndex(iosched.WAL, v, annotationSection)
		last, hasHole := findLastHole(x.holes, firstOffset, v.limit)
		annotations, err := decodeAnnotations(x.annotations, max(firstOffset, last.End.Offset), limit.Offset)
		if err := errors.Join(indexErr, err); err != nil {
			return false, err
		}
		if !visitBackward(annotations, visit) {
			return false, nil
		} else if hasHole {
			return false, v.newHoleError(last)
		}
		return true, nil
	})
}

// visitBackward returns false as soon as visit does.
func visitBackward(annotations [][]byte, visit func(annotation []byte) bool) bool {
	for _, annotation := range slices.Backward(annotations) {
		if !visit(annotation) {
			return false
		}
	}
	return true
}
