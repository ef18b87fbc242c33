package vfs

import (
	"io"
	"io/fs"
	"syscall"
)

// NewInspectionFS returns a view of inner that never changes it, and so works on a read-only mount. Every file is opened
// read-only. The housekeeping of code that opens its files for reading (MkdirAll, removals, File.Truncate and directory
// syncs) succeeds without effect. Any other change fails.
func NewInspectionFS(inner FS) FS { return inspectionFS{inner} }

type inspectionFS struct{ FS }

type inspectionFile struct{ File }

func (i inspectionFS) Open(path string, flags Flags) (File, error) {
	file, err := i.FS.Open(path, flags&(Direct|NoReadahead))
	if err != nil {
		return nil, err
	}
	return inspectionFile{file}, nil
}

func (inspectionFS) MkdirAll(string) error      { return nil }
func (inspectionFS) Remove(string) error        { return nil }
func (inspectionFS) RemoveAll(string) error     { return nil }
func (inspectionFS) SyncDirectory(string) error { return nil }
func (inspectionFS) SyncAll(string) error       { return nil }
func (inspectionFile) Truncate(int64) error     { return nil }

func (inspectionFS) Rename(oldPath, _ string) error { return newReadOnlyError("rename", oldPath) }
func (inspectionFS) Link(oldPath, _ string) error   { return newReadOnlyError("link", oldPath) }

func (inspectionFS) Lock(path string) (io.Closer, error) { return nil, newReadOnlyError("lock", path) }

func newReadOnlyError(operation, path string) error {
	return &fs.PathError{Op: operation, Path: path, Err: syscall.EROFS}
}
