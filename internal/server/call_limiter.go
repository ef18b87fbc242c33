package server

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"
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
	// responses and listings are charged for the responses of gRPC calls.
	responses, listings *responseBudget
	limits              [security.ClassCount]int64
	counts              [security.ClassCount]atomic.Int64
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
func (l *callLimiter) beginCall(call *connlimit.Call, caller security.Caller, class security.Class, weight int64) error {
	if err := call.Admit(class, caller); err != nil {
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

// computeMaxCalls returns the sum of the limits.
func (l *callLimiter) computeMaxCalls() (sum int64) {
	for _, limit := range l.limits {
		sum += limit
	}
	return sum
}

// trackGRPCCall is a tap.ServerInHandle. gRPC runs it directly after it has read the headers of the stream, and
// interrupts the stream's reads and writes when the returned context ends.
func trackGRPCCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	connection := connlimit.FindConnection(ctx)
	if security.IsAnonymousMethod(info.FullMethodName) && !connection.HasRoomForAnonymousCall() {
		return ctx, newBusyError("the connection has too many unauthenticated calls")
	}
	ctx, call := connection.BeginCall(ctx)
	return ctx, checkQueueDelay(info.FullMethodName, call)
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
	_, isRead := callCosts[fullMethodName]
	return func(
		service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor,
	) (any, error) {
		if isRead {
			growStack(0)
		}
		connection := connlimit.FindConnection(ctx)
		class := l.guard.ClassifyCall(ctx, fullMethodName)
		call := connlimit.FindCall(ctx)
		if err := l.beginCall(call, l.guard.GetCaller(ctx), class, 1); err != nil {
			return nil, err
		}
		var encoded encodedRequest
		var reservedBytes int64
		var takenBytes int
		defer func() {
			connection.ReleaseMessage(takenBytes)
			l.requests.release(reservedBytes)
			l.endCall(class, 1)
		}()
		decode := func(request any) error {
			err := receive(&encoded)
			if err == nil {
				takenBytes = call.TakeMessage(len(encoded))
				reservedBytes, err = l.requests.decodeRequest(encoded, request.(proto.Message))
			}
			return err
		}
		response, err := next(service, ctx, decode, interceptor)
		if budget := l.findResponseBudget(response); err == nil && budget != nil {
			return &queuedResponse{budget: budget, call: call, message: response}, nil
		}
		return response, err
	}
}

// growStack doubles a new goroutine's stack to the 16 KiB of a read while it has few frames to copy. Append streams keep their
// stream workers, so beside many publishers every call has a new goroutine. index keeps the array in the frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [8 << 10]byte
	return frame[index]
}

// findResponseBudget returns nil for a unary response that is small enough to count as a part of its call.
func (l *callLimiter) findResponseBudget(response any) *responseBudget {
	switch response.(type) {
	case *weirv1.ReadResponse, *weirv1.LookupKeyResponse:
		return l.responses
	}
	if findLargeListing(response) != nil {
		return l.listings
	}
	return nil
}

// countStream is the grpc.StreamServerInterceptor that follows authentication.
func (l *callLimiter) countStream(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler,
) error {
	weight := int64(1)
	if info.FullMethod == weirv1.LogService_AppendStream_FullMethodName {
		weight = appendStreamWeight
	}
	ctx := stream.Context()
	class := l.guard.ClassifyCall(ctx, info.FullMethod)
	if err := l.beginCall(connlimit.FindCall(ctx), l.guard.GetCaller(ctx), class, weight); err != nil {
		return err
	}
	defer l.endCall(class, weight)
	return next(service, stream)
}

// limitStreamRequests is the first grpc.StreamServerInterceptor, because the later ones need decoded requests.
func (l *callLimiter) limitStreamRequests(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler,
) error {
	stream = &chargedStream{ServerStream: stream, budget: l.responses, call: connlimit.FindCall(stream.Context())}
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
	defer connlimit.FindConnection(s.Context()).ReleaseMessage(connlimit.FindCall(s.Context()).TakeMessage(len(encoded)))
	if len(encoded) > s.limitBytes {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID,
			"the request has %d bytes, the limit is %d", len(encoded), s.limitBytes)
	}
	reservedBytes, err := s.requests.decodeRequest(encoded, request.(proto.Message))
	s.requests.release(reservedBytes)
	return err
}
