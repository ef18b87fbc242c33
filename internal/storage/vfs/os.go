package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. It creates files and directories for their owner only.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Open(path string, flags Flags) (File, error) {
	osFlags := os.O_RDONLY
	if flags.isWritable() {
		osFlags = os.O_RDWR
	}
	if flags&Create != 0 {
		osFlags |= os.O_CREATE
	}
	if flags&Truncate != 0 {
		osFlags |= os.O_TRUNC
	}
	directFlag := 0
	if flags&Direct != 0 {
		directFlag = openDirectFlag
	}
	file, err := openRegularFile(path, osFlags|directFlag)
	if directFlag != 0 && errors.Is(err, unix.EINVAL) {
		file, err = openRegularFile(path, osFlags)
	}
	if err != nil {
		return nil, err
	}
	if flags&NoReadahead != 0 {
		osFile{file}.disableReadahead()
	}
	if flags&NoCopyOnWrite != 0 {
		osFile{file}.disableCopyOnWrite()
	}
	if flags&Direct != 0 {
		return newDirectFile(osFile{file}), nil
	}
	return osFile{file}, nil
}

// openRegularFile is os.OpenFile without the attempt to register the file with the poller, which costs five system calls.
func openRegularFile(path string, osFlags int) (*os.File, error) {
	for {
		fd, err := unix.Open(path, osFlags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if !errors.Is(err, unix.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

func (osFS) MkdirAll(directory string) error      { return os.MkdirAll(directory, 0o700) }
func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (osFS) Link(oldPath, newPath string) error   { return os.Link(oldPath, newPath) }
func (osFS) Remove(path string) error             { return os.Remove(path) }
func (osFS) RemoveAll(path string) error          { return os.RemoveAll(path) }

func (osFS) List(directory string) ([]string, error) {
	file, err := os.OpenFile(directory, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

func (osFS) Stat(path string) (FileInfo, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return FileInfo{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return FileInfo{
		Size:            stat.Size,
		IsDirectory:     stat.Mode&unix.S_IFMT == unix.S_IFDIR,
		Inode:           stat.Ino,
		BirthTimeNanos:  readBirthTime(path, &stat),
		ModifyTimeNanos: stat.Mtim.Nano(),
		ChangeTimeNanos: stat.Ctim.Nano(),
	}, nil
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) SyncAll(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(osFile{file}.syncFileSystem(), file.Close())
}

func (osFS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = osFile{file}.callSystem("flock", func(fd int) error { return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("%w: path=%s", ErrLocked, path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (osFS) Usage(directory string) (Usage, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(directory, &stat); err != nil {
		return Usage{}, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return Usage{FreeBytes: computeFreeBytes(&stat)}, nil
}

type osFile struct{ *os.File }

func (osFile) SetProcessorRelease(bool) {}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.explainRefusal(err)
}

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, f.explainRefusal(err)
}

// explainRefusal adds the cause to the EINVAL of direct I/O on a device with large sectors. Buffered I/O is no
// substitute there: a torn write could damage the synced blocks in the same sector.
func (f osFile) explainRefusal(err error) error {
	if !errors.Is(err, unix.EINVAL) {
		return err
	}
	if sectorBytes := f.readDirectAlignment(); sectorBytes > BlockBytes {
		return fmt.Errorf("%w: the device has sectors of %d bytes, and weir needs at most %d", err, sectorBytes, BlockBytes)
	}
	return err
}

func (f osFile) AppendBlocks(buffers [][]byte, offset int64) error {
	offset = AlignDown(offset)
	return f.explainRefusal(f.callSystem("pwritev", func(fd int) error {
		for len(buffers) > 0 {
			count, err := unix.Pwritev(fd, buffers, offset)
			if err != nil {
				return err
			}
			offset += int64(count)
			for len(buffers) > 0 && count >= len(buffers[0]) {
				count = count - len(buffers[0])
				buffers = buffers[1:]
			}
			if count > 0 {
				buffers = append([][]byte{buffers[0][count:]}, buffers[1:]...)
			}
		}
		return nil
	}))
}

// extend lengthens the file to sizeBytes without reserving space.
func (f osFile) extend(sizeBytes int64) error {
	currentBytes, err := f.Size()
	if err != nil || currentBytes >= sizeBytes {
		return err
	}
	return f.Truncate(sizeBytes)
}

// callSystem runs a system call on the descriptor, which a concurrent Close cannot release meanwhile, and
// repeats it after EINTR.
func (f osFile) callSystem(name string, call func(fd int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(fd uintptr) {
		for callErr = call(int(fd)); errors.Is(callErr, unix.EINTR); {
			callErr = call(int(fd))
		}
	})
	err = errors.Join(err, callErr)
	if err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}
