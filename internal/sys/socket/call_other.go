//go:build !linux || race

package socket

// The race detector learns from these calls that a write happens before its read.

import "syscall"

func readOnce(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeOnce(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
