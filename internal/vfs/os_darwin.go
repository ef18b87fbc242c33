package vfs

import "golang.org/x/sys/unix"

// macOS is supported for development: it has no O_DIRECT, fallocate or syncfs.
const openDirectFlag = 0

func (f osFile) syncFileSystem() error {
	if err := unix.Sync(); err != nil {
		return err
	}
	return f.Sync()
}

func (f osFile) Allocate(sizeBytes int64) error { return f.extend(sizeBytes) }

func (osFile) StartWriteback(_, _ int64) {}
