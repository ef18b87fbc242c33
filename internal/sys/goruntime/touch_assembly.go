//go:build linux && amd64

package goruntime

// touchPage faults in the huge page at address by atomically adding 0 to its first word.
//
// MADV_POPULATE_WRITE would hold the lock of the whole address space during the fault, and each mmap of the runtime's
// allocator would wait for it while every other allocation waits for the allocator. A fault in user mode locks only
// its own mapping, from Linux 6.4 on. The runtime counts the access as a system call, so a collection that stops the
// world does not wait for it either. See journal/append-latency.md.
func touchPage(address uintptr)
