package store

// This file keeps the manifest of a store consistent with the names of its segment files, from which it is derived.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/saltmarsh/weir/internal/storage/manifest"
)

const manifestSuffix = "-segments.manifest"

// manifestFile implements manifest.File.
type manifestFile struct {
	*file
	directory *Directory
	name      Name
}

func (f manifestFile) Read(buffer []byte, offset uint64) ([]byte, error) {
	return f.readAt(buffer, offset)
}

func (f manifestFile) Write(data []byte, offset uint64) error {
	if _, hasManifest := f.directory.manifestStores.LoadOrStore(f.name, true); !hasManifest {
		defer f.directory.isDirty.Store(true)
	}
	return f.writeAt(data, offset)
}

func (f manifestFile) Shrink(sizeBytes uint64) error { return f.shrink(sizeBytes) }

func (d *Directory) newManifestFile(name Name) manifestFile {
	path := filepath.Join(d.options.Path, fmt.Sprintf("%x-%x%s", uint64(name.Log), name.Generation, manifestSuffix))
	return manifestFile{&file{cache: &d.files, path: path}, d, name}
}

// parseManifestName returns the store of fileName if that is a manifest.
func parseManifestName(fileName string) (name Name, isManifest bool) {
	if !strings.HasSuffix(fileName, manifestSuffix) {
		return name, false
	}
	_, err := fmt.Sscanf(fileName, "%x-%x"+manifestSuffix, &name.Log, &name.Generation)
	return name, err == nil
}

// removeManifestFile deletes the manifest of the store called name, if it has one.
func (d *Directory) removeManifestFile(name Name) error {
	if _, hasManifest := d.manifestStores.LoadAndDelete(name); !hasManifest {
		return nil
	}
	return d.newManifestFile(name).unlink()
}

// adoptManifest registers fileName if it is the manifest of a store with segments, and removes that of any other store.
func (d *Directory) adoptManifest(fileName string) error {
	name, isManifest := parseManifestName(fileName)
	if !isManifest {
		return nil
	}
	d.manifestStores.Store(name, true)
	if len(d.unopened[name.Log][name.Generation]) == 0 {
		return d.removeManifestFile(name)
	}
	return nil
}

// ReadFirstOffset returns an offset below which retention has removed all records of the store called name. Any later offset
// before its first file is lost. It is unknown for a store that was never trimmed at cluster version 4.
func (d *Directory) ReadFirstOffset(name Name) (offset uint64, isKnown bool) {
	file := d.newManifestFile(name)
	defer file.close()
	return manifest.New(file, name.Log).ReadFirstOffset()
}

// openManifest retires the segments that the manifest lists from extent.Start on, and returns the remaining names and their
// start. The entries may be those of a history that was truncated, so it takes them only up to a position that extent covers and
// that a file's name confirms. An entry without a file is a missing segment.
func (s *Store) openManifest(names []segmentName, extent Extent) (remaining []segmentName, start Position) {
	start = extent.Start
	firstIndex, _ := slices.BinarySearchFunc(names, start, func(name segmentName, p Position) int { return compareBytes(name.start, p) })
	var first Extent
	var count, confirmedCount int
	nextIndex, confirmedIndex := firstIndex, firstIndex
	s.manifest = manifest.Open(s.manifestFile, s.name.Log, manifest.Position(start), func(entry manifest.Entry) bool {
		if nextIndex < len(names) && names[nextIndex] == getEntryName(entry) {
			nextIndex++
		}
		if nextIndex == len(names) || names[nextIndex].start.Byte < entry.End.Byte || entry.End.Byte > extent.End.Byte {
			return false
		}
		count++
		if count == 1 {
			first = getEntryExtent(entry)
		}
		s.noteContinuation(getEntryName(entry))
		if salt(entry.Salt) == missingSalt {
			s.missing = append(s.missing, getEntryExtent(entry))
		}
		if names[nextIndex].start == Position(entry.End) {
			confirmedCount, confirmedIndex, start, s.retired.first = count, nextIndex, Position(entry.End), first
		}
		return true
	})
	s.manifest.Truncate(confirmedCount)
	s.manifestEnd = start
	s.recordedFirstOffset, _ = s.manifest.ReadFirstOffset()
	return slices.Delete(names, firstIndex, confirmedIndex), start
}

