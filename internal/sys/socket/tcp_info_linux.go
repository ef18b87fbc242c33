package socket

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func readKernelTCPInfo(socket syscall.RawConn) (result TCPInfo, found bool) {
	// Control fails only for a closed socket.
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// Min_rtt has its highest value until the first sample.
			result = TCPInfo{
				SentCount: info.Data_segs_out, RetransmittedCount: info.Total_retrans - info.Dsack_dups,
				RoundTrip: time.Duration(info.Rtt) * time.Microsecond, MinRoundTrip: time.Duration(min(info.Min_rtt,
					info.Rtt)) * time.Microsecond,
				AcknowledgedBytes: int64(info.Bytes_acked),
				QueuedBytes:       int64(info.Notsent_bytes) + max(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked), 0),
			}
			found = true
		}
	})
	return result, found
}

// CountUnreadBytes returns what a socket has received and nobody has read, or 0 if that is unknown.
func CountUnreadBytes(descriptor uintptr) int {
	var count int32
	// The call cannot block. After a failure, count is still 0.
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCINQ, uintptr(unsafe.Pointer(&count)))
	return int(count)
}

func setKernelUserTimeout(rawSocket syscall.RawConn, timeout time.Duration) {
	// These calls fail only for a closed socket.
	_ = rawSocket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
