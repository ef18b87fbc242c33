package store

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// fileCache bounds the handles that stay open between calls.
type fileCache struct {
	fs       vfs.FS
	maxCount int

	mutex sync.Mutex
	// open holds each *file that has a handle, least recently used last.
	open list.List
}

// sharedHandle is closed when the cache and all calls have released it.
type sharedHandle struct {
	vfs.File
	referenceCount atomic.Int32
	// inode is that of the path after Open.
	inode uint64
	// writeback is set when the cache displaces the handle.
	writeback *writebackResult
	isWritten atomic.Bool
}

// writebackResult keeps the write error that a sync or a displaced handle has reported. The kernel reports such an error
// only once, and forgets it when no handle keeps the inode in memory.
type writebackResult struct {
	// syncMutex is held during runCheck, so that no concurrent call succeeds before a failure is kept.
	syncMutex iolock.Mutex
	// mutex is held during a check, which hides the error from handles that are opened later.
	mutex iolock.Mutex
	err   error
}

func (r *writebackResult) check(handle vfs.File) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = cmp.Or(r.err, handle.CheckWriteback())
}

// keepFirstError returns the earlier error if there is one, and otherwise err.
func (r *writebackResult) keepFirstError(err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = cmp.Or(r.err, err)
	return r.err
}

// release ignores the error of Close, because only Sync says whether data is durable.
func (h *sharedHandle) release() {
	if h != nil && h.referenceCount.Add(-1) == 0 {
		if h.writeback != nil && h.isWritten.Load() {
			h.writeback.check(h.File)
		}
		_ = h.Close()
	}
}

// file is a path whose handle is opened on demand. Handles belong to the object and not to the path, so
// that a path that is removed and created again never gets the old handle.
type file struct {
	cache *fileCache
	path  string
	// flags is added to those of every Open.
	flags vfs.Flags
	// writeback is nil for a block file, which is rebuilt after a lost write.
	writeback *writebackResult

	// pathMutex orders opening against removal and close.
	pathMutex iolock.Mutex
	isClosed  atomic.Bool
	// isRemoved is not nil for the file of a retired segment, which nobody closes. It therefore keeps no handle.
	isRemoved atomic.Pointer[func() bool]

	// cache.mutex guards handle and element.
	handle  *sharedHandle
	element *list.Element
}

// isUnusable must not be called under Store.mutex.
func (f *file) isUnusable() bool {
	isRemoved := f.isRemoved.Load()
	return f.isClosed.Load() || (isRemoved != nil && (*isRemoved)())
}

// acquireCached returns the handle, which the caller must release, or nil if it is not open.
func (f *file) acquireCached() *sharedHandle {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	if f.handle != nil {
		f.handle.referenceCount.Add(1)
		f.cache.open.MoveToFront(f.element)
	}
	return f.handle
}

func (f *file) acquire(flags vfs.Flags) (*sharedHandle, error) {
	if handle := f.acquireCached(); handle != nil {
		return handle, nil
	}
	f.pathMutex.Lock()
	defer f.pathMutex.Unlock()
	if f.isUnusable() {
		return nil, ErrClosed
	}
	if handle := f.acquireCached(); handle != nil {
		return handle, nil
	}
	opened, err := f.cache.fs.Open(f.path, flags|f.flags)
	if vfs.IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	if f.isRemoved.Load() != nil {
		handle := &sharedHandle{File: opened, writeback: f.writeback}
		handle.referenceCount.Store(1)
		return handle, nil
	}
	handle := &sharedHandle{File: opened, inode: f.findInode()}
	handle.referenceCount.Store(2)
	var evicted *sharedHandle
	f.cache.mutex.Lock()
	f.handle, f.element = handle, f.cache.open.PushFront(f)
	if f.cache.open.Len() > f.cache.maxCount {
		displaced := f.cache.open.Back().Value.(*file)
		evicted = displaced.detachHandle()
		evicted.writeback = displaced.writeback
	}
	f.cache.mutex.Unlock()
	evicted.release()
	return handle, nil
}

// detachHandle requires cache.mutex, and returns the cache's reference or nil.
func (f *file) detachHandle() *sharedHandle {
	handle := f.handle
	if handle != nil {
		f.cache.open.Remove(f.element)
		f.handle = nil
		f.element = nil
	}
	return handle
}

// evict drops the cached handle.
func (f *file) evict() {
	f.cache.mutex.Lock()
	handle := f.detachHandle()
	f.cache.mutex.Unlock()
	handle.release()
}

