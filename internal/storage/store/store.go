package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/storage/manifest"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// Extent is the part of the stream that a checkpoint vouches for.
type Extent struct {
	// Start is the start of the first retained segment.
	Start Position
	End   Position
}

// Contains reports whether position.Byte is in [Start.Byte, End.Byte).
func (e Extent) Contains(position Position) bool {
	return e.Start.Byte <= position.Byte && position.Byte < e.End.Byte
}

// Store is one log's stream on one node. The lock order is maintenanceMutex, writeMutex, flushMutex,
// manifestMutex, mutex.
type Store struct {
	directory *Directory
	name      Name
	// isInspection marks a result of Directory.Inspect.
	isInspection bool
	// hadNoCheckpoint means that Open got an empty extent.
	hadNoCheckpoint bool
	// truncationTimer is nil, or that of scheduleTruncation.
	truncationTimer *time.Timer

	// maintenanceMutex is held by the calls that seal, truncate or remove files.
	maintenanceMutex iolock.Mutex

	// writeMutex orders the calls that move the end of the stream, and guards indexer and unconnected.
	writeMutex iolock.Mutex
	indexer    indexer
	// unconnected holds the segments that Open found after the end of the stream.
	unconnected []segmentName
	// startMarker is nil, or the segment whose file updateStartMarker has created. It changes under writeMutex.
	startMarker atomic.Pointer[segment]

	// flushMutex is held across the writes to segment files.
	flushMutex     iolock.Mutex
	writebackState writebackState

	// unmarkedImportBytes counts the bytes imported since the last planImportMark that found enough.
	unmarkedImportBytes atomic.Uint64
	// firstFrameHash comes from a checkpoint, or from the frame when it joins the stream. See unmasked.go.
	firstFrameHash atomic.Uint64

	// manifestMutex guards manifest, manifestEnd and isManifestInvalid.
	manifestMutex iolock.Mutex
	manifestFile  manifestFile
	// manifest lists the retired segments, and briefly those about to be. They end at manifestEnd.
	manifest            *manifest.Manifest
	manifestEnd         Position
	isManifestInvalid   bool
	hasUnsyncedManifest atomic.Bool

	// mutex is never held across I/O.
	mutex sync.RWMutex
	// segments is contiguous and never empty. The last one is active, and the retired ones precede the first.
	segments []*segment
	retired  retiredRange
	groups   groupProgress
	// missing holds the extents of the missing ranges, retired or not, in stream order.
	missing []Extent
	// retiredContinuations has the starts of the retired segments that begin without a header. See join.go.
	retiredContinuations map[Position]struct{}
	joinCount            atomic.Uint64
	// firstOffset is that of the last durable trim, and recordedFirstOffset that in the manifest.
	firstOffset, recordedFirstOffset uint64
	// marks holds seek positions among the frames that the active segment has gained since Open: the start of each
	// block, and finer ones in the last.
	marks []Position
	// flushedEnd is the end of the stream when its buffer was last written out completely.
	flushedEnd Position
	// readHints holds further seek positions. Its elements never change.
	readHints       []Position
	truncationCount uint64
	isClosed        bool
	// damage holds the arguments of RecordDamage in stream order.
	damage []Extent
}

// Open opens the store called name, given the extent in its latest durable checkpoint. A store without a
// checkpoint has an extent whose Start and End are both the position at which it begins.
//
// Open keeps every frame beyond extent.End that verifies, and removes no segment beyond extent.Start. Damage within
// the extent does not fail Open: reads of that range return ErrCorrupt until Repair.
func (d *Directory) Open(name Name, extent Extent) (*Store, error) {
	return d.openStore(name, extent, nil, 0)
}

func (d *Directory) openStore(name Name, extent Extent, lastBlock []byte, firstFrameHash uint64) (*Store, error) {
	s := &Store{directory: d, name: name, hadNoCheckpoint: extent.Start == extent.End}
	s.firstFrameHash.Store(firstFrameHash)
	if _, err := s.loadSegments(d.takeUnopened(name), extent, lastBlock); err != nil {
		return nil, err
	}
	s.scheduleTruncation()
	return s, nil
}

