//go:build amd64 || arm64

package vfs

import (
	"io"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/saltmarsh/weir/internal/sys/blocking"
)

// directFile is a file with the flag Direct, whose writes wait for the device.
type directFile struct {
	osFile
	releasesProcessor atomic.Bool
}

func newDirectFile(file osFile) File { return &directFile{osFile: file} }

func (f *directFile) SetProcessorRelease(isEnabled bool) { f.releasesProcessor.Store(isEnabled) }

func (f *directFile) WriteAt(data []byte, offset int64) (count int, err error) {
	if !f.releasesProcessor.Load() {
		return f.osFile.WriteAt(data, offset)
	}
	err = f.callSystem("write", func(fd int) error {
		for count < len(data) {
			writtenBytes, errno := blocking.Call(unix.SYS_PWRITE64, uintptr(fd), uintptr(unsafe.Pointer(&data[count])),
				uintptr(len(data)-count), uintptr(offset)+uintptr(count))
			if errno != 0 {
				return errno
			} else if writtenBytes == 0 {
				return io.ErrShortWrite
			}
			count += int(writtenBytes)
		}
		return nil
	})
	return count, err
}

func (f *directFile) Sync() error {
	if !f.releasesProcessor.Load() {
		return f.osFile.Sync()
	}
	return f.callSystem("fdatasync", func(fd int) error {
		if _, errno := blocking.Call(unix.SYS_FDATASYNC, uintptr(fd), 0, 0, 0); errno != 0 {
			return errno
		}
		return nil
	})
}
