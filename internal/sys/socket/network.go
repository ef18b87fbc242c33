package socket

import (
	"context"
	"net"
)

// Network opens TCP listeners and connections. Addresses have the form HOST:PORT.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// OS is the Network of the operating system.
var OS Network = osNetwork{}

type osNetwork struct{}

func (osNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (osNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}
