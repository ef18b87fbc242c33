package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// The files at the top level of a data directory.
const (
	lockFileName              = "lock"
	IdentityFileName          = "identity.json"
	stampFileName             = "identity.stamp"
	CatalogFileName           = "catalog"
	catalogChangesFileName    = "catalog.changes"
	previousCatalogFileName   = "catalog.previous"
	preUpgradeCatalogFileName = "catalog.upgrade"
	cleanStopFileName         = "clean-stop"
	nodeDirectoryPrefix       = "node-"
)

// Directory is a locked data directory.
type Directory struct {
	fileSystem vfs.FS
	path       string
	lock       io.Closer
}

// Open creates the directory at path if necessary, and locks it.
func Open(fileSystem vfs.FS, path string) (*Directory, error) {
	// The lock file is created once the directory is durable.
	lockPath := filepath.Join(path, lockFileName)
	_, err := fileSystem.Stat(lockPath)
	if err != nil {
		err = vfs.CreateRootDirectory(fileSystem, path)
	}
	if err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fileSystem.Lock(lockPath)
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("data directory %q is in use by another process", path)
	} else if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	return &Directory{fileSystem: fileSystem, path: path, lock: lock}, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// Path returns the path that was passed to Open.
func (d *Directory) Path() string { return d.path }

// JoinPath returns the path of the entry called name.
func (d *Directory) JoinPath(name string) string { return filepath.Join(d.path, name) }

// GetNodePath returns the path of the subdirectory that holds the WAL and the store of diskID.
func (d *Directory) GetNodePath(diskID string) string {
	return d.JoinPath(nodeDirectoryPrefix + diskID)
}

// IsNodeMissing reports whether the subdirectory of diskID is known not to exist.
func (d *Directory) IsNodeMissing(diskID string) bool {
	_, err := d.fileSystem.Stat(d.GetNodePath(diskID))
	return errors.Is(err, fs.ErrNotExist)
}

// RemoveNode removes the subdirectory of diskID, unless it has a store that no later node ID has inherited.
func (d *Directory) RemoveNode(diskID string) error {
	if _, err := d.fileSystem.Stat(filepath.Join(d.GetNodePath(diskID), "store")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.fileSystem.RemoveAll(d.GetNodePath(diskID))
}

func (d *Directory) readFile(name string) ([]byte, error) {
	return vfs.ReadFile(d.fileSystem, d.JoinPath(name))
}

func (d *Directory) replaceFile(name string, data []byte) error {
	return vfs.WriteFileAtomic(d.fileSystem, d.JoinPath(name), data)
}

// replaceSelfDescribingFile is replaceFile for content that depends on the new file's inode and birth time.
func (d *Directory) replaceSelfDescribingFile(name string, encode func(vfs.FileInfo) string) error {
	// vfs.WriteFileAtomic writes to this path. The inode of an interrupted call must not be used twice.
	temporaryPath := d.JoinPath(name + ".tmp")
	if err := d.fileSystem.RemoveAll(temporaryPath); err != nil {
		return err
	}
	file, err := d.fileSystem.Open(temporaryPath, vfs.Create)
	if err != nil {
		return err
	}
	info, err := d.fileSystem.Stat(temporaryPath)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return d.replaceFile(name, []byte(encode(info)))
}

// removeFile makes the absence of a file durable.
func (d *Directory) removeFile(name string) error {
	err := d.fileSystem.Remove(d.JoinPath(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.fileSystem.SyncDirectory(d.path)
}

// syncWithParent makes the directory and its entries durable.
func (d *Directory) syncWithParent() error {
	err := d.fileSystem.SyncDirectory(filepath.Dir(filepath.Clean(d.path)))
	// If the parent is unreadable, this process did not create its child.
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return d.fileSystem.SyncDirectory(d.path)
}
