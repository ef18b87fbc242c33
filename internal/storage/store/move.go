package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/ids"
)

// MoveLog durably moves the files of the stores of log that are not open to the existing directory destination.
// After an error or a crash, the call may be repeated.
func (d *Directory) MoveLog(log ids.LogID, destination string) error {
	for generation := range d.ListStores(log) {
		name := Name{Log: log, Generation: generation}
		var err error
		for _, start := range d.takeUnopened(name) {
			if err == nil {
				err = d.moveSegment(name, start, destination)
			}
			if err != nil {
				d.addUnopened(name, start)
			}
		}
		if err != nil {
			return err
		}
	}
	if err := d.options.FS.SyncDirectory(destination); err != nil {
		return err
	}
	return d.options.FS.SyncDirectory(d.options.Path)
}

func (d *Directory) moveSegment(name Name, start Position, destination string) error {
	for _, suffix := range []string{sealedSuffix, blocksSuffix, dataSuffix} {
		path := d.getSegmentPath(name, start) + suffix
		err := d.options.FS.Rename(path, filepath.Join(destination, filepath.Base(path)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
