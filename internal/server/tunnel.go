package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/budget"
)

const (
	tunnelDialTimeout = time.Second
	// bufferBytesPerTunnel and connectionsPerTunnel derive the limit on tunnels from the memory and the descriptors.
	bufferBytesPerTunnel = 2 * weirv1.MaxTunnelDataBytes
	connectionsPerTunnel = 8
)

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
	if !hasMemberAt(s.cluster.Catalog(), first.Address) {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "no member has address=%.256q", first.Address)
	}
	dialContext, cancel := context.WithTimeout(stream.Context(), tunnelDialTimeout)
	connection, err := s.dial(dialContext, first.Address)
	cancel()
	if err != nil {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "open a tunnel: %v", err)
	}
	// Returning closes the connection and the stream, which ends both goroutines.
	defer connection.Close()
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

func hasMemberAt(state *catalog.State, address string) bool {
	for _, member := range state.Nodes() {
		if member.Address == address {
			return true
		}
	}
	return false
}

func copyTunnelRequests(connection net.Conn, stream weirv1.LogService_TunnelServer, first *weirv1.TunnelRequest) error {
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

func copyTunnelResponses(stream weirv1.LogService_TunnelServer, connection net.Conn) error {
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
