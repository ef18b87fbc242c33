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
		err := fileSystem.Rename(filepath.Join(directory, filepath.Base(storeDirectory)), storeDirectory)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = errors.Join(fileSystem.SyncDirectory(filepath.Dir(storeDirectory)), fileSystem.SyncDirectory(directory))
		}
		if err != nil {
			return "", fmt.Errorf("keep the store of %s: %w", directory, err)
		}
		return directory, nil
	}
	return "", nil
}
