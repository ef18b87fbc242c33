package store

import (
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// listUnopened returns the segments of a store that is not open, in stream order.
func (d *Directory) listUnopened(name Name) []segmentName {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.CompactFunc(slices.SortedFunc(slices.Values(d.unopened[name.Log][name.Generation]), compareNames),
		func(a, b segmentName) bool { return a.start == b.start })
}

// FindExtent returns an extent for a store that is not open and whose checkpoint is lost. It ends early in the
// last run of valid frames, so that a gap or an invalid frame before that run is damage and not the stream's end.
func (d *Directory) FindExtent(name Name) (Extent, error) {
	starts := d.listUnopened(name)
	if len(starts) == 0 {
		return Extent{}, ErrClosed
	}
	unopened := &Store{directory: d, name: name}
	for _, start := range slices.Backward(starts) {
		runs, err := unopened.listRuns(start, start.start)
		if err != nil {
			return Extent{}, err
		} else if len(runs) == 0 {
			continue
		}
		extent := Extent{Start: starts[0].start, End: start.start}
		if last := runs[len(runs)-1]; last.Start != start.start {
			extent.End, err = unopened.findFirstFrameEnd(last)
		}
		return extent, err
	}
	return Extent{Start: starts[0].start, End: starts[0].start}, nil
}

// FindSealedExtent returns the extent of a store that is not open up to the end of its last sealed segment, which was
// durable. A power loss may have torn any later segment.
func (d *Directory) FindSealedExtent(name Name) (Extent, error) {
	starts := d.listUnopened(name)
	if len(starts) == 0 {
		return Extent{}, ErrClosed
	}
	unopened := &Store{directory: d, name: name}
	for index, end := range slices.Backward(starts[1:]) {
		previous := unopened.newSegment(starts[index])
		isSealed := previous.isSealedAt(end.start)
		previous.close()
		if isSealed {
			return Extent{Start: starts[0].start, End: end.start}, nil
		}
	}
	return Extent{Start: starts[0].start, End: starts[0].start}, nil
}

// HasDataAfter reports whether the files of a store that is not open show any write beyond stream byte endByte, other
// than the padding of that block.
func (d *Directory) HasDataAfter(name Name, endByte uint64) (bool, error) {
	starts := d.listUnopened(name)
	if len(starts) == 0 {
		return false, nil
	}
	unopened := &Store{directory: d, name: name}
	return unopened.hasDataAfter(starts[len(starts)-1], endByte)
}

// hasDataAfter is Directory.HasDataAfter for the last segment, which begins at lastStart.
func (s *Store) hasDataAfter(lastStart segmentName, endByte uint64) (bool, error) {
	last, fileEnd, err := s.openSegmentFile(lastStart)
	defer last.close()
	if err != nil {
		return false, err
	}
	// A segment's file is created by the write of its first frame.
	if last.start.Byte >= endByte || last.readBlocks(math.MaxUint64, func(int) bool { return false }).end.Byte > endByte {
		return true, nil
	}
	fileOffset := endByte - last.start.Byte
	if fileEnd-last.start.Byte > vfs.AlignUp(fileOffset) {
		return true, nil
	}
	padding, err := last.data.readAt(make([]byte, vfs.AlignUp(fileOffset)-fileOffset), fileOffset)
	return slices.ContainsFunc(padding, func(value byte) bool { return value != 0 }), err
}

// findFirstFrameEnd returns the end of the first frame of run, which is exact even if run.Start is not.
func (s *Store) findFirstFrameEnd(run Run) (Position, error) {
	current, _, err := s.openSegmentFile(run.segmentStart)
	defer current.close()
	if err != nil {
		return Position{}, err
	}
	return current.scan(run.Start, run.End.Byte, func(start Position, _ frame) bool { return start == run.Start })
}

// Inspect is Open without any change to the files. The directory still lists the store as not open, and may open or
// remove it meanwhile. The result must not be written to, except by Repair while the caller prevents both.
// See OpenCheckpoint for firstFrameHash.
func (d *Directory) Inspect(name Name, extent Extent, firstFrameHash uint64) (*Store, error) {
	s := &Store{directory: d, name: name, isInspection: true}
	s.firstFrameHash.Store(firstFrameHash)
	return s.loadSegments(d.listUnopened(name), extent, nil)
}
