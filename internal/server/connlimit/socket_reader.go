package connlimit

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/socket"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	readBufferBytes = 64 << 10
	// CoalescingDelay spaces the reads and the responses of a stream while the node sheds its appends. System calls
	// and wake-ups are most of the cost of a refusal, and admitted appends then wait far longer for their commit.
	CoalescingDelay = 5 * time.Millisecond
)

// socketReader is a buffered reader that holds a buffer only while that has unread bytes, so an idle connection
// holds none. gRPC does the same only for a bare *net.TCPConn, without TLS.
type socketReader struct {
	connection *Connection
	// socket is nil if connection has no descriptor. The reader then holds a buffer while it waits.
	socket syscall.RawConn
	// onReadable is the method value of fillBuffer, which is allocated once.
	onReadable func(descriptor uintptr) bool
	buffer     *[]byte
	unread     []byte
	err        error
	// shouldCoalesce requests one wait of CoalescingDelay, after the next read that empties the socket.
	shouldCoalesce atomic.Bool
	isDrained      bool
	// readTime, unless nil, is the earliest time of the read that follows the next wait for data.
	readTime atomic.Pointer[time.Time]
	// needsGrant is true from the start, and from each wait for data, until the connection has waited for the CPU.
	needsGrant bool
	// backlogBytes is what remains of the bytes that the socket held after an earlier read.
	backlogBytes int
}

func newSocketReader(connection *Connection) *socketReader {
	reader := &socketReader{connection: connection, socket: socket.FindRawSocket(connection.Conn), needsGrant: true}
	reader.onReadable = reader.fillBuffer
	return reader
}

// read also returns the number of bytes that this call took from the socket.
func (r *socketReader) read(destination []byte) (count, receivedBytes int, err error) {
	if len(r.unread) == 0 {
		if r.isDrained && r.shouldCoalesce.Swap(false) {
			time.Sleep(CoalescingDelay)
		}
		if err := r.waitForData(); err != nil {
			return 0, 0, err
		}
		receivedBytes = len(r.unread)
		r.isDrained = receivedBytes < len(*r.buffer)
	}
	count = copy(destination, r.unread)
	r.unread = r.unread[count:]
	if len(r.unread) == 0 {
		r.releaseBuffer()
	}
	return count, receivedBytes, nil
}

// waitForData fills unread, unless it returns an error.
func (r *socketReader) waitForData() error {
	if r.socket != nil {
		return r.waitThenRead()
	}
	r.buffer = weirv1.BufferPool.Get(r.connection.computeReadBytes())
	count, err := r.connection.readThenWait(*r.buffer)
	if count > 0 {
		err = nil // The next read returns it again.
	}
	r.unread = (*r.buffer)[:count]
	if err != nil {
		r.releaseBuffer()
	}
	return err
}

// waitThenRead leaves the data in the socket while it waits for the CPU, so that the wait needs no buffer and the read
// takes what has arrived meanwhile.
func (r *socketReader) waitThenRead() error {
	hasBacklog := r.backlogBytes > 0
	r.connection.beginRead(hasBacklog)
	for {
		if err := r.socket.Read(r.onReadable); err != nil {
			return err
		}
		if !r.needsGrant {
			break
		}
		if readTime := r.readTime.Swap(nil); readTime != nil && time.Until(*readTime) > 0 {
			timer.Sleep(time.Until(*readTime))
		}
		r.connection.forgetWaits()
		if err := r.connection.waitForCPU(); err != nil {
			return err
		}
		r.needsGrant = false
	}
	if !hasBacklog {
		r.connection.beginBacklog()
	}
	r.connection.chargeRead(len(r.unread))
	socket.WaitForReceiveRate(r.connection.Conn, len(r.unread))
	return r.err
}

func (r *socketReader) releaseBuffer() {
	weirv1.BufferPool.Put(r.buffer)
	r.buffer = nil
	r.unread = nil
}

// fillBuffer returns false if the socket has no data yet. It reads nothing while needsGrant is set.
func (r *socketReader) fillBuffer(descriptor uintptr) (isDone bool) {
	if r.needsGrant {
		return true
	}
	r.buffer = weirv1.BufferPool.Get(r.connection.computeReadBytes())
	count, err := socket.Read(descriptor, *r.buffer)
	if err == nil {
		r.unread = (*r.buffer)[:count]
		switch {
		case r.backlogBytes > 0:
			r.backlogBytes -= count
		case count == len(*r.buffer):
			r.backlogBytes = socket.CountUnreadBytes(descriptor)
		}
		return true
	}
	r.releaseBuffer()
	if errors.Is(err, socket.ErrNotReady) {
		r.needsGrant = true
		return false
	}
	r.err = err
	return true
}
