package store

// A missing range is a part of the stream of which the store has no copy. It is a segment like any other, which begins at
// the position in its name and ends at the next one, except that its salt is missingSalt and its .seg file is empty. So
// the names keep it across restarts and in archives, the manifest lists it, and a trim removes it. piece.go fills it.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// missingSalt is below the salts of files with frames, so that a file with the same start replaces the missing range.
const missingSalt = originBits + 1

// Annotations holds those of the frames of a missing range from FirstOffset on, so that ScanAnnotations needs no frame.
type Annotations struct {
	FirstOffset uint64
	encoded     []byte
}

// Add appends the annotation of the frame at offset, which follows all that were added before.
func (a *Annotations) Add(offset uint64, annotation []byte) {
	a.encoded = appendAnnotation(a.encoded, offset, annotation)
}

// isMissing is false for the empty file that an unfinished Skip leaves at the end of the stream. It requires mutex.
func (s *segment) isMissing() bool { return s.salt == missingSalt && s.end != s.start }

func (s *Store) newNotLocalError(missing Extent) error {
	return fmt.Errorf("%w: log=%d lacks offsets %d to %d", ErrNotLocal, s.name.Log, missing.Start.Offset, missing.End.Offset)
}

// checkLocal returns ErrNotLocal if the reader of v may read a missing range.
func (v view) checkLocal() error {
	if v.salt == missingSalt && v.limit > v.start.Byte {
		return v.store.newNotLocalError(Extent{Start: v.start, End: v.end})
	}
	return nil
}

// ListMissingRanges returns, in stream order, the missing ranges that start within extent. It does not block.
func (s *Store) ListMissingRanges(extent Extent) (missing []Extent) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, current := range s.missing {
		if extent.Contains(current.Start) {
			missing = append(missing, current)
		}
	}
	return missing
}

// ListMissingRanges is Store.ListMissingRanges for a store that is not open, and that extent would open. It reads no file.
func (d *Directory) ListMissingRanges(name Name, extent Extent) (missing []Extent) {
	names := slices.DeleteFunc(d.listUnopened(name), func(segment segmentName) bool { return !extent.Contains(segment.start) })
	names = append(names, segmentName{start: extent.End})
	for index, current := range names {
		if current.salt == missingSalt {
			missing = append(missing, Extent{Start: current.start, End: names[index+1].start})
		}
	}
	return missing
}

// ListLocalExtents returns the parts of extent between its missing ranges, in stream order. The first and the last may be
// empty, and so may one between two adjacent ranges. It does not block.
func (s *Store) ListLocalExtents(extent Extent) []Extent {
	return extent.Subtract(s.ListMissingRanges(extent))
}

// Subtract returns the parts of e before, between and after ranges, which lie within it in stream order.
func (e Extent) Subtract(ranges []Extent) (local []Extent) {
	for _, missing := range ranges {
		local = append(local, Extent{Start: e.Start, End: missing.Start})
		e.Start = missing.End
	}
	return append(local, e)
}

// updateMissingRanges makes s.missing agree with the start of the store and its resident segments. It requires mutex.
func (s *Store) updateMissingRanges() {
	retired := Extent{Start: s.getStart(), End: s.segments[0].start}
	s.missing = slices.DeleteFunc(s.missing, func(missing Extent) bool { return !retired.Contains(missing.Start) })
	for _, current := range s.segments {
		if current.isMissing() {
			s.missing = append(s.missing, Extent{Start: current.start, End: current.end})
		}
	}
}

// Skip durably extends the stream to end with a missing range. annotations may be nil. All frames must be durable, and no
// write may run. Only a checkpoint records end, so Open undoes the call unless its extent reaches that position. It removes the
// segments beyond the end of the stream, so the caller first extends that to FindKeptEnd.
func (s *Store) Skip(end Position, annotations *Annotations) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	active := s.getActive()
	if s.isClosed {
		return ErrClosed
	} else if end.Byte <= active.end.Byte || end.Offset < active.end.Offset {
		return fmt.Errorf("%w: log=%d ends at %+v, and cannot skip to %+v", ErrDiverged, s.name.Log, active.end, end)
	}
	if err := s.removeUnconnected(); err != nil {
		return err
	}
	if active.end != active.start {
		s.beginSegment()
	}
	if err := s.renameEmptySegment(missingSalt); err != nil {
		return err
	}
	marker := s.getActive()
	marker.mayHaveFile = true
	err := marker.sealed.unlink()
	if err == nil && annotations != nil {
		err = vfs.WriteFile(s.directory.options.FS, marker.sealed.path, marker.encodeAnnotations(annotations, end.Offset))
	}
	if err == nil {
		err = vfs.WriteFile(s.directory.options.FS, marker.data.path, nil)
	}
	if err := errors.Join(err, s.directory.syncRenames()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	marker.setEnd(end)
	s.segments = append(s.segments, s.newSegment(segmentName{start: end}))
	s.updateMissingRanges()
	return nil
}

// encodeAnnotations returns the .idx file of a missing range that ends at endOffset.
func (s *segment) encodeAnnotations(annotations *Annotations, endOffset uint64) []byte {
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, annotations.FirstOffset), endOffset)
	data = append(data, annotations.encoded...)
	return binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data, s.getSectionSeed(s.start, annotationSection)))
}

// scanMissingAnnotations is ScanAnnotations within the missing range v.
func (v view) scanMissingAnnotations(firstOffset uint64, visit func(annotation []byte) bool) (needsMore bool, err error) {
	const headerSize = 2 * 8
	sizeBytes, err := v.sealed.getSize()
	if err != nil || sizeBytes == 0 {
		return false, cmp.Or(err, v.checkLocal())
	}
	data, err := v.sealed.readAt(make([]byte, sizeBytes), 0)
	if err != nil {
		return false, err
	}
	bodySize := len(data) - checksumSize
	if bodySize < headerSize || binary.LittleEndian.Uint64(data[8:]) < v.end.Offset ||
		xxh3.HashSeed(data[:bodySize], v.getSectionSeed(v.start, annotationSection)) != binary.LittleEndian.Uint64(data[bodySize:]) {
		return false, fmt.Errorf("%s: %w: %w", v.sealed.path, ErrCorrupt, v.checkLocal())
	}
	firstOffset = max(firstOffset, v.start.Offset)
	annotations, err := decodeAnnotations(data[headerSize:bodySize], firstOffset, v.end.Offset)
	if err != nil || !visitBackward(annotations, visit) {
		return false, err
	} else if firstOffset < binary.LittleEndian.Uint64(data) {
		return false, v.checkLocal()
	}
	return true, nil
}
