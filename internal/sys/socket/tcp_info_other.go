//go:build !linux

package socket

import "syscall"

// ReadTCPInfo returns the zero TCPInfo and false.
func ReadTCPInfo(syscall.RawConn) (result TCPInfo, found bool) { return result, false }
