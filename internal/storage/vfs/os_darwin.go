package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// macOS is supported for development: it has no O_DIRECT, fallocate or syncfs.
const openDirectFlag = 0

func (osFile) CheckWriteback() error { return nil }

func (osFile) syncFileSystem() error { return errors.ErrUnsupported }

func (f osFile) Allocate(sizeBytes int64) error { return f.extend(sizeBytes) }

func requestHugePages([]byte) {}

func (osFile) Prefetch(_, _ int64) {}

func (osFile) disableReadahead() {}

func (osFile) disableCopyOnWrite() {}

func computeFreeBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail) * int64(stat.Bsize) }

func readBirthTime(_ string, stat *unix.Stat_t) int64 { return stat.Btim.Nano() }

func (f osFile) FindUnwrittenOffset(int64) (int64, bool) { return 0, false }

func (osFile) readDirectAlignment() int { return 0 }
