package framing

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// Version is that of the message format.
	Version = 1
	// HeaderBytes is the size of the header of a message, and of an HTTP/2 frame.
	HeaderBytes = 9

	// frameType is in the range that RFC 7540 reserved for experiments.
	frameType = 0xf7
	// These are offsets in a header. The length of an HTTP/2 frame precedes the type.
	typeOffset, versionOffset, lengthOffset = 3, 4, 5
	// prefaceBytes precede the first frame of an HTTP/2 client.
	prefaceBytes = 24
)

// Handler receives the payload of a message, which is valid during the call.
type Handler func(payload mem.BufferSlice)

// Connection is the net.Conn on which gRPC reads and writes its frames.
type Connection struct {
	// Conn is corked, or TLS over it.
	net.Conn
	corked *socket.CorkedConnection
	config *Credentials
	closed chan struct{}
	// closeOnce closes closed.
	closeOnce sync.Once
	handler   atomic.Pointer[Handler]
	// observer may be nil.
	observer Observer

	// The reader owns these fields. gRPC has yet to read unreadHeader and unreadBytes of the current frame.
	header       [HeaderBytes]byte
	unreadHeader []byte
	unreadBytes  int
	// dataStreamID is the stream of the current frame if that has data for observer, and otherwise 0.
	dataStreamID uint32

	// writeLock has an element from the first byte of a frame or message to its last.
	writeLock chan struct{}
	// isSenderWaiting makes gRPC release writeLock at the end of its current frame.
	isSenderWaiting atomic.Bool
	// written belongs to gRPC's writer.
	written frameScanner
}

// Credentials are transport credentials whose connections are of type *Connection. All fields are required.
type Credentials struct {
	credentials.TransportCredentials
	Pool mem.BufferPool
	// A message above MaxMessageBytes ends its connection.
	MaxMessageBytes int
	// OnConnect is called after the handshake on netConn, before connection is read.
	OnConnect func(netConn net.Conn, connection *Connection)
}

// ClientHandshake implements credentials.TransportCredentials.
func (c *Credentials) ClientHandshake(
	ctx context.Context, authority string, netConn net.Conn,
) (_ net.Conn, info credentials.AuthInfo, err error) {
	connection := c.newConnection(netConn)
	connection.Conn, info, err = c.TransportCredentials.ClientHandshake(ctx, authority, connection.corked)
	if err != nil {
		return nil, nil, err
	}
	connection.written = frameScanner{headerBytes: HeaderBytes, payloadBytes: prefaceBytes}
	connection.writeLock <- struct{}{}
	c.OnConnect(netConn, connection)
	return connection, info, nil
}

// ServerHandshake implements credentials.TransportCredentials.
func (c *Credentials) ServerHandshake(netConn net.Conn) (_ net.Conn, info credentials.AuthInfo, err error) {
	connection := c.newConnection(netConn)
	connection.Conn, info, err = c.TransportCredentials.ServerHandshake(connection.corked)
	if err != nil {
		return nil, nil, err
	}
	connection.unreadBytes = prefaceBytes
	c.OnConnect(netConn, connection)
	return connection, info, nil
}

// Clone returns c, which is never modified.
func (c *Credentials) Clone() credentials.TransportCredentials { return c }

func (c *Credentials) newConnection(netConn net.Conn) *Connection {
	return &Connection{
		corked: socket.NewCorkedConnection(netConn, c.Pool), config: c,
		closed: make(chan struct{}), writeLock: make(chan struct{}, 1),
	}
}

// AddHandler fails if the connection has a handler. Without one, it discards messages.
func (c *Connection) AddHandler(handler Handler) (isAdded bool) {
	return c.handler.CompareAndSwap(nil, &handler)
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
