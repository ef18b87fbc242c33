//go:build !race

package socket

import (
	"syscall"
	"unsafe"
)

// maxRawBytes bounds the time for which a call delays a garbage collection, to about 0.1 ms.
const maxRawBytes = 512 << 10

func readOnce(descriptor uintptr, buffer []byte) (int, error) {
	if len(buffer) > maxRawBytes {
		return syscall.Read(int(descriptor), buffer)
	}
	return callRaw(syscall.SYS_READ, descriptor, buffer)
}

func writeOnce(descriptor uintptr, data []byte) (int, error) {
	if len(data) > maxRawBytes {
		return syscall.Write(int(descriptor), data)
	}
	return callRaw(syscall.SYS_WRITE, descriptor, data)
}

func callRaw(trap, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
