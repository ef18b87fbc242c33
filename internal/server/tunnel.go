package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/budget"
)

const (
	tunnelDialTimeout = time.Second
	// bufferBytesPerTunnel and connectionsPerTunnel derive the limit on tunnels from the memory and the descriptors.
	bufferBytesPerTunnel = 2 * weirv1.MaxTunnelDataBytes
	connectionsPerTunnel = 8
)

var errNoTunnelHop = errors.New("no open connection leads to the member")

func computeTunnelLimit(config Config) int64 {
	limit := budget.Tunnels.ComputeBytes(config.MemoryBytes) / bufferBytesPerTunnel
	if config.MaxGRPCConnections > 0 {
		return min(limit, int64(config.MaxGRPCConnections/connectionsPerTunnel))
	}
	return limit
}

// Tunnel copies bytes between the caller and a member's gRPC port. It adds no credential of this node.
func (s *logService) Tunnel(stream weirv1.LogService_TunnelServer) error {
	tunnelCount := s.tunnelCount.Add(1)
	defer s.tunnelCount.Add(-1)
	if tunnelCount > s.maxTunnels {
		return newBusyError("the node is serving %d tunnels, which is its limit", s.maxTunnels)
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	target := findMemberAt(s.cluster.Catalog(), first.Address)
	if target == nil {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "no member has address=%.256q", first.Address)
	}
	// Returning closes the connection and the stream, which ends both goroutines.
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	connection, err := s.connectTunnel(ctx, target)
	if err != nil {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "open a tunnel: %v", err)
	}
	results := make(chan error, 2)
	go func() { results <- copyTunnelRequests(connection, stream, first) }()
	go func() { results <- copyTunnelResponses(stream, connection) }()
	select {
	case err = <-results:
	case <-s.stopping:
		err = errStopping
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// connectTunnel returns a connection to the gRPC server of target, which ends with ctx.
func (s *logService) connectTunnel(ctx context.Context, target *catalog.Node) (io.ReadWriter, error) {
	hopCount := countTunnelHops(ctx)
	failure := errNoTunnelHop
	if hopCount == 0 {
		dialContext, cancel := context.WithTimeout(ctx, tunnelDialTimeout)
		connection, err := s.dial(dialContext, target.Address)
		cancel()
		if err == nil {
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			return connection, nil
		}
		failure = err
	}
	if target.ID == s.cluster.NodeID() {
		return s.tunnelListener.openConnection(ctx)
	}
	hop := s.cluster.FindTunnelHop(target.ID)
	if hop == 0 || hopCount >= cluster.MaxTunnelHops {
		return nil, failure
	}
	return s.forwardTunnel(ctx, hop, target.Address)
}

func findMemberAt(state *catalog.State, address string) *catalog.Node {
	var found *catalog.Node
	for _, member := range state.Nodes() {
		// A replaced member may have the address of its successor.
		if member.Address == address && (found == nil || member.ID > found.ID) {
			found = member
		}
	}
	return found
}

func copyTunnelRequests(connection io.Writer, stream weirv1.LogService_TunnelServer, first *weirv1.TunnelRequest) error {
	for request := first; ; {
		_, err := connection.Write(request.Data)
		if err != nil {
			return err
		}
		request, err = stream.Recv()
		if err != nil {
			return err
		}
	}
}

func copyTunnelResponses(stream weirv1.LogService_TunnelServer, connection io.Reader) error {
	buffer := make([]byte, weirv1.MaxTunnelDataBytes)
	for {
		count, err := io.ReadAtLeast(connection, buffer, 1)
		if err != nil {
			return err
		}
		if err := stream.Send(&weirv1.TunnelResponse{Data: bytes.Clone(buffer[:count])}); err != nil {
			return err
		}
	}
}
