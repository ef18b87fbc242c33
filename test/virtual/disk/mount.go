package disk

import (
	"errors"
	"io"
	"sync"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// ErrUnmounted is the result of every operation after Mount.Close.
var ErrUnmounted = errors.New("the process that mounted the disk has ended")

// Hooks run on the goroutine that uses a Mount, with no lock held. Each may be nil.
type Hooks struct {
	// BeforeChange runs before each operation that changes or syncs a file or directory. It may close the mount.
	BeforeChange func()
	// AfterWrite runs after each successful WriteAt.
	AfterWrite func(Write)
	// AfterCreation runs with the new path after each successful Rename, Link, and Open with vfs.Create.
	AfterCreation func(path string)
}

// Mount is one process's access to a Disk. It implements vfs.FS.
type Mount struct {
	disk  *Disk
	files *vfs.MemFS
	hooks Hooks

	// mutex is held during each operation on files, so that none follows Close. A hook of files may block with it.
	mutex              iolock.Mutex
	resumed            sync.Cond
	isFrozen, isClosed bool
	locks              []io.Closer
}

// Mount gives a new process access to the disk.
func (d *Disk) Mount(hooks Hooks) *Mount {
	m := &Mount{disk: d, files: d.Files(), hooks: hooks}
	m.resumed.L = &m.mutex
	return m
}

// SetFrozen blocks or resumes every operation.
func (m *Mount) SetFrozen(isFrozen bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isFrozen = isFrozen
	m.resumed.Broadcast()
}

// Close has the effect of the process's end: it releases the file locks, and leaves unsynced changes unsynced.
func (m *Mount) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return
	}
	m.isClosed = true
	for _, lock := range m.locks {
		_ = lock.Close() // The process may have closed it.
	}
	m.resumed.Broadcast()
	m.disk.completeRequests()
}

func (m *Mount) runOperation(operation func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.isFrozen && !m.isClosed {
		m.resumed.Wait()
	}
	if m.isClosed {
		return ErrUnmounted
	}
	return operation()
}

// runQuery is runOperation for an operation with a result.
func runQuery[Result any](m *Mount, query func() (Result, error)) (result Result, err error) {
	err = m.runOperation(func() error {
		result, err = query()
		return err
	})
	return result, err
}

func (m *Mount) announceChange() {
	if m.hooks.BeforeChange != nil && m.isOpen() {
		m.hooks.BeforeChange()
	}
}

func (m *Mount) isOpen() bool { return m.runOperation(func() error { return nil }) == nil }

func (m *Mount) runChange(change func() error) error {
	m.announceChange()
	return m.runOperation(change)
}

// waitForDisk keeps the requests of an ended process out of the queue, which its successor uses.
func (m *Mount) waitForDisk(sizeBytes int, isSync bool) {
	if m.isOpen() {
		m.disk.waitForRequest(sizeBytes, isSync)
	}
}

func (m *Mount) runSync(sync func() error) error {
	m.waitForDisk(0, true)
	return m.runChange(sync)
}

func (m *Mount) announceCreation(path string) {
	if m.hooks.AfterCreation != nil {
		m.hooks.AfterCreation(path)
	}
}

func (m *Mount) runCreation(path string, operation func() error) error {
	err := m.runChange(operation)
	if err == nil {
		m.announceCreation(path)
	}
	return err
}

// Open implements vfs.FS.
func (m *Mount) Open(path string, flags vfs.Flags) (vfs.File, error) {
	if flags&(vfs.Create|vfs.Truncate) != 0 {
		m.announceChange()
	}
	opened, err := runQuery(m, func() (vfs.File, error) { return m.files.Open(path, flags) })
	if err != nil {
		return nil, err
	}
	if flags&vfs.Create != 0 {
		m.announceCreation(path)
	}
	return &file{File: opened, mount: m, path: path}, nil
}

// Lock implements vfs.FS.
func (m *Mount) Lock(path string) (io.Closer, error) {
	return runQuery(m, func() (io.Closer, error) {
		lock, err := m.files.Lock(path)
		if err == nil {
			m.locks = append(m.locks, lock)
		}
		return lock, err
	})
}

// MkdirAll implements vfs.FS.
func (m *Mount) MkdirAll(directory string) error {
	return m.runChange(func() error { return m.files.MkdirAll(directory) })
}

// Rename implements vfs.FS.
func (m *Mount) Rename(oldPath, newPath string) error {
	return m.runCreation(newPath, func() error { return m.files.Rename(oldPath, newPath) })
}

// Link implements vfs.FS.
func (m *Mount) Link(oldPath, newPath string) error {
	return m.runCreation(newPath, func() error { return m.files.Link(oldPath, newPath) })
}

// Remove implements vfs.FS.
func (m *Mount) Remove(path string) error {
	return m.runChange(func() error { return m.files.Remove(path) })
}

// RemoveAll implements vfs.FS.
func (m *Mount) RemoveAll(path string) error {
	return m.runChange(func() error { return m.files.RemoveAll(path) })
}

// SyncDirectory implements vfs.FS.
func (m *Mount) SyncDirectory(directory string) error {
	return m.runSync(func() error { return m.files.SyncDirectory(directory) })
}

// SyncAll implements vfs.FS.
func (m *Mount) SyncAll(directory string) error {
	return m.runSync(func() error { return m.files.SyncAll(directory) })
}

// List implements vfs.FS.
func (m *Mount) List(directory string) ([]string, error) {
	return runQuery(m, func() ([]string, error) { return m.files.List(directory) })
}

// Stat implements vfs.FS.
func (m *Mount) Stat(path string) (vfs.FileInfo, error) {
	return runQuery(m, func() (vfs.FileInfo, error) { return m.files.Stat(path) })
}

// Usage implements vfs.FS.
func (m *Mount) Usage(directory string) (vfs.Usage, error) {
	usage, err := runQuery(m, func() (vfs.Usage, error) { return m.files.Usage(directory) })
	usage.FreeBytes = min(usage.FreeBytes, m.disk.computeFreeBytes())
	return usage, err
}
