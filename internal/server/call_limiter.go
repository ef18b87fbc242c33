package server

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/security"
)

const (
	// anonymousCallDivisor is the inverse of the part of that limit that callers without a credential get besides.
	anonymousCallDivisor = 32
	// maxNodeCalls allows a few calls from each node of the largest cluster.
	maxNodeCalls = 4096
	// appendStreamWeight is the number of calls for which an append stream counts.
	appendStreamWeight = 4
	// maxStreamRequestBytes limits the requests of the other streams, which keep them for as long as they run.
	maxStreamRequestBytes = 4 << 10
)

// callLimiter admits every gRPC and HTTP call. It bounds their number separately for each security.Class, so that
// no class can use up the calls of another, and it decodes their requests within the requestBudget.
type callLimiter struct {
	guard    *security.Guard
	requests *requestBudget
	limits   [security.ClassCount]int64
	counts   [security.ClassCount]atomic.Int64
}

func newCallLimiter(guard *security.Guard, memoryBytes int64) *callLimiter {
	clientLimit := memoryBytes / budget.BytesPerCall
	return &callLimiter{
		guard:    guard,
		requests: newRequestBudget(budget.DecodedRequests.ComputeBytes(memoryBytes)),
		limits: [...]int64{
			security.ClassAnonymous: clientLimit / anonymousCallDivisor,
			security.ClassClient:    clientLimit,
			security.ClassNode:      maxNodeCalls,
		},
	}
}

// beginCall returns a BUSY error, or else the caller calls endCall.
func (l *callLimiter) beginCall(connection *connlimit.Connection, class security.Class, weight int64) error {
	if err := connection.AdmitCaller(class); err != nil {
		return err
	}
	count := l.counts[class].Add(weight)
	if count > l.limits[class] {
		l.endCall(class, weight)
		return newBusyError("the node is serving %d %v calls, which is its limit", l.limits[class], class)
	}
	return nil
}

func (l *callLimiter) endCall(class security.Class, weight int64) { l.counts[class].Add(-weight) }

// limitRoute wraps the handler of an HTTP route.
func (l *callLimiter) limitRoute(pattern string, next http.Handler) http.Handler {
	class := security.ClassifyRoute(pattern)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		address, _ := request.Context().Value(http.LocalAddrContextKey).(connlimit.Address)
		if err := l.beginCall(address.Connection, class, 1); err != nil {
			writeRefusal(writer, err)
			return
		}
		defer l.endCall(class, 1)
		next.ServeHTTP(writer, request)
	})
}

// limitedRegistrar wraps the unary handlers of each service. An interceptor would run only after decoding.
type limitedRegistrar struct {
	limiter *callLimiter
	next    grpc.ServiceRegistrar
}

// RegisterService implements grpc.ServiceRegistrar.
func (r limitedRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	prefix := "/" + description.ServiceName + "/"
	wrapped := *description
	wrapped.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		wrapped.Methods[index].Handler = r.limiter.limitMethod(prefix+method.MethodName, method.Handler)
	}
	r.next.RegisterService(&wrapped, implementation)
}

func (l *callLimiter) limitMethod(fullMethodName string, next grpc.MethodHandler) grpc.MethodHandler {
	return func(
		service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor,
	) (any, error) {
		connection := connlimit.FindConnection(ctx)
		class := l.guard.ClassifyCall(ctx, fullMethodName)
		if err := l.beginCall(connection, class, 1); err != nil {
			return nil, err
		}
		var encoded encodedRequest
		var reservedBytes int64
		defer func() {
			connection.ReleaseMessage(len(encoded))
			l.requests.release(reservedBytes)
			l.endCall(class, 1)
		}()
		decode := func(request any) error {
			err := receive(&encoded)
			if err == nil {
				reservedBytes, err = l.requests.decodeRequest(encoded, request.(proto.Message))
			}
			return err
		}
		return next(service, ctx, decode, interceptor)
	}
}

// countStream is the grpc.StreamServerInterceptor that follows authentication.
func (l *callLimiter) countStream(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler,
) error {
	weight := int64(1)
	if info.FullMethod == weirv1.LogService_AppendStream_FullMethodName {
		weight = appendStreamWeight
	}
	class := l.guard.ClassifyCall(stream.Context(), info.FullMethod)
	if err := l.beginCall(connlimit.FindConnection(stream.Context()), class, weight); err != nil {
		return err
	}
	defer l.endCall(class, weight)
	return next(service, stream)
}

// limitStreamRequests is the first grpc.StreamServerInterceptor, because the later ones need decoded requests.
func (l *callLimiter) limitStreamRequests(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler,
) error {
	// An append stream counts and decodes its requests in parts.
	if info.FullMethod != weirv1.LogService_AppendStream_FullMethodName {
		limitBytes := maxStreamRequestBytes
		if info.FullMethod == weirv1.LogService_Tunnel_FullMethodName {
			limitBytes += weirv1.MaxTunnelDataBytes
		}
		stream = limitedStream{ServerStream: stream, requests: l.requests, limitBytes: limitBytes}
	}
	return next(service, stream)
}

// limitedStream refuses a request above limitBytes.
type limitedStream struct {
	grpc.ServerStream
	requests   *requestBudget
	limitBytes int
}

// RecvMsg implements grpc.ServerStream.
func (s limitedStream) RecvMsg(request any) error {
	var encoded encodedRequest
	if err := s.ServerStream.RecvMsg(&encoded); err != nil {
		return err
	}
	defer connlimit.FindConnection(s.Context()).ReleaseMessage(len(encoded))
	if len(encoded) > s.limitBytes {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID,
			"the request has %d bytes, the limit is %d", len(encoded), s.limitBytes)
	}
	reservedBytes, err := s.requests.decodeRequest(encoded, request.(proto.Message))
	s.requests.release(reservedBytes)
	return err
}
