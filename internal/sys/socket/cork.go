package socket

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/mem"
)

// CorkedConnection is a connection whose writes can be collected, as with TCP_CORK. Below TLS, it keeps encryption from
// blocking, and lets many records share one system call.
type CorkedConnection struct {
	net.Conn
	// rawSocket is nil if the connection has no descriptor.
	rawSocket syscall.RawConn
	pool      mem.BufferPool

	// mutex is needed because a read of the TLS layer may write an alert.
	mutex    sync.Mutex
	isCorked bool
	// unsent holds the collected bytes, usually in buffer.
	unsent []byte
	buffer *[]byte
	// writerCount counts the writes that are passing through. It rises only under mutex.
	writerCount atomic.Int32
}

// NewCorkedConnection returns a connection that passes writes through until Cork.
func NewCorkedConnection(connection net.Conn, pool mem.BufferPool) *CorkedConnection {
	return &CorkedConnection{Conn: connection, rawSocket: FindRawSocket(connection), pool: pool}
}

// FindRawSocket returns nil if connection has no descriptor.
func FindRawSocket(connection net.Conn) (rawSocket syscall.RawConn) {
	if source, hasDescriptor := connection.(syscall.Conn); hasDescriptor {
		rawSocket, _ = source.SyscallConn() // After a failure, it is nil.
	}
	return rawSocket
}

// Cork collects the following writes until Uncork or a successful TryUncork. It reserves memory for sizeBytes.
func (c *CorkedConnection) Cork(sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCorked = true
	c.buffer = c.pool.Get(sizeBytes)
	c.unsent = append((*c.buffer)[:0], c.unsent...)
}

// TryCork begins the collection, unless a write is in progress, which may hold a lock of the layer above while it
// blocks. After a success, the caller must call Cork.
func (c *CorkedConnection) TryCork() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCorked = c.writerCount.Load() == 0
	return c.isCorked
}

// Write implements net.Conn.
func (c *CorkedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.isCorked {
		defer c.mutex.Unlock()
		c.unsent = append(c.unsent, data...)
		return len(data), nil
	}
	c.writerCount.Add(1)
	defer c.writerCount.Add(-1)
	c.mutex.Unlock()
	return c.Conn.Write(data)
}

// TryUncork writes what the socket takes without blocking. If that is not everything, the caller must call Uncork.
func (c *CorkedConnection) TryUncork() (isDone bool) {
	unsent := c.advance(0)
	return unsent == nil || c.advance(WriteWithoutBlocking(c.rawSocket, unsent)) == nil
}

// Uncork writes the collected bytes.
func (c *CorkedConnection) Uncork() (err error) {
	for unsent := c.advance(0); unsent != nil; unsent = c.advance(len(unsent)) {
		if err == nil {
			_, err = c.Conn.Write(unsent)
		}
	}
	return err
}

// advance removes sentBytes from the collected bytes, and returns the rest. Without any, it ends the collection.
func (c *CorkedConnection) advance(sentBytes int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsent = c.unsent[sentBytes:]
	if len(c.unsent) > 0 {
		return c.unsent
	}
	c.pool.Put(c.buffer)
	c.buffer = nil
	c.unsent = nil
	c.isCorked = false
	return nil
}

// WriteWithoutBlocking returns how many bytes of data rawSocket, which may be nil, took. A blocking write of the rest
// reports any error.
func WriteWithoutBlocking(rawSocket syscall.RawConn, data []byte) (count int) {
	if rawSocket != nil {
		_ = rawSocket.Write(func(descriptor uintptr) bool {
			count, _ = Write(descriptor, data)
			return true
		})
	}
	return count
}
