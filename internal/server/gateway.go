package server

import (
	"context"
	"net"

	"google.golang.org/grpc"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/security"
)

// Gateway gives the listener of another protocol the rights, limits and services of a Server.
type Gateway struct {
	// Guard is nil without authentication.
	Guard *security.Guard
	// Audit receives the refusals that do not come from Services.
	Audit *audit.Log
	// Services calls the unary methods of the log and admin services, with the token of security.AddToken.
	Services grpc.ClientConnInterface

	server         *Server
	requests       *requestBudget
	maxConnections int
}

// NewGateway returns a gateway. maxConnections, unless zero, lowers its limit on connections.
func (s *Server) NewGateway(maxConnections int) *Gateway {
	return &Gateway{
		Guard: s.guard, Audit: s.config.Audit, Services: s.localConnection, server: s,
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
type LimitedListener struct {
	limiter   *connlimit.Listener
	responses *responseBudget
}

// LimitListener applies the limits of the gRPC listener to listener, until ctx ends.
func (g *Gateway) LimitListener(ctx context.Context, listener net.Listener) LimitedListener {
	limitBytes := budget.GatewayReceivedRequests.ComputeBytes(g.server.config.MemoryBytes)
	return LimitedListener{g.server.limitListener(ctx, listener, g.maxConnections, limitBytes, 0), g.server.responses}
}

// AcceptSocket returns the next connection. A newer one may displace it until AdmitClient. The listener closes it if
// that takes long, and after its token is revoked.
func (l LimitedListener) AcceptSocket() (Socket, error) {
	accepted, err := l.limiter.Accept()
	if err != nil {
		return Socket{}, err
	}
	connection := accepted.(*connlimit.Connection)
	_, call := connection.BeginCall(context.Background())
	return Socket{Connection: connection, call: call, responses: l.responses}, nil
}

// Socket is a net.Conn from a LimitedListener. Its reader charges the bytes that it keeps with HoldBytes.
type Socket struct {
	*connlimit.Connection
	call      *connlimit.Call
	responses *responseBudget
}

// AdmitClient counts the connection as that of an authenticated client, or fails at the limit. It may be repeated.
func (s Socket) AdmitClient(caller security.Caller) error {
	return s.call.Admit(security.ClassClient, caller)
}

// ChargeWrite charges sizeBytes to the memory of responses until the call of release.
func (s Socket) ChargeWrite(sizeBytes int) (release func()) {
	write := &connlimit.PendingWrite{Budget: s.responses, SizeBytes: sizeBytes}
	s.responses.usedBytes.Add(int64(sizeBytes))
	s.call.BeginWrite(write)
	return func() {
		s.call.EndWrite(write)
		s.responses.release(sizeBytes)
	}
}
