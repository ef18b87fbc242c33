package store

// This file has the one rule for files that are not converted: a frame is served only if the hash chain links it to a
// trusted hash. A file's name has one, except for the first file: all streams begin at the zero Position, so the chain alone
// accepts another log's frames there.

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// ErrUnlinkedFirstFrames accompanies ErrCorrupt for valid frames at the start of a stream that may be those of another log.
var ErrUnlinkedFirstFrames = errors.New("no hash links the log to the frames")

// FirstFrameHash returns the trusted hash of the frame at the zero Position, for a checkpoint, or 0 if it is unknown.
func (s *Store) FirstFrameHash() uint64 { return s.firstFrameHash.Load() }

// TrustFirstFrame exempts the frames at the zero Position from the rule, for an export of unverified records.
func (s *Store) TrustFirstFrame() error {
	first, _, err := s.openSegmentFile(segmentName{})
	defer first.close()
	if err != nil {
		return err
	}
	header, err := first.readAt(make([]byte, hashSize), 0)
	if len(header) == hashSize {
		s.firstFrameHash.Store(frame(header).hash())
	}
	return err
}

// checkFirstFrame applies the rule to first, the frame that an unmasked file has at the zero Position.
func (s *segment) checkFirstFrame(first frame) error {
	if err := first.verify(Position{}); err != nil {
		return err
	}
	if s.store.FirstFrameHash() == 0 && !s.isEndUnknown {
		s.store.mutex.RLock()
		end, recentStart := s.end, s.recentStart
		s.store.mutex.RUnlock()
		isLinked, err := s.store.isFirstRunLinked(end, recentStart)
		if err != nil {
			return err
		} else if !isLinked {
			return fmt.Errorf("%w: %w from stream byte 0", ErrCorrupt, ErrUnlinkedFirstFrames)
		}
		s.store.firstFrameHash.CompareAndSwap(0, first.hash())
	}
	if expected := s.store.FirstFrameHash(); expected != 0 && first.hash() != expected {
		return fmt.Errorf("%w: first frame has hash=%x, expected %x", ErrCorrupt, first.hash(), expected)
	}
	return nil
}

// isFirstRunLinked reports whether the hash chain from the zero Position reaches a position of an index or one of ends. The
// first of those is the end of the segment, or zero if only the end of the file can serve as one.
func (s *Store) isFirstRunLinked(ends ...Position) (isLinked bool, err error) {
	first, fileEnd, err := s.openSegmentFile(segmentName{})
	defer first.close()
	if err != nil {
		return false, err
	}
	trusted := first.listTrustedPositions(ends)
	end, err := first.scan(Position{}, fileEnd, func(start Position, f frame) bool {
		isLinked = slices.Contains(trusted, f.end(start))
		return !isLinked
	})
	err = ignoreCorrupt(err)
	if isLinked || err != nil || ends[0].Byte > 0 {
		return isLinked, err
	}
	hasData, err := first.hasBytesAfter(end.Byte, fileEnd)
	return !hasData, err
}

// listTrustedPositions returns ends, and the positions in the indexes of s. The sealed one must end at ends[0].
func (s *segment) listTrustedPositions(ends []Position) []Position {
	x, err := s.readSection(ends[0], summarySection)
	if err != nil {
		x = s.readBlocks(math.MaxUint64, func(int) bool { return false })
	}
	return slices.Concat(ends, x.starts, []Position{x.end})
}
