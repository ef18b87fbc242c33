//go:build !linux

package socket

import (
	"syscall"
	"time"
)

func readKernelTCPInfo(syscall.RawConn) (result TCPInfo, found bool) { return result, false }

// CountUnreadBytes returns 0, which means unknown.
func CountUnreadBytes(uintptr) int { return 0 }

func setKernelUserTimeout(syscall.RawConn, time.Duration) {}
