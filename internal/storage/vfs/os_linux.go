package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

const openDirectFlag = unix.O_DIRECT

func (f osFile) Sync() error { return f.callSystem("fdatasync", unix.Fdatasync) }

func (f osFile) CheckWriteback() error {
	return f.callSystem("sync_file_range", func(fd int) error {
		return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}

// syncFileSystem accepts the file systems on which a File.Sync flushes the one device that holds all files.
// On FUSE, for example, syncfs does not reach the server.
func (f osFile) syncFileSystem() error {
	var stat unix.Statfs_t
	if err := f.callSystem("fstatfs", func(fd int) error { return unix.Fstatfs(fd, &stat) }); err != nil {
		return err
	}
	switch stat.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return f.callSystem("syncfs", unix.Syncfs)
	}
	return errors.ErrUnsupported
}

func (f osFile) Allocate(sizeBytes int64) error {
	err := f.callSystem("fallocate", func(fd int) error { return unix.Fallocate(fd, 0, 0, sizeBytes) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.extend(sizeBytes)
	}
	return err
}

// requestHugePages also faults the pages in, which is slow on a virtual machine. A kernel that refuses any of the
// calls leaves small pages, which work too.
func requestHugePages(buffer []byte) {
	for _, advice := range []int{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE} {
		_ = unix.Madvise(buffer, advice)
	}
}

func (f osFile) Prefetch(offset, lengthBytes int64) {
	_ = f.callSystem("fadvise", func(fd int) error { return unix.Fadvise(fd, offset, lengthBytes, unix.FADV_WILLNEED) })
}

func (f osFile) disableReadahead() {
	_ = f.callSystem("fadvise", func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) })
}

// disableCopyOnWrite ignores a failure, after which overwrites merely need space. It leaves a file with contents
// alone, because the call would have no effect but a new change time.
func (f osFile) disableCopyOnWrite() {
	const noCopyOnWriteAttribute = 0x00800000 // FS_NOCOW_FL
	if sizeBytes, err := f.Size(); err != nil || sizeBytes > 0 {
		return
	}
	_ = f.callSystem("ioctl", func(fd int) error {
		var stat unix.Statfs_t
		if err := unix.Fstatfs(fd, &stat); err != nil || uint32(stat.Type) != unix.BTRFS_SUPER_MAGIC {
			return err
		}
		attributes, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
		if err != nil {
			return err
		}
		return unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(attributes|noCopyOnWriteAttribute))
	})
}

// computeFreeBytes uses Frsize, the unit of the block counts. Bsize is the preferred size of a transfer.
func computeFreeBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail * uint64(stat.Frsize)) }

// readBirthTime returns 0 if the kernel or the file system does not report the birth time.
func readBirthTime(path string, _ *unix.Stat_t) int64 {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}

// readDirectAlignment returns the unit of direct I/O in bytes, or 0 if the kernel does not report it.
func (f osFile) readDirectAlignment() int {
	var stat unix.Statx_t
	_ = f.callSystem("statx", func(fd int) error { return unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) })
	return int(stat.Dio_offset_align)
}
