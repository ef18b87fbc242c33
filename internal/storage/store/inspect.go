package store

import (
	"errors"
	"slices"
)

// listUnopened returns the segment starts of a store that is not open, in stream order.
func (d *Directory) listUnopened(name Name) []Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.SortedFunc(slices.Values(d.unopened[name.Log][name.Generation]), compareBytes)
}

// FindExtent returns an extent for a store that is not open and whose checkpoint is lost. It ends at the start of the
// last segment that begins with a valid frame, so that a gap before that segment is damage and not the stream's end.
func (d *Directory) FindExtent(name Name) (Extent, error) {
	starts := d.listUnopened(name)
	if len(starts) == 0 {
		return Extent{}, ErrClosed
	}
	unopened := &Store{directory: d, name: name}
	for _, start := range slices.Backward(starts[1:]) {
		if hasFrame, err := unopened.hasFirstFrame(start); hasFrame || err != nil {
			return Extent{Start: starts[0], End: start}, err
		}
	}
	return Extent{Start: starts[0], End: starts[0]}, nil
}

// hasFirstFrame reports whether the file of the segment at start begins with a valid frame.
func (s *Store) hasFirstFrame(start Position) (bool, error) {
	current := s.newSegment(start)
	defer current.close()
	fileSize, err := current.data.getSize()
	if err != nil || fileSize == 0 {
		return false, err
	}
	current.buffer = writeBuffer{start: fileSize, end: fileSize}
	_, err = current.scan(start, start.Byte+fileSize, func(Position, frame) bool { return false })
	if errors.Is(err, ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

// Inspect is Open without any change to the files. The directory still lists the store as not open, and may open or
// remove it meanwhile. The result must not be written to, except by Repair while the caller prevents both.
func (d *Directory) Inspect(name Name, extent Extent) (*Store, error) {
	s := &Store{directory: d, name: name, isInspection: true}
	return s.loadSegments(d.listUnopened(name), extent, nil)
}
