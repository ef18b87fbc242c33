package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Operation names a call that MemFS reports to its hook.
type Operation string

// The operations that MemFS reports. OpWrite includes Allocate, OpSync includes SyncDirectory and SyncAll,
// OpRead includes CheckWriteback, and OpCreate includes MkdirAll.
const (
	OpCreate   Operation = "create"
	OpRead     Operation = "read"
	OpWrite    Operation = "write"
	OpTruncate Operation = "truncate"
	OpSync     Operation = "sync"
	OpRename   Operation = "rename"
	OpLink     Operation = "link"
	OpRemove   Operation = "remove"
)

// MemFS is an in-memory FS for tests. It tracks what is durable, and rejects unaligned Direct I/O.
type MemFS struct {
	mutex     sync.Mutex
	root      *memNode
	lastInode uint64
	hook      func(Operation, string) error
}

type memNode struct {
	inode    uint64
	isLocked bool
	times    memTimes

	// A directory has non-nil children.
	children, durableChildren map[string]*memNode

	data, durableData memContent
	// data and durableData are equal outside [dirtyStart, dirtyEnd), up to the shorter length.
	dirtyStart, dirtyEnd int
	unsyncedWrites       []byteRange
	// unreadableBlocks has the offsets of the blocks that fail with EIO.
	unreadableBlocks map[int64]bool
}

// NewMemFS returns an empty file system. Relative paths start at its root.
func NewMemFS() *MemFS {
	m := &MemFS{}
	m.root = m.newNode(true)
	return m
}

// SetHook installs a function that runs before each Operation, on the caller's goroutine and with no lock
// held. It may block, call CrashClone, or return an error, which fails the operation. Nil removes it.
func (m *MemFS) SetHook(hook func(operation Operation, path string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// CrashClone returns the file system as a power loss would leave it now, and does not change m. With a nil
// random it holds only durable state. Otherwise each unsynced sector, length and directory may also survive.
func (m *MemFS) CrashClone(random *rand.Rand) *MemFS {
	return m.cloneAfterCrash(random, func(*memNode, *memContent) {})
}

// cloneAfterCrash lets garble change the data that survives of each file.
func (m *MemFS) cloneAfterCrash(random *rand.Rand, garble func(original *memNode, data *memContent)) *MemFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	survives := func() bool { return false }
	if random != nil {
		probability := []float64{0.1, 0.5, 0.9, 1}[random.IntN(4)]
		survives = func() bool { return random.Float64() < probability }
	}
	return &MemFS{root: m.root.cloneAfterCrash(survives, garble), lastInode: m.lastInode}
}

func (n *memNode) cloneAfterCrash(survives func() bool, garble func(*memNode, *memContent)) *memNode {
	clone := &memNode{inode: n.inode, times: n.times}
	if n.children != nil {
		children := n.durableChildren
		if survives() {
			children = n.children
		}
		clone.children = map[string]*memNode{}
		for _, name := range slices.Sorted(maps.Keys(children)) {
			clone.children[name] = children[name].cloneAfterCrash(survives, garble)
		}
		clone.durableChildren = maps.Clone(clone.children)
		return clone
	}
	clone.data = n.durableData.clone()
	if survives() {
		clone.data.resize(n.data.sizeBytes)
	}
	end := min(n.dirtyEnd, n.data.sizeBytes, clone.data.sizeBytes)
	for start := n.dirtyStart &^ (SectorBytes - 1); start < end; start += SectorBytes {
		if survives() {
			written := make([]byte, min(SectorBytes, end-start))
			n.data.readAt(written, start)
			clone.data.writeAt(written, start)
		}
	}
	garble(n, &clone.data)
	clone.unreadableBlocks = maps.Clone(n.unreadableBlocks)
	clone.durableData = clone.data.clone()
	return clone
}

func (n *memNode) markDirty(start, end int) {
	n.times.recordWrite()
	if n.dirtyStart < n.dirtyEnd {
		start = min(start, n.dirtyStart)
		end = max(end, n.dirtyEnd)
	}
	n.dirtyStart = start
	n.dirtyEnd = end
}

func (n *memNode) resize(sizeBytes int) {
	n.markDirty(min(sizeBytes, n.data.sizeBytes), max(sizeBytes, n.data.sizeBytes))
	n.data.resize(sizeBytes)
	maps.DeleteFunc(n.unreadableBlocks, func(block int64, _ bool) bool { return block >= int64(sizeBytes) })
}

func (n *memNode) sync(isRecursive bool) {
	n.durableData.resize(n.data.sizeBytes)
	if end := min(n.dirtyEnd, n.data.sizeBytes); n.dirtyStart < end {
		first := n.dirtyStart / SectorBytes
		copy(n.durableData.sectors[first:], n.data.sectors[first:countSectors(end)])
	}
	n.dirtyStart = 0
	n.dirtyEnd = 0
	n.unsyncedWrites = n.unsyncedWrites[:0]
	n.durableChildren = maps.Clone(n.children)
	if isRecursive {
		for _, child := range n.children {
			child.sync(true)
		}
	}
}

func (m *MemFS) newNode(isDirectory bool) *memNode {
	m.lastInode++
	node := &memNode{inode: m.lastInode, times: newMemTimes()}
	if isDirectory {
		node.children = map[string]*memNode{}
	}
	return node
}

// run calls the hook, unless operation is empty, and then action with the mutex held.
func (m *MemFS) run(operation Operation, path string, action func() error) (err error) {
	m.mutex.Lock()
	if hook := m.hook; hook != nil && operation != "" {
		m.mutex.Unlock()
		err = hook(operation, path)
		m.mutex.Lock()
	}
	defer m.mutex.Unlock()
	if err == nil {
		err = action()
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return err
}

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(r rune) bool { return r == '/' })
}

