//go:build !linux

package tcpinfo

import "syscall"

// Read returns the zero Info and false.
func Read(syscall.RawConn) (result Info, found bool) { return result, false }
