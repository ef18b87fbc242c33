package store

import (
	"errors"
	"fmt"
)

// Split is Truncate at end, except that it returns the segments from start on as the new store called name. start is a
// result of PlanTrim beyond end. A crash or a failed rename can shorten either store, but not to less than end.
func (s *Store) Split(end, start Position, name Name) (*Store, error) {
	if start.Byte <= end.Byte {
		return nil, fmt.Errorf("split of log=%d: start=%d is not beyond end=%d", s.name.Log, start.Byte, end.Byte)
	}
	// On a full disk, the frames that stay in the buffer are lost.
	_ = s.Flush()
	err := s.truncate(end, func(dropped []*segment) {
		for _, current := range dropped {
			if current.start.Byte < start.Byte {
				continue
			}
			// Without its first segment, the new store would lack retained frames that no transfer supplies again.
			if current.renameTo(name) != nil || (current.start == start && s.directory.syncRenames() != nil) {
				return
			}
		}
	})
	if err != nil {
		return nil, errors.Join(err, s.directory.Remove(name))
	}
	return s.directory.Open(name, Extent{Start: start, End: start})
}

// renameTo moves a closed segment to the store called name, which is not open.
func (s *segment) renameTo(name Name) error {
	err := s.renameFiles(name)
	if err == nil {
		s.store.directory.addUnopened(name, s.segmentName)
	}
	return err
}

// renameFiles moves the files of a closed segment to the store called name. A missing index is rebuilt there.
func (s *segment) renameFiles(name Name) error {
	directory := s.store.directory
	path := directory.getSegmentPath(name, s.segmentName)
	if err := directory.options.FS.Rename(s.data.path, path+dataSuffix); err != nil {
		return err
	}
	_ = directory.options.FS.Rename(s.blocks.path, path+blocksSuffix)
	_ = directory.options.FS.Rename(s.sealed.path, path+sealedSuffix)
	return nil
}

func (d *Directory) syncRenames() error {
	d.isDirty.Store(true)
	return d.Sync()
}
