package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// InheritStore moves the store of the first of formerDirectories that has one to storeDirectory, unless that exists.
// It returns the directory whose store it moved, or "".
func InheritStore(fileSystem vfs.FS, storeDirectory string, formerDirectories []string) (string, error) {
	if _, err := fileSystem.Stat(storeDirectory); !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for _, directory := range formerDirectories {
		source := filepath.Join(directory, filepath.Base(storeDirectory))
		_, err := fileSystem.Stat(source)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = moveTree(fileSystem, source, storeDirectory)
		}
		if err != nil {
			return "", fmt.Errorf("keep the store of %s: %w", directory, err)
		}
		return directory, nil
	}
	return "", nil
}

// moveTree removes source only once target is durable. A rename between two directories could lose both names.
func moveTree(fileSystem vfs.FS, source, target string) error {
	temporaryPath := target + ".tmp"
	if err := fileSystem.RemoveAll(temporaryPath); err != nil {
		return err
	}
	if err := linkTree(fileSystem, source, temporaryPath); err != nil {
		return err
	}
	err := fileSystem.SyncAll(temporaryPath)
	if err != nil { // It is unsupported, or may be the error of another program's file.
		err = syncTree(fileSystem, temporaryPath)
	}
	if err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, target); err != nil {
		return err
	}
	if err := fileSystem.SyncDirectory(filepath.Dir(target)); err != nil {
		return err
	}
	if err := fileSystem.RemoveAll(source); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(source))
}

func linkTree(fileSystem vfs.FS, source, target string) error {
	info, err := fileSystem.Stat(source)
	if err != nil {
		return err
	}
	if !info.IsDirectory {
		return fileSystem.Link(source, target)
	}
	names, err := fileSystem.List(source)
	if err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(target); err != nil {
		return err
	}
	for _, name := range names {
		if err := linkTree(fileSystem, filepath.Join(source, name), filepath.Join(target, name)); err != nil {
			return err
		}
	}
	return nil
}

// syncTree makes each file and directory at and under path durable.
func syncTree(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDirectory {
		file, err := fileSystem.Open(path, vfs.ReadOnly)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	names, err := fileSystem.List(path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := syncTree(fileSystem, filepath.Join(path, name)); err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory(path)
}
