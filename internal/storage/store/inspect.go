package store

import (
	"math"
	"slices"
)

// listUnopened returns the segments of a store that is not open, in stream order.
func (d *Directory) listUnopened(name Name) []segmentName {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return sortNames(slices.Clone(d.unopened[name.Log][name.Generation]))
}

// FindExtent returns the extent of a store that is not open and whose checkpoint is lost. It ends with the last frame that
// is known to belong to the stream, so that a hole before that frame is damage and not the stream's end.
func (d *Directory) FindExtent(name Name) (Extent, error) {
	names := d.listUnopened(name)
	if len(names) == 0 {
		return Extent{}, ErrClosed
	}
	unopened := &Store{directory: d, name: name}
	var next Position
	for _, segment := range slices.Backward(names) {
		runs, err := unopened.listRuns(segment, segment.start, next)
		if err != nil {
			return Extent{}, err
		}
		for _, run := range slices.Backward(runs) {
			if run.IsVerified {
				return Extent{Start: names[0].start, End: run.End}, nil
			}
		}
		next = segment.start
	}
	return Extent{Start: names[0].start, End: names[0].start}, nil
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
// than padding and the old content of a reused file.
func (d *Directory) HasDataAfter(name Name, endByte uint64) (bool, error) {
	names := d.listUnopened(name)
	if len(names) == 0 {
		return false, nil
	}
	last, fileEnd, err := (&Store{directory: d, name: name}).openSegmentFile(names[len(names)-1])
	defer last.close()
	if err != nil {
		return false, err
	}
	// A segment's file is created by the write of its first frame.
	if last.start.Byte >= endByte || last.readBlocks(math.MaxUint64, func(int) bool { return false }).end.Byte > endByte {
		return true, nil
	}
	if hasBytes, err := last.hasBytesAfter(endByte, fileEnd); !hasBytes || err != nil {
		return false, err
	}
	isEnd, err := last.endsWithMarkerAt(endByte, fileEnd)
	return !isEnd, err
}

// Inspect is Open without any change to the files. The directory still lists the store as not open, and may open or
// remove it meanwhile. The result must not be written to, except by Repair while the caller prevents both.
// See OpenCheckpoint for firstFrameHash.
func (d *Directory) Inspect(name Name, extent Extent, firstFrameHash uint64) (*Store, error) {
	s := &Store{directory: d, name: name, isInspection: true}
	s.firstFrameHash.Store(firstFrameHash)
	return s.loadSegments(d.listUnopened(name), extent, nil)
}