// findNode returns nil if path does not exist.
func (m *MemFS) findNode(path string) *memNode {
	node := m.root
	for _, name := range splitPath(path) {
		node = node.children[name]
		if node == nil {
			return nil
		}
	}
	return node
}

// findSiblings returns the entries of the parent directory of path, or nil if it does not exist.
func (m *MemFS) findSiblings(path string) map[string]*memNode {
	if parent := m.findNode(filepath.Dir(filepath.Clean(path))); parent != nil {
		return parent.children
	}
	return nil
}

// runOnNode is run for an action on an existing path.
func (m *MemFS) runOnNode(operation Operation, path string, action func(*memNode) error) error {
	return m.run(operation, path, func() error {
		if node := m.findNode(path); node != nil {
			return action(node)
		}
		return fs.ErrNotExist
	})
}

// Open implements FS.
func (m *MemFS) Open(path string, flags Flags) (File, error) {
	var operation Operation
	if flags&(Create|Truncate) != 0 {
		operation = OpCreate
	}
	file := &memFile{fileSystem: m, path: path, flags: flags}
	err := m.run(operation, path, func() error {
		file.node = m.findNode(path)
		if file.node == nil {
			siblings := m.findSiblings(path)
			if siblings == nil || flags&Create == 0 {
				return fs.ErrNotExist
			}
			file.node = m.newNode(false)
			siblings[filepath.Base(path)] = file.node
		}
		if file.node.children != nil {
			return syscall.EISDIR
		}
		if flags&Truncate != 0 {
			file.node.resize(0)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// MkdirAll implements FS.
func (m *MemFS) MkdirAll(directory string) error {
	return m.run(OpCreate, directory, func() error {
		node := m.root
		for _, name := range splitPath(directory) {
			if node.children[name] == nil {
				node.children[name] = m.newNode(true)
			}
			node = node.children[name]
			if node.children == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements FS.
func (m *MemFS) List(directory string) (names []string, err error) {
	err = m.runOnNode("", directory, func(node *memNode) error {
		if node.children == nil {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(node.children))
		return nil
	})
	return names, err
}

// Stat implements FS.
func (m *MemFS) Stat(path string) (info FileInfo, err error) {
	err = m.runOnNode("", path, func(node *memNode) error {
		info = FileInfo{
			Size: int64(node.data.sizeBytes), IsDirectory: node.children != nil, Inode: node.inode,
			BirthTimeNanos: node.times.birthNanos, ModifyTimeNanos: node.times.modifyNanos,
			ChangeTimeNanos: node.times.changeNanos,
		}
		return nil
	})
	return info, err
}

// Rename implements FS.
func (m *MemFS) Rename(oldPath, newPath string) error {
	return m.runOnNode(OpRename, oldPath, func(node *memNode) error {
		siblings := m.findSiblings(newPath)
		if siblings == nil {
			return fs.ErrNotExist
		}
		if target := m.findNode(newPath); target != nil && target.children != nil {
			return fs.ErrExist
		}
		delete(m.findSiblings(oldPath), filepath.Base(oldPath))
		siblings[filepath.Base(newPath)] = node
		node.times.recordChange()
		return nil
	})
}

// Link implements FS. A clone has a separate file for each name.
func (m *MemFS) Link(oldPath, newPath string) error {
	return m.runOnNode(OpLink, oldPath, func(node *memNode) error {
		siblings := m.findSiblings(newPath)
		if siblings == nil {
			return fs.ErrNotExist
		}
		if m.findNode(newPath) != nil {
			return fs.ErrExist
		}
		siblings[filepath.Base(newPath)] = node
		node.times.recordChange()
		return nil
	})
}

// Remove implements FS.
func (m *MemFS) Remove(path string) error {
	return m.runOnNode(OpRemove, path, func(node *memNode) error {
		if len(node.children) > 0 {
			return syscall.ENOTEMPTY
		}
		delete(m.findSiblings(path), filepath.Base(path))
		return nil
	})
}

// RemoveAll implements FS.
func (m *MemFS) RemoveAll(path string) error {
	return m.run(OpRemove, path, func() error {
		delete(m.findSiblings(path), filepath.Base(path))
		return nil
	})
}

// SyncDirectory implements FS.
func (m *MemFS) SyncDirectory(directory string) error {
	return m.runOnNode(OpSync, directory, func(node *memNode) error {
		node.sync(false)
		return nil
	})
}

// SyncAll implements FS.
func (m *MemFS) SyncAll(directory string) error {
	return m.runOnNode(OpSync, directory, func(*memNode) error {
		m.root.sync(true)
		return nil
	})
}

// Lock implements FS.
func (m *MemFS) Lock(path string) (io.Closer, error) {
	opened, err := m.Open(path, Create)
	if err != nil {
		return nil, err
	}
	file := opened.(*memFile)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file.node.isLocked {
		return nil, fmt.Errorf("%w: path=%s", ErrLocked, path)
	}
	file.node.isLocked = true
	file.holdsLock = true
	return file, nil
}

// Usage implements FS. It reports an empty disk of 1 TiB; wrap m in a FaultFS for a full one.
func (m *MemFS) Usage(string) (Usage, error) {
	return Usage{FreeBytes: 1 << 40}, nil
}
