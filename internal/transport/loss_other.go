//go:build !linux

package transport

import "syscall"

func readSegmentCounts(syscall.RawConn) (counts segmentCounts, found bool) { return counts, false }