// loadSegments returns s with the given segments, which are in the order of compareNames, or closes it.
func (s *Store) loadSegments(names []segmentName, extent Extent, lastBlock []byte) (*Store, error) {
	s.manifestFile = s.directory.newManifestFile(s.name)
	s.manifest = manifest.New(s.manifestFile, s.name.Log)
	first := segmentName{start: extent.Start}
	var err error
	if len(names) > 0 && !s.isInspection {
		err = s.directory.removeGroupFilters(s.name, names[0].start, slices.MinFunc([]Position{extent.Start, names[len(names)-1].start}, compareBytes))
	}
	if _, hasManifest := s.directory.manifestStores.Load(s.name); hasManifest && !s.isInspection {
		names, first.start = s.openManifest(names, extent)
	}
	if index := slices.IndexFunc(names, func(name segmentName) bool { return name.start == first.start }); index >= 0 {
		first = names[index]
	}
	s.segments = []*segment{s.newSegment(first)}
	for _, name := range names {
		if name.start.Byte > s.getActive().start.Byte {
			s.segments = append(s.segments, s.newSegment(name))
		}
		if name == s.getActive().segmentName {
			s.getActive().mayHaveFile = true
		} else if !s.isInspection {
			err = errors.Join(err, s.removeObsolete(name))
		}
	}
	if err == nil {
		err = s.recoverSegments(extent.End, lastBlock)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("open store of log %d: %w", s.name.Log, err)
	}
	s.updateMissingRanges()
	return s, nil
}

// removeObsolete removes a segment that was trimmed, or replaced by the active one.
func (s *Store) removeObsolete(name segmentName) error {
	if name.start == s.getActive().start {
		// The previous process may not have made the name of the replacement durable.
		if err := s.directory.Sync(); err != nil {
			return err
		}
	}
	return s.newSegment(name).remove()
}

func (s *Store) getActive() *segment { return s.segments[len(s.segments)-1] }

// Name returns the store's name.
func (s *Store) Name() Name { return s.name }

// Directory returns the directory that holds the store.
func (s *Store) Directory() *Directory { return s.directory }

// Extent returns the positions between which the store has frames, durable or not.
func (s *Store) Extent() Extent {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Extent{Start: s.getStart(), End: s.getActive().end}
}

// detachSegments closes the store and returns the names of its segments, or nil if it was closed already.
func (s *Store) detachSegments() []segmentName {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	if s.truncationTimer != nil {
		s.truncationTimer.Stop()
	}
	s.discardSegments(s.segments)
	names := s.listRetired()
	s.manifestFile.close()
	for _, current := range s.segments {
		names = append(names, current.segmentName)
	}
	return append(names, s.unconnected...)
}

// Close drops the buffered frames and closes the files without syncing them. The directory can then open or
// remove the store.
func (s *Store) Close() {
	for _, name := range s.detachSegments() {
		if !s.isInspection {
			s.directory.addUnopened(s.name, name)
		}
	}
}

// Remove closes the store and deletes its files.
func (s *Store) Remove() error {
	if names := s.detachSegments(); names != nil {
		return s.removeFiles(names)
	}
	return nil
}

// removeFiles deletes the given segments, the group filters and the manifest of a store that is not open.
func (s *Store) removeFiles(names []segmentName) error {
	err := s.directory.removeManifestFile(s.name)
	if len(names) > 0 {
		first, last := slices.MinFunc(names, compareNames), slices.MaxFunc(names, compareNames)
		err = errors.Join(err, s.directory.removeGroupFilters(s.name, first.start, last.start))
	}
	for _, name := range names {
		err = errors.Join(err, s.newSegment(name).remove())
	}
	return err
}
