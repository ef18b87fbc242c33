package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// ListFiles returns the sorted paths of the regular files at and under path, which need not exist.
func (d *Disk) ListFiles(path string) (paths []string) {
	info, err := d.Files().Stat(path)
	if err == nil && !info.IsDirectory {
		return []string{path}
	}
	names, _ := d.Files().List(path) // It fails only for a missing path.
	for _, name := range names {
		paths = append(paths, d.ListFiles(filepath.Join(path, name))...)
	}
	return paths
}

// FlipBit inverts the lowest bit of one byte of a file, as the medium would: the file's times stay.
func (d *Disk) FlipBit(path string, offset int64) error { return d.Files().FlipBit(path, offset) }

// RemoveFile durably removes a file.
func (d *Disk) RemoveFile(path string) error {
	return errors.Join(d.Files().Remove(path), d.Files().SyncDirectory(filepath.Dir(path)))
}

// RestoreFiles durably makes the files equal to those of backup, as "rsync -a --delete" does. With isInPlace, existing
// files keep their inodes. An unreadable block of backup becomes zeros.
func (d *Disk) RestoreFiles(backup *Disk, isInPlace bool) error {
	if err := d.restorePath(backup.Files(), "/", isInPlace); err != nil {
		return err
	}
	return d.Files().SyncAll("/")
}

func (d *Disk) restorePath(backup vfs.FS, path string, isInPlace bool) error {
	info, err := backup.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return d.Files().RemoveAll(path)
	}
	if !info.IsDirectory {
		return d.restoreFile(backup, path, info, isInPlace)
	}
	errs := []error{d.Files().MkdirAll(path)}
	currentNames, _ := d.Files().List(path) // Both directories exist.
	backupNames, _ := backup.List(path)
	names := slices.Concat(currentNames, backupNames)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		errs = append(errs, d.restorePath(backup, filepath.Join(path, name), isInPlace))
	}
	return errors.Join(errs...)
}

func (d *Disk) restoreFile(backup vfs.FS, path string, info vfs.FileInfo, isInPlace bool) error {
	current, err := d.Files().Stat(path)
	if err == nil && current.Size == info.Size && current.ModifyTimeNanos == info.ModifyTimeNanos {
		return nil
	}
	data, err := readAroundDamage(backup, path, info.Size)
	if err == nil && !isInPlace {
		err = d.Files().RemoveAll(path)
	}
	if err != nil {
		return err
	}
	restored, err := d.Files().Open(path, vfs.Create|vfs.Truncate)
	if err != nil {
		return err
	}
	_, err = restored.WriteAt(data, 0)
	return errors.Join(err, restored.Close(), d.Files().SetModifyTime(path, info.ModifyTimeNanos))
}

func readAroundDamage(files vfs.FS, path string, sizeBytes int64) ([]byte, error) {
	source, err := files.Open(path, vfs.ReadOnly)
	if err != nil {
		return nil, err
	}
	data := make([]byte, sizeBytes)
	_, err = vfs.ReadAroundDamage(source, data, 0, func(int64) {})
	return data, errors.Join(err, source.Close())
}