// useManifest calls operation under manifestMutex, and again after a rebuild if it finds a damaged entry.
func (s *Store) useManifest(operation func(*manifest.Manifest) error) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	var err error
	if !s.isManifestInvalid {
		err = operation(s.manifest)
		s.isManifestInvalid = errors.Is(err, manifest.ErrInvalid)
	}
	if !s.isManifestInvalid {
		return err
	}
	if err := s.rebuildManifest(); err != nil {
		return fmt.Errorf("rebuild %s: %w", s.manifestFile.path, err)
	}
	s.isManifestInvalid = false
	return operation(s.manifest)
}

// rebuildManifest requires manifestMutex. A missing segment becomes part of the previous one, until its repair.
func (s *Store) rebuildManifest() error {
	start := s.Extent().Start
	names, err := s.listFileNames(start, s.manifestEnd)
	if err != nil {
		return err
	}
	for _, missing := range s.ListMissingRanges(Extent{Start: start, End: s.manifestEnd}) {
		names = append(names, segmentName{missing.Start, missingSalt}) // Its file may be lost.
	}
	names = sortNames(names)
	if len(names) == 0 || names[0].start != start {
		names = slices.Insert(names, 0, segmentName{start: start})
	}
	names = append(names, segmentName{start: s.manifestEnd})
	entries := make([]manifest.Entry, len(names)-1)
	for index := range entries {
		listed, end := s.newSegment(names[index]), names[index+1].start
		entries[index], err = listed.readDescriptor(end)
		if err != nil {
			entries[index] = listed.describeUnindexed(end)
		}
		listed.close()
	}
	s.manifestFile.evict()
	if err := errors.Join(s.manifest.Reset(), s.manifest.Append(entries)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.retired.isEmpty() {
		s.retired.first = getEntryExtent(entries[0])
	}
	return nil
}

// listFileNames reads the directory, and returns the segments of s that start in [start, end), in stream order.
func (s *Store) listFileNames(start, end Position) (names []segmentName, err error) {
	fileNames, err := s.directory.options.FS.List(s.directory.options.Path)
	for _, fileName := range fileNames {
		name, segment, suffix, ok := parseFileName(fileName)
		if ok && name == s.name && suffix == dataSuffix && (Extent{Start: start, End: end}).Contains(segment.start) {
			names = append(names, segment)
		}
	}
	return sortNames(names), err
}

// appendEntries requires maintenanceMutex.
func (s *Store) appendEntries(entries []manifest.Entry) error {
	return s.useManifest(func(m *manifest.Manifest) error {
		err := m.Append(entries)
		if err == nil {
			s.manifestEnd = Position(entries[len(entries)-1].End)
		}
		return err
	})
}

// needsFirstOffsetRecord requires mutex. A store without frames has no files, and one without masks no manifest.
func (s *Store) needsFirstOffsetRecord() bool {
	isMasked := func(current *segment) bool { return current.salt != noSalt && current.end != current.start }
	return s.firstOffset > s.recordedFirstOffset && (!s.retired.isEmpty() || slices.ContainsFunc(s.segments, isMasked))
}

// recordFirstOffset writes firstOffset to the manifest if that has a lower one. The next batch syncs it, or after a failure
// repeats the write. It requires maintenanceMutex.
func (s *Store) recordFirstOffset() {
	s.mutex.RLock()
	isNeeded, firstOffset := !s.isClosed && s.needsFirstOffsetRecord(), s.firstOffset
	s.mutex.RUnlock()
	if !isNeeded || s.useManifest(func(m *manifest.Manifest) error { return m.WriteFirstOffset(firstOffset) }) != nil {
		return
	}
	s.hasUnsyncedManifest.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordedFirstOffset = firstOffset
}

// updateManifest runs after a sync.
func (s *Store) updateManifest() {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.recordFirstOffset()
	s.retireSegments()
}

// removeManifest requires maintenanceMutex, and that no segment is retired.
func (s *Store) removeManifest() error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	s.manifest = manifest.New(s.manifestFile, s.name.Log)
	s.mutex.Lock()
	s.recordedFirstOffset = 0
	s.mutex.Unlock()
	s.manifestFile.evict()
	return s.directory.removeManifestFile(s.name)
}
