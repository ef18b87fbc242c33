package client

import (
	"bytes"
	"context"
	"net"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// openTunnel returns a connection to address through the session's node. It lasts until lifetime or the session ends.
func (s *session) openTunnel(lifetime context.Context, address string) (net.Conn, error) {
	stream, err := s.service.Tunnel(lifetime)
	if err != nil {
		return nil, err
	}
	connection, streamEnd := net.Pipe()
	go func() {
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
