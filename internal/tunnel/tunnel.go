package tunnel

import (
	"bytes"
	"context"
	"net"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Open returns a connection to address through relay. It lasts until it is closed, lifetime ends or the call fails.
func Open(lifetime context.Context, relay weirv1.LogServiceClient, address string) (net.Conn, error) {
	lifetime, cancel := context.WithCancel(lifetime)
	stream, err := relay.Tunnel(lifetime)
	if err != nil {
		cancel()
		return nil, err
	}
	connection, streamEnd := net.Pipe()
	go func() {
		defer cancel()
		defer streamEnd.Close()
		buffer := make([]byte, weirv1.MaxTunnelDataBytes)
		err := stream.Send(&weirv1.TunnelRequest{Address: address})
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
