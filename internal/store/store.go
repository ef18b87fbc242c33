package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
)

// Extent is the part of the stream that a checkpoint vouches for.
type Extent struct {
	// Start is the start of the first retained segment.
	Start Position
	End   Position
}

// Store is one log's stream on one node. The lock order is maintenanceMutex, writeMutex, mutex.
type Store struct {
	directory *Directory
	name      Name

	// maintenanceMutex is held across fsyncs, by the calls that sync or remove files.
	maintenanceMutex sync.Mutex

	// writeMutex is held across writes, and guards indexer.
	writeMutex sync.Mutex
	indexer    indexer

	// mutex is never held across I/O.
	mutex sync.RWMutex
	// segments is contiguous and never empty. The last one is active.
	segments []*segment
	// marks holds seek positions in the active segment: the start of each block, and finer ones in the last.
	marks []Position
	// unsyncedBlocks counts the blocks in the active segment's block file that are not durable.
	unsyncedBlocks int
	isClosed       bool
}

// Open opens the store called name, given the extent in its latest durable checkpoint. A store without a
// checkpoint has an extent whose Start and End are both the position at which it begins.
//
// Open keeps every frame beyond extent.End that verifies. Damage within the extent does not fail Open:
// reads of that range return ErrCorrupt until Repair.
func (d *Directory) Open(name Name, extent Extent) (*Store, error) {
	s := &Store{directory: d, name: name, segments: []*segment{d.newSegment(name, extent.Start)}}
	var err error
	for _, start := range d.takeUnopened(name) {
		if start.Byte > s.getActive().start.Byte {
			s.segments = append(s.segments, d.newSegment(name, start))
		} else if start != extent.Start {
			err = errors.Join(err, d.newSegment(name, start).remove())
		}
	}
	if err == nil {
		err = s.recoverSegments(extent.End)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("open store of log %d: %w", name.Log, err)
	}
	return s, nil
}

func (s *Store) getActive() *segment { return s.segments[len(s.segments)-1] }

// recoverSegments finds the end of each segment, given that the stream is durable up to durable.
func (s *Store) recoverSegments(durable Position) error {
	all := s.segments
	for i, current := range all {
		hasSuccessor := i+1 < len(all)
		if hasSuccessor {
			next := all[i+1].start
			if next.Byte <= durable.Byte {
				// A missing index is noticed, and rebuilt, when it is first read.
				current.end, current.isSealed = next, true
				continue
			}
			if _, err := current.readSection(next, summarySection); err == nil {
				current.end, current.isSealed = next, true
				continue
			}
		}
		s.segments = all[: i+1 : i+1]
		if err := s.recoverActive(durable, math.MaxUint64); err != nil {
			s.segments = all
			return err
		}
		if hasSuccessor && current.end == all[i+1].start {
			continue
		}
		for _, unverified := range all[i+1:] {
			if err := unverified.remove(); err != nil {
				return err
			}
		}
		break
	}
	return nil
}

// recoverActive rebuilds the last segment's end and index from its files, and truncates it after its last
// valid frame or at stream byte limit. Blocks beyond durable may describe lost frames, so it rescans those.
// If the frames do not reach durable, it closes the segment there and begins another.
func (s *Store) recoverActive(durable Position, limit uint64) error {
	active := s.getActive()
	fileSize, err := active.data.getSize()
	if err != nil {
		return err
	}
	blocks, blockFileSize := active.readBlocks(durable.Byte, nil)
	if err := errors.Join(active.blocks.shrink(blockFileSize), active.sealed.shrink(0)); err != nil {
		return err
	}
	s.indexer = indexer{blockFileSize: blockFileSize, keyCount: len(blocks.keys), marks: blocks.starts}
	hasDiverged := false
	end, err := active.scan(blocks.end, min(active.start.Byte+fileSize, limit), func(start Position, f frame) bool {
		frameEnd := f.end(start)
		hasDiverged = start.Byte < durable.Byte && frameEnd.Byte >= durable.Byte && frameEnd != durable
		s.indexer.addFrame(active, s.directory.options.BlockBytes, start, f)
		return !hasDiverged
	})
	switch {
	case hasDiverged || (end.Byte == durable.Byte && end != durable):
		return fmt.Errorf("%s: %w: the frames do not contain position %+v", active.data.path, ErrDiverged, durable)
	case err != nil && !errors.Is(err, ErrCorrupt):
		return err
	case end.Byte < durable.Byte:
		s.publishEnd(durable, false)
		s.beginSegment()
		return nil
	}
	s.publishEnd(end, end.Byte > durable.Byte)
	return active.data.shrink(end.Byte - active.start.Byte)
}

// Name returns the store's name.
func (s *Store) Name() Name { return s.name }

// Extent returns the positions between which the store has frames, durable or not.
func (s *Store) Extent() Extent {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Extent{Start: s.segments[0].start, End: s.getActive().end}
}

// detachSegments closes the store and returns its segments, or nil if it was closed already.
func (s *Store) detachSegments() []*segment {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	return slices.Clone(s.segments)
}

// Close closes the files without syncing them. The directory can then open or remove the store.
func (s *Store) Close() {
	for _, current := range s.detachSegments() {
		current.close()
		s.directory.addUnopened(s.name, current.start)
	}
}

// Remove closes the store and deletes its files.
func (s *Store) Remove() error {
	var err error
	for _, current := range s.detachSegments() {
		err = errors.Join(err, current.remove())
	}
	return err
}
