package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// MoveLog durably moves the files of the stores of log that are not open to the existing directory destination.
// After an error or a crash, the call may be repeated. It does not rename them, because a power loss could keep only
// the source directory's half of a rename.
func (d *Directory) MoveLog(log ids.LogID, destination string) error {
	for generation := range d.ListStores(log) {
		name := Name{Log: log, Generation: generation}
		var err error
		for _, start := range d.takeUnopened(name) {
			d.addUnopened(name, start)
			err = errors.Join(err, d.linkSegment(name, start, destination))
		}
		if err := errors.Join(err, d.linkFile(d.newManifestFile(name).path, destination)); err != nil {
			return err
		}
		if err := d.options.FS.SyncDirectory(destination); err != nil {
			return err
		}
		if err := d.Remove(name); err != nil {
			return err
		}
	}
	// A name that reappeared would let a new replica write to the moved file.
	return d.options.FS.SyncDirectory(d.options.Path)
}

func (d *Directory) linkSegment(name Name, start segmentName, destination string) error {
	for _, suffix := range []string{dataSuffix, blocksSuffix, sealedSuffix} {
		if err := d.linkFile(d.getSegmentPath(name, start)+suffix, destination); err != nil {
			return err
		}
	}
	return nil
}

// linkFile gives the file at path, if it exists, the same name in the directory destination.
func (d *Directory) linkFile(path, destination string) error {
	return linkIfPresent(d.options.FS, path, filepath.Join(destination, filepath.Base(path)))
}

// linkIfPresent may be repeated.
func linkIfPresent(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Link(oldPath, newPath); !errors.Is(err, fs.ErrExist) {
		return ignoreMissing(err)
	}
	return nil
}
