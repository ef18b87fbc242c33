package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// ErrNotReady means that the socket has no data to read, or no room to write.
var ErrNotReady = errors.New("socket is not ready")

// Read reads into buffer, which is not empty, in a callback of syscall.RawConn. It returns io.EOF at the stream's end.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	count, err := transfer("read", readOnce, descriptor, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write writes a prefix of data in a callback of syscall.RawConn.
func Write(descriptor uintptr, data []byte) (int, error) {
	return transfer("write", writeOnce, descriptor, data)
}

func transfer(name string, call func(uintptr, []byte) (int, error), descriptor uintptr, buffer []byte) (int, error) {
	for {
		switch count, err := call(descriptor, buffer); {
		case err == nil:
			return count, nil
		case errors.Is(err, syscall.EAGAIN):
			return 0, ErrNotReady
		case !errors.Is(err, syscall.EINTR):
			return 0, os.NewSyscallError(name, err)
		}
	}
}

// Wrap returns a connection that uses Read and Write, or socket itself if that is not a *net.TCPConn.
func Wrap(socket net.Conn) net.Conn {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	rawSocket, _ := tcpSocket.SyscallConn() // It fails only for a nil socket.
	return &connection{TCPConn: tcpSocket, rawSocket: rawSocket}
}

type connection struct {
	*net.TCPConn
	rawSocket syscall.RawConn
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	if waitErr := c.rawSocket.Read(func(descriptor uintptr) (isDone bool) {
		count, err = Read(descriptor, buffer)
		return !errors.Is(err, ErrNotReady)
	}); waitErr != nil {
		return 0, waitErr
	}
	return count, err
}

// Write implements net.Conn.
func (c *connection) Write(data []byte) (totalCount int, err error) {
	if waitErr := c.rawSocket.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; err == nil && totalCount < len(data); {
			var count int
			count, err = Write(descriptor, data[totalCount:])
			totalCount += count
		}
		return !errors.Is(err, ErrNotReady)
	}); waitErr != nil {
		return totalCount, waitErr
	}
	return totalCount, err
}
