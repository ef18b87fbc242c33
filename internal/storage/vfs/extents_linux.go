package vfs

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The declarations of linux/fs.h and linux/fiemap.h, which package unix lacks.
const (
	fiemapIoctl           = 0xc020660b
	fiemapExtentUnwritten = 0x800
)

type fiemapExtent struct {
	logical, _, length uint64
	_                  [2]uint64
	flags              uint32
	_                  [3]uint32
}

type fiemap struct {
	start, length                  uint64
	_, mappedCount, extentCount, _ uint32
	extents                        [64]fiemapExtent
}

// FindUnwrittenOffset does not use SEEK_HOLE, which also reports the holes that fsck leaves of damaged extents.
func (f osFile) FindUnwrittenOffset(start int64) (int64, bool) {
	for {
		request := fiemap{start: uint64(start), length: math.MaxUint64}
		request.extentCount = uint32(len(request.extents))
		err := f.callSystem("fiemap", func(fd int) error {
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fiemapIoctl, uintptr(unsafe.Pointer(&request)))
			if errno != 0 {
				return errno
			}
			return nil
		})
		if err != nil || request.mappedCount == 0 {
			return 0, false
		}
		for _, extent := range request.extents[:request.mappedCount] {
			if extent.flags&fiemapExtentUnwritten != 0 {
				return max(start, int64(extent.logical)), true
			}
			start = int64(extent.logical + extent.length)
		}
	}
}
