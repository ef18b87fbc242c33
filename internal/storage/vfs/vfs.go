package vfs

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"
)

// BlockBytes is the alignment of the offset, length and buffer address of I/O on a file opened with Direct.
const BlockBytes = 4096

var (
	// ErrNoSpace means that the disk is full. The operation may be retried once space is free.
	ErrNoSpace error = syscall.ENOSPC
	// ErrLocked means that another process holds the lock.
	ErrLocked = errors.New("file is locked by another process")
)

// Flags selects how FS.Open opens a file. Create and Truncate imply ReadWrite.
type Flags uint8

const (
	// ReadOnly opens an existing file for reading.
	ReadOnly Flags = 0
	// ReadWrite opens an existing file for reading and writing.
	ReadWrite Flags = 1 << iota
	// Create creates the file if it does not exist.
	Create
	// Truncate empties the file.
	Truncate
	// Direct bypasses the page cache where the file system supports that, and is ignored elsewhere. All
	// I/O must be aligned to BlockBytes; see NewAlignedBuffer.
	Direct
	// Recycled declares that writes replace only bytes that are no longer needed. FaultFS then undoes an
	// unsynced write with the data of the write before it, or else zeros, which saves a read before each write.
	Recycled
	// NoReadahead makes a buffered read fetch only the pages that it asks for. The kernel's readahead grows to
	// requests of several MiB, and an fsync waits behind each.
	NoReadahead
	// NoCopyOnWrite makes later writes to a file that is still empty replace its blocks in place, so that an overwrite
	// needs no space. Only Btrfs needs and supports it.
	NoCopyOnWrite
)

func (f Flags) isWritable() bool { return f&(ReadWrite|Create|Truncate) != 0 }

// FileInfo describes a file or directory.
type FileInfo struct {
	Size        int64
	IsDirectory bool
	// Inode differs in a copy of the file.
	Inode uint64
	// BirthTimeNanos is the Unix time at which the inode was created, or 0 if the file system does not record it.
	BirthTimeNanos int64
	// ModifyTimeNanos is the Unix time of the last write (mtime). A program can set it to any value.
	ModifyTimeNanos int64
	// ChangeTimeNanos is the Unix time of the last write, rename or change of attributes (ctime). No program can set
	// it.
	ChangeTimeNanos int64
}

// Usage describes the space of a file system.
type Usage struct {
	FreeBytes int64
}

// FS is a file system.
type FS interface {
	// Open opens the regular file at path.
	Open(path string, flags Flags) (File, error)
	// MkdirAll creates directory and its missing parents. CreateDirectory also makes them durable.
	MkdirAll(directory string) error
	// List returns the sorted names of the entries of directory.
	List(directory string) ([]string, error)
	// Stat describes the file or directory at path.
	Stat(path string) (FileInfo, error)
	// Rename moves a file or directory, atomically replacing a file at newPath.
	Rename(oldPath, newPath string) error
	// Link gives the file at oldPath the second name newPath, which must not exist.
	Link(oldPath, newPath string) error
	// Remove removes a file or an empty directory.
	Remove(path string) error
	// RemoveAll removes path and everything under it. A missing path is not an error.
	RemoveAll(path string) error
	// SyncDirectory makes the creations, renames and removals in directory durable.
	SyncDirectory(directory string) error
	// SyncAll makes every completed operation on the file system that holds directory durable (syncfs),
	// provided that a File.Sync follows: syncfs alone need not flush the device's cache after its last write.
	// It need not report a failed write: Linux does from 5.8 on, unless another process has seen the error first.
	// Use File.CheckWriteback for that. SyncAll returns errors.ErrUnsupported on a file system where the first
	// sentence is not known to hold.
	SyncAll(directory string) error
	// Lock creates the file at path if necessary and locks it until Close or process exit. It returns
	// ErrLocked without waiting if the lock is held.
	Lock(path string) (io.Closer, error)
	// Usage returns the space of the file system that holds directory.
	Usage(directory string) (Usage, error)
}

// File is an open regular file. It has no cursor: all I/O names its offset.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the length of the file in bytes.
	Size() (int64, error)
	// Truncate sets the length of the file.
	Truncate(sizeBytes int64) error
	// Allocate extends the file with zeros to at least sizeBytes and reserves the disk space.
	Allocate(sizeBytes int64) error
	// FindUnwrittenOffset returns the first offset from start on that Allocate has reserved and no durable write has
	// reached. Zeros that were written do not count. isFound is also false if the file system does not report that.
	FindUnwrittenOffset(start int64) (offset int64, isFound bool)
	// Sync makes the contents and length durable (fdatasync), including writes through other handles.
	Sync() error
	// CheckWriteback returns the error of an earlier write that only Sync would report otherwise. It writes the dirty
	// pages, but makes nothing durable.
	CheckWriteback() error
	// AppendBlocks writes the concatenation of buffers at offset rounded down to BlockBytes. It declares that the
	// file has the bytes before offset already, and that its bytes from offset on are no longer needed.
	AppendBlocks(buffers [][]byte, offset int64) error
	// Prefetch starts reading a range into the page cache without waiting. It guarantees nothing.
	Prefetch(offset, lengthBytes int64)
	// SetProcessorRelease makes WriteAt and Sync of a Direct file wait as package blocking describes. It affects only speed.
	SetProcessorRelease(isEnabled bool)
}

// ReadFile returns the contents of the file at path.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path, ReadOnly)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, sizeBytes)
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, err
	}
	return data, nil
}

// WriteFile creates or overwrites the file at path, and makes its contents durable, but not its directory entry.
func WriteFile(fileSystem FS, path string, data []byte) error {
	file, err := fileSystem.Open(path, Create|Truncate)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// WriteFileAtomic durably replaces the file at path with data. A crash leaves the old or the new contents,
// and possibly the file path+".tmp".
func WriteFileAtomic(fileSystem FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	err := WriteFile(fileSystem, temporaryPath, data)
	if err != nil {
		return err
	}
	err = fileSystem.Rename(temporaryPath, path)
	if err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(fileSystem FS, directory string) error {
	directory = filepath.Clean(directory)
	parent := filepath.Dir(directory)
	if _, err := fileSystem.Stat(parent); err != nil && parent != directory {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(parent)
}

// CreateRootDirectory is CreateDirectory for a path that a user has chosen. It also syncs the ancestors that exist, because
// an interrupted call or another program may have created them without a sync. It omits those that the process cannot
// read or sync, in which it has created nothing.
func CreateRootDirectory(fileSystem FS, directory string) error {
	if _, err := fileSystem.Stat(directory); err != nil {
		if err := CreateDirectory(fileSystem, directory); err != nil {
			return err
		}
	}
	for directory = filepath.Clean(directory); directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		err := fileSystem.SyncDirectory(filepath.Dir(directory))
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}
