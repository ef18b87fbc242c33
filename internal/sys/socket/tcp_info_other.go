//go:build !linux

package socket

import "syscall"

func readKernelTCPInfo(syscall.RawConn) (result TCPInfo, found bool) { return result, false }
