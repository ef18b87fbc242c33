package weirv1

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

const (
	// keepaliveInterval is the shortest that gRPC allows.
	keepaliveInterval = 10 * time.Second
	// KeepaliveTimeout is the shortest time after which a sender gives up on a connection.
	KeepaliveTimeout = 3 * time.Second
)

// WithKeepalive returns the dial option that every connection to a node needs. A call's deadline does not close a
// connection, so without it one whose node has vanished is used for about 15 minutes. With it, the connection is
// replaced once sent bytes are unacknowledged for 3 s (on Linux), or once nothing was received for 13 s during a call.
func WithKeepalive() grpc.DialOption {
	return grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: KeepaliveTimeout})
}

// AllowKeepalive returns the server option that accepts the pings of WithKeepalive.
func AllowKeepalive() grpc.ServerOption {
	return grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true})
}
