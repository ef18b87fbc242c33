package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/saltmarsh/weir/internal/sys/socket"
)

// connection is a socket with its optional TLS layer.
type connection struct {
	net.Conn
	socket net.Conn
	// reader is the source of Read. It belongs to the connection's reader.
	reader io.Reader
	// rawSocket is nil if socket has no descriptor, and records is nil without TLS.
	rawSocket syscall.RawConn
	records   *recordCollector
	// closed is closed together with the socket.
	closed    chan struct{}
	closeOnce sync.Once

	// The handshake sets peerBootEpoch, and isShared if both ends may write frames of the lane.
	peerBootEpoch uint64
	isShared      bool
}

// newConnection wraps netConn. Unless config is nil, addTLS, which is tls.Client or tls.Server, adds the TLS layer.
func newConnection(netConn net.Conn, addTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *connection {
	netConn = socket.Wrap(netConn)
	c := &connection{Conn: netConn, socket: netConn, closed: make(chan struct{})}
	c.rawSocket = socket.FindRawSocket(netConn)
	if config != nil {
		c.records = &recordCollector{Conn: netConn, reader: netConn}
		c.Conn = addTLS(c.records, config)
	}
	c.reader = c.Conn
	return c
}

// close closes the socket directly, because closing the TLS layer can block on a peer that does not read.
func (c *connection) close() {
	c.closeOnce.Do(func() { close(c.closed) })
	_ = c.socket.Close()
}

// encode returns the bytes that carry data on the socket. They are valid until the next call. It never blocks.
// After the first call, the caller must write to the socket and not to c.
func (c *connection) encode(data []byte) []byte {
	if c.records == nil {
		return data
	}
	c.records.reset()
	if _, err := c.Write(data); err != nil {
		c.close()
	}
	return c.records.getCollected()
}

// recordCollector lies between the TLS layer and the socket. From the first reset on it collects the written
// records, so that encryption cannot block and many records share one system call.
type recordCollector struct {
	net.Conn
	// mutex is needed because a read of the TLS layer may write an alert.
	mutex        sync.Mutex
	isCollecting bool
	collected    []byte
	// reader is the socket, or what replaces it for reads. It belongs to the connection's reader.
	reader io.Reader
}

func (r *recordCollector) Read(buffer []byte) (int, error) { return r.reader.Read(buffer) }

// Read returns plaintext.
func (c *connection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// setSocketReader replaces the socket for later reads.
func (c *connection) setSocketReader(reader io.Reader) {
	if c.records == nil {
		c.reader = reader
	} else {
		c.records.reader = reader
	}
}

// limitReads makes the TLS layer see the end of the socket after limitBytes, until the call of removeLimit.
func (c *connection) limitReads(limitBytes int64) (removeLimit func()) {
	if c.records == nil {
		return func() {}
	}
	c.setSocketReader(io.LimitReader(c.socket, limitBytes))
	return func() { c.setSocketReader(c.socket) }
}

func (r *recordCollector) Write(record []byte) (int, error) {
	r.mutex.Lock()
	if !r.isCollecting {
		r.mutex.Unlock()
		return r.Conn.Write(record)
	}
	defer r.mutex.Unlock()
	r.collected = append(r.collected, record...)
	return len(record), nil
}

func (r *recordCollector) reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isCollecting = true
	r.collected = r.collected[:0]
}

func (r *recordCollector) getCollected() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.collected
}
