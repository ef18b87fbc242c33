package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func readSegmentCounts(socket syscall.RawConn) (counts segmentCounts, found bool) {
	// Control fails only for a closed socket.
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, found = segmentCounts{sent: info.Data_segs_out, retransmitted: info.Total_retrans}, true
		}
	})
	return counts, found
}
