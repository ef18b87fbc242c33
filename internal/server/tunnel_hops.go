package server

// This file continues a tunnel to a member that accepts no new connection. The nodes pass it on over connections that
// are still open, and that member serves it like an accepted connection.

import (
	"bytes"
	"context"
	"io"
	"net"
	"strconv"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/tunnel"
)

// tunnelHopsHeader is the number of nodes that have passed a tunnel on.
const tunnelHopsHeader = "weir-tunnel-hops"

// countTunnelHops returns 0 for a tunnel that comes from a client.
func countTunnelHops(ctx context.Context) (hopCount uint64) {
	for _, value := range metadata.ValueFromIncomingContext(ctx, tunnelHopsHeader) {
		hopCount, _ = strconv.ParseUint(value, 10, 8) // A malformed value counts as 0, and a large one as 255.
	}
	return hopCount
}

// forwardTunnel returns a tunnel to address through the node hop, with the caller's token. It ends with ctx.
func (s *logService) forwardTunnel(ctx context.Context, hop ids.NodeID, address string) (io.ReadWriter, error) {
	connection, err := s.cluster.Connection(hop)
	if err != nil {
		return nil, err
	}
	ctx = metadata.AppendToOutgoingContext(security.ForwardToken(ctx),
		tunnelHopsHeader, strconv.FormatUint(countTunnelHops(ctx)+1, 10))
	stream, err := weirv1.NewLogServiceClient(connection).Tunnel(ctx, tunnel.WithoutRetry())
	if err != nil {
		return nil, err
	}
	return &forwardedTunnel{stream: stream}, stream.Send(&weirv1.TunnelRequest{Address: address})
}

// forwardedTunnel presents a Tunnel call as a stream of bytes.
type forwardedTunnel struct {
	stream weirv1.LogService_TunnelClient
	unread []byte
}

// Read implements io.Reader.
func (t *forwardedTunnel) Read(buffer []byte) (int, error) {
	if len(t.unread) == 0 {
		response, err := t.stream.Recv()
		if err != nil {
			return 0, err
		}
		t.unread = response.Data
	}
	count := copy(buffer, t.unread)
	t.unread = t.unread[count:]
	return count, nil
}

// Write implements io.Writer for the data of one TunnelRequest.
func (t *forwardedTunnel) Write(data []byte) (int, error) {
	if err := t.stream.Send(&weirv1.TunnelRequest{Data: bytes.Clone(data)}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// tunnelListener is the net.Listener of the tunnels that end at this node.
type tunnelListener struct {
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func newTunnelListener() *tunnelListener {
	lifetime, cancel := context.WithCancel(context.Background())
	return &tunnelListener{connections: make(chan net.Conn), lifetime: lifetime, cancel: cancel}
}

// openConnection returns the other end of a connection from Accept. It is closed when ctx ends.
func (l *tunnelListener) openConnection(ctx context.Context) (net.Conn, error) {
	tunnelEnd, serverEnd := net.Pipe()
	context.AfterFunc(ctx, func() { _ = tunnelEnd.Close() })
	select {
	case l.connections <- serverEnd:
		return tunnelEnd, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

// Accept implements net.Listener.
func (l *tunnelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *tunnelListener) Close() error {
	l.cancel()
	return nil
}

// Addr implements net.Listener.
func (*tunnelListener) Addr() net.Addr { return &net.TCPAddr{} }
