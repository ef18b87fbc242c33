package blocking

import (
	"syscall"
	_ "unsafe" // For go:linkname.
)

// The runtime keeps the names and signatures of these two for other modules; see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// Call is syscall.Syscall6 with four arguments. As there, the stack must not grow between the entry and the exit.
//
//go:uintptrescapes
//go:nosplit
//go:norace
func Call(trap, argument1, argument2, argument3, argument4 uintptr) (result uintptr, errno syscall.Errno) {
	enterBlockingCall()
	result, _, errno = syscall.RawSyscall6(trap, argument1, argument2, argument3, argument4, 0, 0)
	exitCall()
	return result, errno
}
