package server

import (
	"net"

	"google.golang.org/grpc"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/security"
)

// Gateway gives the listener of another protocol the rights, limits and services of a Server.
type Gateway struct {
	// Guard is nil without authentication.
	Guard *security.Guard
	// Services calls the unary methods of the log and admin services, with the token of security.AddToken.
	Services grpc.ClientConnInterface

	server         *Server
	requests       *requestBudget
	maxConnections int
}

// NewGateway returns a gateway. maxConnections, unless zero, lowers its limit on connections.
func (s *Server) NewGateway(maxConnections int) *Gateway {
	return &Gateway{
		Guard: s.guard, Services: s.localConnection, server: s,
		requests:       newRequestBudget(budget.GatewayDecodedRequests.ComputeBytes(s.config.MemoryBytes)),
		maxConnections: s.computeConnectionLimit(maxConnections),
	}
}

// ReserveRequest reserves the memory of a decoded request until the call of release, or returns a BUSY error.
func (g *Gateway) ReserveRequest(elementCount, sizeBytes int) (release func(), err error) {
	reservedBytes, err := g.requests.reserve(elementCount + sizeBytes/elementBytes)
	return func() { g.requests.release(reservedBytes) }, err
}

// ReserveResponse charges and returns the part of requestedBytes that a read may return. That is 0 while responses
// are refused.
func (g *Gateway) ReserveResponse(requestedBytes int) int {
	if g.server.responses.isExhausted() {
		return 0
	}
	return g.server.responses.reserve(requestedBytes)
}

// CheckResponseRoom returns a BUSY error if a response of sizeBytes must not be queued.
func (g *Gateway) CheckResponseRoom(sizeBytes int) error {
	return g.server.responses.checkRoom(encodedSize(sizeBytes))
}

// encodedSize is the sizedMessage of a response that is already encoded.
type encodedSize int

func (s encodedSize) SizeVT() int { return int(s) }

// ChargeResponse adds deltaBytes, which is negative to end a charge, to the memory of responses.
func (g *Gateway) ChargeResponse(deltaBytes int) { g.server.responses.release(-deltaBytes) }

// LimitedListener bounds its connections, and the bytes that they have received and not released.
type LimitedListener struct{ limiter *connlimit.Listener }

// LimitListener applies the limits of the gRPC listener to listener.
func (g *Gateway) LimitListener(listener net.Listener) LimitedListener {
	config := &g.server.config
	limitBytes := budget.GatewayReceivedRequests.ComputeBytes(config.MemoryBytes)
	return LimitedListener{connlimit.NewListener(listener, g.maxConnections, limitBytes, config.Logger)}
}

// AcceptSocket returns the next connection. A newer one may displace it until AdmitClient.
func (l LimitedListener) AcceptSocket() (Socket, error) {
	connection, err := l.limiter.Accept()
	if err != nil {
		return Socket{}, err
	}
	return Socket{connection.(*connlimit.Connection)}, nil
}

// Socket is a net.Conn from a LimitedListener.
type Socket struct{ *connlimit.Connection }

// AdmitClient counts the connection as that of an authenticated client, or fails at the limit. It may be repeated.
func (s Socket) AdmitClient() error { return s.AdmitCaller(security.ClassClient) }
