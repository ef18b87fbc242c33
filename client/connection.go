package client

// This file builds the connection of a session.

import (
	"bufio"
	"context"
	"net"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/framing"
	"github.com/saltmarsh/weir/internal/sys/socket"
	"github.com/saltmarsh/weir/internal/tunnel"
)

// readBufferBytes is gRPC's default. The buffer lies below package framing, which reads one frame at a time.
const readBufferBytes = 32 << 10

func (s *session) newConnection() (*grpc.ClientConn, error) {
	config := &s.node.client.config
	transport := &framing.Credentials{
		TransportCredentials: config.buildCredentials(), Pool: weirv1.BufferPool,
		MaxMessageBytes: weirv1.MaxMessageBytes, OnConnect: s.addFramingHandler,
	}
	options := append(config.buildDialOptions(transport), grpc.WithContextDialer(s.dial), grpc.WithReadBufferSize(0),
		grpc.WithUnaryInterceptor(pauseAttemptTimer), grpc.WithPerRPCCredentials(&s.node.client.binding))
	return grpc.NewClient("passthrough:///"+s.node.address, options...)
}

// addFramingHandler accepts the node's offer of framing, which precedes its first response.
func (s *session) addFramingHandler(_ net.Conn, connection *framing.Connection) {
	var receiver responseReceiver
	connection.AddHandler(func(payload mem.BufferSlice) {
		if payload.Len() == 0 {
			s.framing.Store(connection)
			return
		}
		if err := (codec{}).Unmarshal(payload, &receiver.response); err != nil {
			s.end(err)
			return
		}
		s.handleResponse(&receiver)
	})
}

// dial returns a socket that closes when the session ends. ClientConn.Close alone would first wait for seconds to write
// a GOAWAY frame to a frozen node, with every call still blocked.
func (s *session) dial(ctx context.Context, address string) (net.Conn, error) {
	var netConn net.Conn
	var err error
	switch dial := s.node.client.config.dial; {
	case s.relay != nil:
		netConn, err = tunnel.Open(s.lifetime, s.relay.service, address)
	case dial != nil:
		netConn, err = dial(ctx, address)
	default:
		netConn, err = socket.OS.Dial(ctx, address)
	}
	if err != nil {
		return nil, err
	}
	s.recordDial()
	s.isDialed.Store(true)
	context.AfterFunc(s.lifetime, func() { _ = netConn.Close() })
	observed := &observedConnection{Conn: socket.Wrap(netConn), receivedBytes: &s.receivedBytes}
	observed.reader = bufio.NewReaderSize(observed.Conn, readBufferBytes)
	// The descriptor of any other connection from WithDialer may lie below a layer that must see every write.
	if _, isTCP := netConn.(*net.TCPConn); isTCP {
		observed.rawSocket = socket.FindRawSocket(netConn)
	}
	return observed, nil
}

// recordDial attributes further delay to the node, which may have a queue of handshakes, if the path was timely.
func (s *session) recordDial() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isNodeBusy = !s.isProbeLate()
}

// observedConnection counts receivedBytes. On a slow link, a heartbeat can wait for long behind the response of a read.
type observedConnection struct {
	net.Conn
	reader        *bufio.Reader
	rawSocket     syscall.RawConn
	receivedBytes *atomic.Int64
}

// Read implements net.Conn.
func (c *observedConnection) Read(buffer []byte) (int, error) {
	count, err := c.reader.Read(buffer)
	c.receivedBytes.Add(int64(count))
	return count, err
}

// SyscallConn implements syscall.Conn for socket.FindRawSocket. The result may be nil.
func (c *observedConnection) SyscallConn() (syscall.RawConn, error) { return c.rawSocket, nil }
