package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readSegmentCounts(socket syscall.RawConn) (counts segmentCounts, found bool) {
	// Control fails only for a closed socket.
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, found = segmentCounts{sent: info.Data_segs_out, retransmitted: info.Total_retrans, roundTrip: time.Duration(info.Rtt) * time.Microsecond, minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond}, true
		}
	})
	return counts, found
}
