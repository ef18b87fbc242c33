package connlimit

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/socket"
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
	connection net.Conn
	// socket is nil if connection has no descriptor. The reader then holds a buffer while it waits.
	socket syscall.RawConn
	// computeReadBytes returns the size of the next read.
	computeReadBytes func() int
	// onReadable is the method value of fillBuffer, which is allocated once.
	onReadable func(descriptor uintptr) bool
	buffer     *[]byte
	unread     []byte
	err        error
	// shouldCoalesce requests one wait of CoalescingDelay, after the next read that empties the socket.
	shouldCoalesce atomic.Bool
	isDrained      bool
}

func newSocketReader(connection net.Conn, computeReadBytes func() int) *socketReader {
	reader := &socketReader{connection: connection, computeReadBytes: computeReadBytes}
	reader.socket = socket.FindRawSocket(connection)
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
		if err := r.socket.Read(r.onReadable); err != nil {
			return err
		}
		socket.WaitForReceiveRate(r.connection, len(r.unread))
		return r.err
	}
	r.buffer = weirv1.BufferPool.Get(r.computeReadBytes())
	count, err := io.ReadAtLeast(r.connection, *r.buffer, 1)
	r.unread = (*r.buffer)[:count]
	if err != nil {
		r.releaseBuffer()
	}
	return err
}

func (r *socketReader) releaseBuffer() {
	weirv1.BufferPool.Put(r.buffer)
	r.buffer = nil
	r.unread = nil
}

// fillBuffer returns false if the socket has no data yet.
func (r *socketReader) fillBuffer(descriptor uintptr) (isDone bool) {
	r.buffer = weirv1.BufferPool.Get(r.computeReadBytes())
	count, err := socket.Read(descriptor, *r.buffer)
	if err == nil {
		r.unread = (*r.buffer)[:count]
		return true
	}
	r.releaseBuffer()
	if errors.Is(err, socket.ErrNotReady) {
		return false
	}
	r.err = err
	return true
}
