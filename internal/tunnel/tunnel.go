package tunnel

import (
	"bytes"
	"context"
	"net"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// WithoutRetry is the option of every Tunnel call. It ends gRPC's transparent retries with the first Send, which must
// precede the first Recv. A retry in Recv reconnects while it holds a sync.Mutex that Send needs: see package iolock.
func WithoutRetry() grpc.CallOption { return grpc.MaxRetryRPCBufferSize(0) }

// Open returns a connection to address through relay. It lasts until it is closed, lifetime ends or the call fails.
func Open(lifetime context.Context, relay weirv1.LogServiceClient, address string) (net.Conn, error) {
	lifetime, cancel := context.WithCancel(lifetime)
	stream, err := relay.Tunnel(lifetime, WithoutRetry())
	if err != nil {
		cancel()
		return nil, err
	}
	sendErr := stream.Send(&weirv1.TunnelRequest{Address: address})
	connection, streamEnd := net.Pipe()
	go func() {
		defer cancel()
		defer streamEnd.Close()
		buffer := make([]byte, weirv1.MaxTunnelDataBytes)
		err := sendErr
		for err == nil {
			var count int
			count, err = streamEnd.Read(buffer)
			if err == nil {
				err = stream.Send(&weirv1.TunnelRequest{Data: bytes.Clone(buffer[:count])})
			}
		}
	}()
	go func() {
		defer streamEnd.Close()
		var err error
		for err == nil {
			var response *weirv1.TunnelResponse
			response, err = stream.Recv()
			if err == nil {
				_, err = streamEnd.Write(response.Data)
			}
		}
	}()
	return connection, nil
}