// findInode returns 0 if the path does not exist or cannot be read.
func (f *file) findInode() uint64 {
	info, _ := f.cache.fs.Stat(f.path)
	return info.Inode
}

// evictIfReplaced drops a handle that would keep reading a file that was unlinked or replaced.
func (f *file) evictIfReplaced() {
	handle := f.acquireCached()
	defer handle.release()
	if handle != nil && handle.inode != f.findInode() {
		f.evict()
	}
}

// use calls operation with the handle, which it opens with flags if necessary.
func (f *file) use(flags vfs.Flags, operation func(vfs.File) error) error {
	handle, err := f.acquire(flags)
	if err != nil {
		return err
	}
	defer handle.release()
	return operation(handle.File)
}

// write calls operation with the handle, and creates the file if necessary.
func (f *file) write(operation func(vfs.File) error) error {
	handle, err := f.acquire(vfs.Create)
	if err != nil {
		return err
	}
	defer handle.release()
	handle.isWritten.Store(true)
	return operation(handle.File)
}

// close makes later calls fail with ErrClosed.
func (f *file) close() {
	f.pathMutex.Lock()
	defer f.pathMutex.Unlock()
	f.isClosed.Store(true)
	f.evict()
}

// unlink deletes the path. Unless f is closed, a later write creates it again.
func (f *file) unlink() error {
	f.pathMutex.Lock()
	defer f.pathMutex.Unlock()
	f.evict()
	return ignoreMissing(f.cache.fs.Remove(f.path))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// readAt returns the part of buffer that it filled. A missing file reads as empty. A block that the disk cannot
// read reads as zeros, which fail verification and are repaired like any other damage.
func (f *file) readAt(buffer []byte, offset uint64) ([]byte, error) {
	var count int
	err := f.use(vfs.ReadWrite, func(handle vfs.File) (err error) {
		count, err = vfs.ReadAroundDamage(handle, buffer, int64(offset), func(int64) {})
		return err
	})
	if f.isUnusable() {
		// Another segment may have reused the file during the read.
		err = ErrClosed
	}
	err = ignoreMissing(err)
	if err != nil {
		return nil, fmt.Errorf("read %s at %d: %w", f.path, offset, err)
	}
	return buffer[:count], nil
}

// prefetch starts to read a range into the page cache. A later read reports any error.
func (f *file) prefetch(offset, lengthBytes uint64) {
	_ = f.use(vfs.ReadWrite, func(handle vfs.File) error {
		handle.Prefetch(int64(offset), int64(lengthBytes))
		return nil
	})
}

// writeAt creates the file if necessary.
func (f *file) writeAt(data []byte, offset uint64) error {
	return f.write(func(handle vfs.File) error {
		_, err := handle.WriteAt(data, int64(offset))
		return err
	})
}

// overwriteBlocks is writeAt in whole blocks. The kernel would read the rest of a block first, which fails if it is
// unreadable.
func (f *file) overwriteBlocks(data []byte, offset uint64) error {
	start := vfs.AlignDown(offset)
	blocks := make([]byte, vfs.AlignUp(offset+uint64(len(data)))-start)
	if _, err := f.readAt(blocks, start); err != nil {
		return err
	}
	copy(blocks[offset-start:], data)
	return f.writeAt(blocks, start)
}

// getSize returns 0 for a missing file.
func (f *file) getSize() (uint64, error) {
	var size int64
	err := f.use(vfs.ReadWrite, func(handle vfs.File) (err error) {
		size, err = handle.Size()
		return err
	})
	return uint64(size), ignoreMissing(err)
}

// shrink truncates the file if it is longer than size.
func (f *file) shrink(size uint64) error {
	if current, err := f.getSize(); err != nil || current <= size {
		return err
	}
	return f.use(vfs.ReadWrite, func(handle vfs.File) error { return handle.Truncate(int64(size)) })
}

// runCheck returns the write error that check reports for the handle, or that an earlier call or a displaced handle has
// reported.
func (f *file) runCheck(check func(vfs.File) error) error {
	if f.writeback == nil {
		return f.use(vfs.ReadWrite, check)
	}
	f.writeback.syncMutex.Lock()
	defer f.writeback.syncMutex.Unlock()
	return f.use(vfs.ReadWrite, func(handle vfs.File) error { return f.writeback.keepFirstError(check(handle)) })
}

// sync does nothing for a missing file.
func (f *file) sync() error {
	if err := ignoreMissing(f.runCheck(vfs.File.Sync)); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	return nil
}
