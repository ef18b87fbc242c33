//go:build !linux

package socket

import (
	"syscall"
	"time"
)

func readKernelTCPInfo(syscall.RawConn) (result TCPInfo, found bool) { return result, false }

func setKernelUserTimeout(syscall.RawConn, time.Duration) {}
