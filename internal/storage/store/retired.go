package store

// A closed, durable and masked segment is retired once a few newer ones exist: it leaves Store.segments, and only the manifest
// lists it. Each access then creates a segment whose files keep no handle. Such a segment is pinned while it has state that its
// files lack, which is after a repair, and until a lost index is written again.

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/manifest"
)

// residentSegmentCount is the number of segments that are never retired, for the readers near the end of the log.
const residentSegmentCount = 4

// retiredRange describes the retired segments, which end at the start of Store.segments. Store.mutex guards it.
type retiredRange struct {
	// first is the extent of the first one, or zero if there is none.
	first Extent
	// pinned has segments by their start byte.
	pinned map[uint64]*segment
}

func (r *retiredRange) isEmpty() bool { return r.first.End.Byte == 0 }

// getStart requires mutex.
func (s *Store) getStart() Position {
	if s.retired.isEmpty() {
		return s.segments[0].start
	}
	return s.retired.first.Start
}

// isRetired reports whether the last segment that does not start past the target, or else the first, is retired. It
// requires mutex.
func (s *Store) isRetired(past isPast) bool { return !s.retired.isEmpty() && past(s.segments[0].start) }

func getEntryName(entry manifest.Entry) segmentName {
	return segmentName{Position(entry.Start), salt(entry.Salt)}
}

func getEntryExtent(entry manifest.Entry) Extent {
	return Extent{Start: Position(entry.Start), End: Position(entry.End)}
}

// loadRetired returns the segment of entry. It requires mutex.
func (s *Store) loadRetired(entry manifest.Entry) *segment {
	pinned := s.retired.pinned[entry.Start.Byte]
	if pinned != nil && pinned.segmentName == getEntryName(entry) && pinned.end == Position(entry.End) {
		return pinned
	}
	loaded := s.newSegment(getEntryName(entry))
	loaded.setEnd(Position(entry.End))
	loaded.isSealed = true
	loaded.releaseHandles()
	return loaded
}

// releaseHandles makes the files of s keep no handle, and count as closed once the store is closed or s is trimmed.
func (s *segment) releaseHandles() {
	isRemoved := func() bool {
		s.store.mutex.RLock()
		defer s.store.mutex.RUnlock()
		return s.store.isClosed || s.start.Byte < s.store.getStart().Byte
	}
	for _, f := range s.listFiles() {
		f.isRemoved.Store(&isRemoved)
	}
}

// pinSegment keeps current if it is retired. It requires mutex.
func (s *Store) pinSegment(current *segment) {
	if s.getStart().Byte <= current.start.Byte && current.start.Byte < s.segments[0].start.Byte {
		if s.retired.pinned == nil {
			s.retired.pinned = map[uint64]*segment{}
		}
		if pinned := s.retired.pinned[current.start.Byte]; pinned == nil || pinned.writeCount == pinned.syncedCount {
			s.retired.pinned[current.start.Byte] = current
		}
	}
}

// getRetiredView is getView for a target that was retired a moment ago. If it no longer is, found is false.
func (s *Store) getRetiredView(limit Position, past isPast) (v view, found bool, err error) {
	err = s.useManifest(func(m *manifest.Manifest) error {
		s.mutex.RLock()
		found = s.isRetired(past) && !s.isClosed
		s.mutex.RUnlock()
		if !found {
			return nil
		}
		_, entry, err := findEntry(m, past)
		if err == nil {
			s.mutex.RLock()
			defer s.mutex.RUnlock()
			v = s.createView(s.loadRetired(entry), limit)
		}
		return err
	})
	return v, found, err
}

// findEntry is findSegment for m, which is not empty.
func findEntry(m *manifest.Manifest, past isPast) (index int, entry manifest.Entry, err error) {
	index, err = m.Search(func(entry manifest.Entry) bool { return past(Position(entry.Start)) })
	if err == nil {
		index = max(index-1, 0)
		entry, err = m.Get(index)
	}
	return index, entry, err
}

// isSettled reports whether the files have all of the state of current. It requires mutex.
func (s *Store) isSettled(current *segment) bool {
	return current.buffer.isEmpty() && current.writeCount == current.syncedCount && !s.needsSeal(current) &&
		!current.hasUnsyncedIndex.Load() && !current.isReused.Load()
}

// canRetire requires mutex. An unmasked file stays, so that only a node at cluster version 4 writes a manifest. The pieces
// of a log share a name, and so have none.
func (s *Store) canRetire(index int) bool {
	return index < len(s.segments)-residentSegmentCount && s.segments[index].salt != noSalt && s.isSettled(s.segments[index]) &&
		s.name.Generation != pieceGeneration
}

