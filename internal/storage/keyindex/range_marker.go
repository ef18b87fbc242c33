package keyindex

// An empty file names the offsets that a replica last required of its key files. Without it, a node that has lost its WAL could
// not tell a lost first file from an expired one.

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// markerFormat has the nonce, and the range's start and end.
const markerFormat = "%016x-%016x-%016x.required"

// findMarker returns the last marker among names, which are sorted. name is empty if there is none.
func findMarker(names []string) (name string, nonce uint64, required Range) {
	for _, candidate := range names {
		var candidateNonce uint64
		var r Range
		_, err := fmt.Sscanf(candidate, markerFormat, &candidateNonce, &r.Start, &r.End)
		if err == nil && candidate == fmt.Sprintf(markerFormat, candidateNonce, r.Start, r.End) {
			name, nonce, required = candidate, candidateNonce, r
		}
	}
	return name, nonce, required
}

// RecordRequiredRange renames the marker for the result of getRequired. It does nothing before the set's first file, and the
// next file makes it durable. Concurrent calls take effect in the order in which they call getRequired.
func (s *Set) RecordRequiredRange(getRequired func() Range) error {
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	required := getRequired()
	name := fmt.Sprintf(markerFormat, s.options.Nonce, required.Start, required.End)
	if name == s.markerName || (s.markerName == "" && len(s.getFiles()) == 0) {
		return nil
	}
	path, err := filepath.Join(s.options.Path, name), fs.ErrNotExist
	if s.markerName != "" {
		err = s.options.FS.Rename(filepath.Join(s.options.Path, s.markerName), path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		var marker vfs.File
		marker, err = s.options.FS.Open(path, vfs.Create)
		if err == nil {
			err = marker.Close()
		}
	}
	if err == nil {
		s.markerName = name
	}
	return err
}

// FindRequiredRange is DescribeDirectory, but also covers the lost files of the range that RecordRequiredRange has left in path.
func FindRequiredRange(fileSystem vfs.FS, path string) (nonce uint64, required Range, err error) {
	nonce, required, err = DescribeDirectory(fileSystem, path)
	if err != nil {
		return 0, required, err
	}
	names, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nonce, required, nil
	}
	if name, markerNonce, marked := findMarker(names); name != "" && (nonce == 0 || nonce == markerNonce) {
		return markerNonce, Range{Start: marked.Start, End: max(marked.End, required.End)}, err
	}
	return nonce, required, err
}
