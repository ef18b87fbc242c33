//go:build linux && !amd64

package goruntime

import "golang.org/x/sys/unix"

// touchPage faults in the huge page at address without changing it. A kernel older than 5.14 refuses.
func touchPage(address uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE)
}
