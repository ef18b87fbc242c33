package server

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/security"
)

// http2CallWeight is the number of calls for which an HTTP/2 request counts. It has no connection of its own, whose
// memory would cover its buffers and its stack.
const http2CallWeight = 4

// http2Limits keeps the buffers of an HTTP/2 connection within budget.BytesPerConnection. By default it keeps a frame
// of 1 MiB, and as much of the bodies that no handler reads.
var http2Limits = http.HTTP2Config{
	MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 128 << 10, MaxReceiveBufferPerStream: 128 << 10,
}

// computeMaxHTTPCalls returns the HTTP/2 requests that the limits admit, and a quarter more for refusals.
func (l *callLimiter) computeMaxHTTPCalls() int64 {
	return l.limits[security.ClassClient]/http2CallWeight*5/4 + l.limits[security.ClassAnonymous]
}

// trackHTTPCalls makes each request a connlimit.Call.
func trackHTTPCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		address, isLimited := request.Context().Value(http.LocalAddrContextKey).(connlimit.Address)
		if !isLimited {
			next.ServeHTTP(writer, request)
			return
		}
		ctx, call := address.Connection.BeginCall(request.Context())
		defer call.End()
		if request.ProtoMajor == 1 {
			next.ServeHTTP(writer, request.WithContext(ctx))
			return
		}
		// Each of the 250 streams of a connection can wait for its flow-control window, even with a refusal. This panic
		// resets the stream instead.
		if call.IsExcess() {
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
		if address.Connection.ExceedsAnonymousBudget() {
			panic(http.ErrAbortHandler)
		}
		_ = http.NewResponseController(writer).Flush() // It fails only if the client has left.
	})
}

// reportIdleConnection is the http.Server.ConnState of a connlimit.Listener.
func reportIdleConnection(connection net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		secured, isTLS := connection.(*tls.Conn)
		isHTTP2 := isTLS && secured.ConnectionState().NegotiatedProtocol == "h2"
		connection.LocalAddr().(connlimit.Address).Connection.MarkIdle(!isHTTP2)
	}
}
