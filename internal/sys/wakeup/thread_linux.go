package wakeup

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations FUTEX_WAIT_PRIVATE and FUTEX_WAKE_PRIVATE of futex(2).
const (
	futexWait = 128
	futexWake = 129
)

// blockThread returns at once unless word has expectedValue, and otherwise after wakeThread, timeout or a signal.
func blockThread(word *atomic.Uint32, expectedValue uint32, timeout time.Duration) {
	timespec := unix.NsecToTimespec(int64(timeout))
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(expectedValue),
		uintptr(unsafe.Pointer(&timespec)), 0, 0)
}

// wakeThread cannot block, so its call is a raw one.
func wakeThread(word *atomic.Uint32) {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1)
}
