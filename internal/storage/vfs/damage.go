package vfs

import (
	"errors"
	"syscall"
)

// SectorBytes is the smallest unit that a disk writes or loses.
const SectorBytes = 512

// IsUnreadable reports whether err, from a read, means that the disk has lost the data. A file system that finds a
// wrong checksum in its own metadata returns EBADMSG.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}
