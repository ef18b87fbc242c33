package vfs

import (
	"errors"
	"io"
	"syscall"
)

// SectorBytes is the smallest unit that a disk writes or loses.
const SectorBytes = 512

// IsUnreadable reports whether err, from a read, means that the disk has lost the data. A file system that finds a
// wrong checksum in its own metadata returns EBADMSG.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// ReadAroundDamage is file.ReadAt, except that the end of the file is no error and that an unreadable block reads as
// zeros. It finds those blocks by bisection, and passes the offset of each to onUnreadable.
func ReadAroundDamage(file File, buffer []byte, offset int64, onUnreadable func(blockOffset int64)) (int, error) {
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return count, nil
	} else if !IsUnreadable(err) {
		return count, err
	}
	start := AlignDown(offset)
	end := AlignUp(offset + int64(len(buffer)))
	if end-start <= BlockBytes {
		onUnreadable(start)
		clear(buffer)
		return len(buffer), nil
	}
	middle := AlignDown((start + end) / 2)
	count, err = ReadAroundDamage(file, buffer[:middle-offset], offset, onUnreadable)
	if err != nil || int64(count) < middle-offset {
		return count, err
	}
	restCount, err := ReadAroundDamage(file, buffer[count:], middle, onUnreadable)
	return count + restCount, err
}
