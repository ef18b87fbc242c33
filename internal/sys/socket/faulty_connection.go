package socket

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// sendBufferBytes bounds a connection's delayed writes. It is the default limit of a TCP send buffer on Linux.
	sendBufferBytes = 4 << 20
	// lingerTimeout is how long after its delay a closed connection still tries to send.
	lingerTimeout = 5 * time.Second
)

// faultyConnection passes calls through while its network has no fault. Otherwise writes go through a queue.
type faultyConnection struct {
	net.Conn
	network *FaultyNetwork
	// lifetime ends at Close, or with the error of a queued write.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// sendBuffer has a unit acquired for each byte in queue.
	sendBuffer *semaphore.Weighted

	mutex sync.Mutex
	// queue holds the writes that are not completely sent. sendQueue runs while it is not empty.
	queue []delayedWrite
}

type delayedWrite struct {
	data    []byte
	dueTime time.Time
}

func newFaultyConnection(network *FaultyNetwork, connection net.Conn) *faultyConnection {
	c := &faultyConnection{Conn: Wrap(connection), network: network, sendBuffer: semaphore.NewWeighted(sendBufferBytes)}
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	return c
}

// WaitForReceiveRate applies the rate of a FaultyNetwork to sizeBytes that were read from connection's descriptor.
func WaitForReceiveRate(connection net.Conn, sizeBytes int) {
	faulty, isFaulty := connection.(*faultyConnection)
	for isFaulty && sizeBytes > 0 {
		sizeBytes -= faulty.network.receiveRate.waitForQuantum(faulty.lifetime, sizeBytes)
	}
}

// HasReceiveRate reports whether WaitForReceiveRate may block.
func HasReceiveRate(connection net.Conn) bool {
	faulty, isFaulty := connection.(*faultyConnection)
	return isFaulty && faulty.network.receiveRate.limiter.Load() != nil
}

// Read implements net.Conn.
func (c *faultyConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	WaitForReceiveRate(c, count)
	return count, err
}

func (c *faultyConnection) needsQueue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue) > 0 || c.network.delayNanos.Load() > 0 || c.network.sendRate.limiter.Load() != nil
}

// Write implements net.Conn.
func (c *faultyConnection) Write(data []byte) (count int, err error) {
	if !c.needsQueue() {
		return c.Conn.Write(data)
	}
	for chunk := range slices.Chunk(data, sendBufferBytes) {
		if err := c.sendBuffer.Acquire(c.lifetime, int64(len(chunk))); err != nil {
			return count, context.Cause(c.lifetime)
		}
		dueTime := time.Now().Add(time.Duration(c.network.delayNanos.Load()))
		c.mutex.Lock()
		c.queue = append(c.queue, delayedWrite{data: bytes.Clone(chunk), dueTime: dueTime})
		if len(c.queue) == 1 {
			go c.sendQueue(c.queue[0])
		}
		c.mutex.Unlock()
		count += len(chunk)
	}
	return count, nil
}

func (c *faultyConnection) sendQueue(first delayedWrite) {
	for write := first; write.data != nil; write = c.advanceQueue() {
		time.Sleep(time.Until(write.dueTime))
		for unsent := write.data; len(unsent) > 0; {
			count := c.network.sendRate.waitForQuantum(context.Background(), len(unsent))
			if _, err := c.Conn.Write(unsent[:count]); err != nil {
				c.endLifetime(err)
				_ = c.Conn.Close() // The stream has a gap, so it must not continue.
				return
			}
			unsent = unsent[count:]
		}
	}
}

// advanceQueue removes the first write, and returns the next one or the zero value.
func (c *faultyConnection) advanceQueue() delayedWrite {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendBuffer.Release(int64(len(c.queue[0].data)))
	c.queue[0] = delayedWrite{}
	c.queue = c.queue[1:]
	if len(c.queue) > 0 {
		return c.queue[0]
	}
	if c.lifetime.Err() != nil {
		_ = c.Conn.Close() // Close has already returned.
	}
	return delayedWrite{}
}

// Close ends reads and writes at once. Like a kernel, it still sends what is queued.
func (c *faultyConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endLifetime(net.ErrClosed)
	if len(c.queue) == 0 {
		return c.Conn.Close()
	}
	lastDueTime := c.queue[len(c.queue)-1].dueTime
	return errors.Join(c.SetReadDeadline(time.Now()), c.SetWriteDeadline(lastDueTime.Add(lingerTimeout)))
}

// SetUserTimeout sets TCP_USER_TIMEOUT on a connection of a FaultyNetwork. gRPC does so only for a bare *net.TCPConn.
func SetUserTimeout(netConn net.Conn, timeout time.Duration) {
	if faulty, isFaulty := netConn.(*faultyConnection); isFaulty {
		if wrapped, hasDescriptor := faulty.Conn.(*connection); hasDescriptor {
			setKernelUserTimeout(wrapped.rawSocket, timeout)
		}
	}
}

// SyscallConn implements syscall.Conn, so that a node without a current fault runs the same code as in production.
// Whoever reads from the descriptor must call WaitForReceiveRate.
func (c *faultyConnection) SyscallConn() (syscall.RawConn, error) {
	wrapped, hasDescriptor := c.Conn.(*connection)
	if !hasDescriptor {
		return nil, errors.ErrUnsupported
	}
	return faultyRawSocket{RawConn: wrapped.rawSocket, connection: c}, nil
}

type faultyRawSocket struct {
	syscall.RawConn
	connection *faultyConnection
}

// Write returns ErrNotReady, without a call of write, while data must go through the queue.
func (s faultyRawSocket) Write(write func(descriptor uintptr) bool) error {
	if s.connection.needsQueue() {
		return ErrNotReady
	}
	return s.RawConn.Write(write)
}
