package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

const openDirectFlag = unix.O_DIRECT

func (f osFile) Sync() error { return f.callSystem("fdatasync", unix.Fdatasync) }

func (f osFile) syncFileSystem() error { return f.callSystem("syncfs", unix.Syncfs) }

func (f osFile) Allocate(sizeBytes int64) error {
	err := f.callSystem("fallocate", func(fd int) error { return unix.Fallocate(fd, 0, 0, sizeBytes) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.extend(sizeBytes)
	}
	return err
}

func (f osFile) StartWriteback(offset, lengthBytes int64) {
	// Without a WAIT flag this call does not consume a write error, so the next Sync reports it.
	_ = f.callSystem("sync_file_range", func(fd int) error {
		return unix.SyncFileRange(fd, offset, lengthBytes, unix.SYNC_FILE_RANGE_WRITE)
	})
}
