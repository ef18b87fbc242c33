package socket

import (
	"net"
	"syscall"
	"time"
)

// TCPInfo holds the kernel's statistics of one connection. Only Linux provides them.
type TCPInfo struct {
	// SentCount counts data segments, and includes RetransmittedCount. That falls again when the receiver reports a
	// retransmission as a duplicate, because the segment was then only late.
	SentCount, RetransmittedCount uint32
	// RoundTrip is a moving average, which includes queueing. MinRoundTrip is the lowest of the last minutes.
	RoundTrip, MinRoundTrip time.Duration
	// AcknowledgedBytes is the total that the receiver has acknowledged. QueuedBytes are written and not acknowledged.
	AcknowledgedBytes, QueuedBytes int64
}

// ReadTCPInfo returns the zero TCPInfo and false if connection is closed or has no statistics. A connection that is
// not the kernel's can provide them through a method TCPInfo.
func ReadTCPInfo(connection net.Conn) (result TCPInfo, found bool) {
	switch source := connection.(type) {
	case *faultyConnection:
		result, found = ReadTCPInfo(source.Conn)
		if found {
			result.RoundTrip += time.Duration(source.network.delayNanos.Load())
		}
		return result, found
	case interface{ TCPInfo() TCPInfo }:
		return source.TCPInfo(), true
	case syscall.Conn:
		if rawSocket, err := source.SyscallConn(); err == nil {
			return readKernelTCPInfo(rawSocket)
		}
	}
	return result, false
}
