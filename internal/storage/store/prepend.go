package store

// This file undoes an eviction. As for a missing range, the frames wait in a piece until their hash chain reaches the local ones.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/manifest"
)

// Prepend durably moves the segments of p, after its Finish, before the first one of the store. It returns ErrUnconnected unless the
// store starts where p ends. Otherwise p can only be closed afterwards. Open removes them again unless its extent has them.
func (s *Store) Prepend(p *Piece) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	} else if start := s.Extent().Start; start != p.extent.End {
		return fmt.Errorf("%w: log=%d starts at %+v, and the piece is %+v", ErrUnconnected, s.name.Log, start, p.extent)
	}
	entries := p.describeSegments()
	names := p.store.detachSegments()
	for index, entry := range slices.Backward(entries) {
		if err := p.store.newSegment(getEntryName(entry)).renameFiles(s.name); err != nil {
			return errors.Join(err, p.store.removeFiles(names), s.removeSegments(entries[index+1:]))
		}
	}
	if err := s.directory.syncRenames(); err != nil {
		return errors.Join(err, s.removeSegments(entries))
	}
	s.publishPrepended(entries)
	return nil
}

// removeSegments deletes the files of entries, which are not part of the store.
func (s *Store) removeSegments(entries []manifest.Entry) (err error) {
	for _, entry := range entries {
		err = errors.Join(err, s.newSegment(getEntryName(entry)).remove())
	}
	return err
}

// publishPrepended makes entries the first retired segments. It requires maintenanceMutex.
func (s *Store) publishPrepended(entries []manifest.Entry) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	all := slices.Clone(entries)
	// The next use rebuilds an invalid manifest from the names.
	s.isManifestInvalid = s.isManifestInvalid || s.manifest.Scan(0, s.manifest.Len(), func(entry manifest.Entry) bool {
		all = append(all, entry)
		return true
	}) != nil || s.manifest.Reset() != nil || s.manifest.Append(all) != nil
	s.hasUnsyncedManifest.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retired.isEmpty() {
		s.manifestEnd = s.segments[0].start
	}
	s.retired.first = getEntryExtent(entries[0])
	for _, entry := range entries {
		s.noteContinuation(getEntryName(entry))
	}
	s.requestGroupCheck(entries[0].Start.Byte)
}