// retireSegments ignores a failure, after which the segments stay in memory. It requires maintenanceMutex.
func (s *Store) retireSegments() {
	var views []view
	s.mutex.Lock()
	// A damaged segment keeps the index of its intact frames.
	maps.DeleteFunc(s.retired.pinned, func(_ uint64, pinned *segment) bool { return pinned.isSealed && s.isSettled(pinned) })
	for index := 0; !s.isClosed && s.canRetire(index); index++ {
		views = append(views, s.createView(s.segments[index], s.segments[index].end))
	}
	s.mutex.Unlock()
	if len(views) == 0 {
		return
	}
	entries := make([]manifest.Entry, len(views))
	for index, v := range views {
		entries[index] = v.describe()
	}
	if s.appendEntries(entries) != nil {
		return
	}
	s.writeMutex.Lock()
	s.mutex.Lock()
	if s.retired.isEmpty() {
		s.retired.first = getEntryExtent(entries[0])
	}
	// A conversion retires one segment at a time, so a copy for each would take quadratic time.
	clear(s.segments[:len(views)])
	s.segments = s.segments[len(views):]
	if len(s.segments) == residentSegmentCount {
		s.segments = slices.Clone(s.segments)
	}
	for _, v := range views {
		v.releaseHandles()
		s.noteContinuation(v.segmentName)
		if v.isDamaged || s.needsSeal(v.segment) {
			s.pinSegment(v.segment)
		}
	}
	s.mutex.Unlock()
	s.writeMutex.Unlock()
	for _, v := range views {
		for _, f := range v.listFiles() {
			f.evict()
		}
	}
}

// describeUnindexed returns the manifest entry of a segment of which only the bounds are known.
func (n segmentName) describeUnindexed(end Position) manifest.Entry {
	return manifest.Entry{Start: manifest.Position(n.start), End: manifest.Position(end), Salt: uint64(n.salt), MaxEventTime: math.MaxInt64}
}

// describe returns the manifest entry of a closed segment.
func (v view) describe() manifest.Entry {
	if v.salt == missingSalt {
		return v.describeUnindexed(v.end)
	} else if entry, err := v.readDescriptor(v.end); err == nil {
		return entry
	}
	x, err := v.store.loadIndex(iosched.WAL, v, summarySection)
	entry := x.describe(v.segmentName)
	entry.End = manifest.Position(v.end)
	if err != nil || len(x.holes) > 0 {
		entry.MaxEventTime = math.MaxInt64
	}
	return entry
}

// restoreSegments returns the retired segments from the one that holds streamByte on to Store.segments, where a caller can
// change their bounds. It requires maintenanceMutex and writeMutex.
func (s *Store) restoreSegments(streamByte uint64) error {
	past := func(p Position) bool { return p.Byte > streamByte }
	s.mutex.RLock()
	isRetired := s.isRetired(past)
	s.mutex.RUnlock()
	if !isRetired {
		return nil
	}
	return s.useManifest(func(m *manifest.Manifest) error {
		index, first, err := findEntry(m, past)
		if err != nil {
			return err
		}
		var restored []*segment
		err = m.Scan(index, m.Len(), func(entry manifest.Entry) bool {
			s.mutex.RLock()
			defer s.mutex.RUnlock()
			restored = append(restored, s.loadRetired(entry))
			return true
		})
		if err != nil {
			return err
		}
		m.Truncate(index)
		s.manifestEnd = Position(first.Start)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, current := range restored {
			delete(s.retired.pinned, current.start.Byte)
			for _, f := range current.listFiles() {
				f.isRemoved.Store(nil)
			}
		}
		s.segments = append(restored, s.segments...)
		if index == 0 {
			s.retired = retiredRange{}
		}
		return nil
	})
}

// dropRetired removes the retired segments that end at or before streamByte from the store, and returns their names. It
// requires maintenanceMutex.
func (s *Store) dropRetired(streamByte uint64) (names []segmentName, err error) {
	err = s.useManifest(func(m *manifest.Manifest) error {
		var first Extent
		names = nil
		err := m.Scan(0, m.Len(), func(entry manifest.Entry) bool {
			if entry.End.Byte > streamByte {
				first = getEntryExtent(entry)
				return false
			}
			names = append(names, getEntryName(entry))
			return true
		})
		if err != nil {
			names = nil
			return fmt.Errorf("list the segments of log %d: %w", s.name.Log, err)
		}
		s.mutex.Lock()
		s.retired.first = first
		maps.DeleteFunc(s.retiredContinuations, func(start Position, _ struct{}) bool { return start.Byte <= streamByte })
		maps.DeleteFunc(s.retired.pinned, func(_ uint64, pinned *segment) bool { return pinned.end.Byte <= streamByte })
		s.mutex.Unlock()
		m.RemoveFirst(len(names))
		return nil
	})
	return names, err
}

// listRetired returns the names of the retired segments of a closed store.
func (s *Store) listRetired() (names []segmentName) {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	err := s.manifest.Scan(0, s.manifest.Len(), func(entry manifest.Entry) bool {
		names = append(names, getEntryName(entry))
		return true
	})
	if err != nil || s.isManifestInvalid {
		// After another failure, the next OpenDirectory finds the remaining files.
		names, _ = s.listFileNames(s.retired.first.Start, s.manifestEnd)
	}
	return names
}
