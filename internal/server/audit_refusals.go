package server

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/security"
)

// describeOrigin identifies the sender of the call of ctx, which need not have been authenticated.
func (s *logService) describeOrigin(ctx context.Context) audit.Origin {
	origin := audit.Origin{Caller: s.guard.DescribeCaller(ctx)}
	if remote, isKnown := peer.FromContext(ctx); isKnown {
		origin.Address = remote.Addr.String()
	}
	return origin
}

// recordRefusal does nothing unless err refuses the caller's credential or right.
func (s *logService) recordRefusal(ctx context.Context, fullMethodName string, err error) {
	if s.guard != nil && audit.IsRefusal(err) {
		s.audit.Record(audit.KindRefusal, audit.Event{Origin: s.describeOrigin(ctx), Operation: fullMethodName}, err)
	}
}

// auditStream is the grpc.StreamServerInterceptor that precedes authentication.
func (s *Server) auditStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	err := next(service, stream)
	s.logs.recordRefusal(stream.Context(), info.FullMethod, err)
	return err
}

// auditRegistrar records the refusals of unary methods. An interceptor would miss those that precede decoding.
type auditRegistrar struct {
	logs *logService
	next grpc.ServiceRegistrar
}

// RegisterService implements grpc.ServiceRegistrar.
func (r auditRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	wrapped := *description
	wrapped.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		fullMethodName := "/" + description.ServiceName + "/" + method.MethodName
		wrapped.Methods[index].Handler = func(
			service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor,
		) (any, error) {
			response, err := method.Handler(service, ctx, decode, interceptor)
			r.logs.recordRefusal(ctx, fullMethodName, err)
			return response, err
		}
	}
	r.next.RegisterService(&wrapped, implementation)
}

// recordRefusedAppend does nothing unless refusal concerns the credential or the right of the append's publisher.
func (a *appendStream) recordRefusedAppend(publisher security.Caller, request *weirv1.StreamAppend, refusal error) {
	if a.service.guard == nil || !audit.IsRefusal(refusal) {
		return
	}
	event := audit.Event{
		Origin: a.service.describeOrigin(a.stream.Context()), Operation: weirv1.LogService_AppendStream_FullMethodName,
		Detail: request.Log,
	}
	if name := publisher.GetTokenName(); name != "" {
		event.Caller = security.FormatTokenCaller(name) // An entry node may have sent the append.
	}
	if log := a.service.cluster.Catalog().Log(ids.LogID(request.LogId)); log != nil {
		event.Detail = log.Name
	}
	a.service.audit.Record(audit.KindRefusal, event, refusal)
}
