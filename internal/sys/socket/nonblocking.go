package socket

import (
	"errors"
	"math"
	"net"
	"syscall"
)

// ErrDrained is the result of NonblockingReader.Read for an empty socket. It is temporary, so a TLS layer stays usable.
var ErrDrained net.Error = drainedError{}

type drainedError struct{}

func (drainedError) Error() string   { return "socket has no unread bytes" }
func (drainedError) Timeout() bool   { return true }
func (drainedError) Temporary() bool { return true }

// NonblockingReader is an io.Reader for use inside a callback of syscall.RawConn. It never waits for the socket.
type NonblockingReader struct {
	connection net.Conn
	descriptor uintptr
	// remainingBytes is the most that Read may still return.
	remainingBytes int
	isPolling      bool
}

// NewDrainingReader returns a reader that reports ErrDrained only if the socket is empty, so that its user may then wait
// for the network poller. It applies the rate of a FaultyNetwork.
func NewDrainingReader(connection net.Conn, descriptor uintptr) NonblockingReader {
	return NonblockingReader{connection: connection, descriptor: descriptor, remainingBytes: math.MaxInt}
}

// NewPollingReader returns a reader that never blocks. It reports ErrDrained after limitBytes, and after a short read,
// which saves a system call. It reads nothing while a FaultyNetwork limits the rate.
func NewPollingReader(connection net.Conn, descriptor uintptr, limitBytes int) NonblockingReader {
	if HasReceiveRate(connection) {
		limitBytes = 0
	}
	return NonblockingReader{connection: connection, descriptor: descriptor, remainingBytes: limitBytes, isPolling: true}
}

// Read implements io.Reader.
func (r *NonblockingReader) Read(buffer []byte) (int, error) {
	buffer = buffer[:min(len(buffer), r.remainingBytes)]
	if len(buffer) == 0 {
		return 0, ErrDrained
	}
	count, err := Read(r.descriptor, buffer)
	switch {
	case errors.Is(err, ErrNotReady):
		return 0, ErrDrained
	case !r.isPolling:
		WaitForReceiveRate(r.connection, count)
	case count < len(buffer):
		r.remainingBytes = 0
	default:
		r.remainingBytes -= count
	}
	return count, err
}

// ShutDownReads wakes the reader of a socket. Unlike Close, it does not wait for that reader.
func ShutDownReads(descriptor uintptr) {
	_ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) // It fails only if the connection has ended.
}
