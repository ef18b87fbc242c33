package server

// This file makes the calls that cost more than their connection has paid for wait for the CPU, behind all appends.

import (
	"context"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/cpusched"
	"github.com/saltmarsh/weir/internal/server/security"
)

// callCosts estimates the CPU time of the handlers, by full method name.
var callCosts = map[string]time.Duration{
	weirv1.LogService_Read_FullMethodName:      50 * time.Microsecond,
	weirv1.LogService_LookupKey_FullMethodName: 50 * time.Microsecond,
	weirv1.LogService_Tail_FullMethodName:      100 * time.Microsecond,
	weirv1.LogService_Tunnel_FullMethodName:    300 * time.Microsecond,
}

// maxReadQueueDelay is admission.MaxQueueDelay for the methods of callCosts. It is shorter, because a forwarded call waits
// on two nodes, and reads gain nothing from batches.
const maxReadQueueDelay = 250 * time.Millisecond

var (
	errNoCPU = newBusyError("the node is overloaded, and had no CPU time for the call")
	// errNoCPUStatus is errNoCPU with its detail already encoded.
	errNoCPUStatus = errNoCPU.GRPCStatus().Err()
)

// checkQueueDelay refuses a late call by its headers, before its request is decoded. A gRPC call has no goroutine yet.
func checkQueueDelay(fullMethodName string, call *connlimit.Call) error {
	_, isRead := callCosts[fullMethodName]
	isAppend := fullMethodName == weirv1.LogService_Append_FullMethodName
	if isAppend {
		call.RecordAppend()
	}
	if (isRead && call.QueueDelay() >= maxReadQueueDelay) || (isAppend && call.QueueDelay() >= admission.MaxQueueDelay) {
		return errNoCPUStatus
	}
	return nil
}

// refuseLateAppends is checkQueueDelay for the HTTP route of appends.
func refuseLateAppends(next http.Handler) http.Handler {
	refusal := encodeRefusal(errNoCPU)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isAppend := request.Method == http.MethodPost && strings.HasPrefix(request.URL.Path, "/v1/logs/") &&
			strings.HasSuffix(request.URL.Path, "/records")
		if isAppend && checkQueueDelay(weirv1.LogService_Append_FullMethodName, connlimit.FindCall(request.Context())) != nil {
			refusal.ServeHTTP(writer, request)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// scheduleCall returns once the handler of an authorized call may run, or a BUSY error.
func (s *logService) scheduleCall(ctx context.Context, fullMethodName string) error {
	call := connlimit.FindCall(ctx)
	cost, isScheduled := callCosts[fullMethodName]
	if !isScheduled {
		return nil
	}
	caller := s.guard.GetCaller(ctx)
	if !s.guard.AllowRequest(caller) {
		return shard.ErrRateLimit
	}
	maxWait := maxReadQueueDelay - call.QueueDelay()
	work := cpusched.Work{
		Class: cpusched.Read, Tenant: caller.GetTokenName(), Cost: cost, Policy: cpusched.Refuse, MaxWait: maxWait,
	}
	if maxWait <= 0 || s.cpu.Acquire(work).IsLate {
		return errNoCPU
	}
	return nil
}

// chargeAppend counts an append toward the rate limit of caller, and describes it for admission.
func (s *logService) chargeAppend(caller security.Caller, queueDelay time.Duration) admission.Origin {
	return admission.Origin{Token: caller.GetTokenName(), QueueDelay: queueDelay, ExceedsRateLimit: !s.guard.AllowRequest(caller)}
}

// ChargeAppend counts an append that has arrived on socket toward the rate limit of caller, and describes it for admission.
func (g *Gateway) ChargeAppend(socket Socket, caller security.Caller) admission.Origin {
	socket.RecordAppend()
	return g.server.logs.chargeAppend(caller, socket.QueueDelay())
}

// scheduleStream is the grpc.StreamServerInterceptor for scheduleCall.
func (s *Server) scheduleStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	if err := s.logs.scheduleCall(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	return next(service, stream)
}
