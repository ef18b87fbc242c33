package security

import (
	"context"
	"crypto/x509"
	"slices"
	"strings"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

const authorizationHeader = "authorization"

var (
	errNoToken = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
		"the cluster requires a token: send one header 'Authorization: Bearer TOKEN', or set WEIR_TOKEN for weir commands")
	errNoCatalog = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the token is unknown to this node, which has not joined a cluster or cannot reach the catalog's leader")
)

// ErrUnknownToken is the refusal of a token that is not in the catalog.
var ErrUnknownToken = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token is unknown or revoked")

// CatalogSource is the part of *cluster.Cluster that provides the tokens.
type CatalogSource interface {
	Catalog() *catalog.State
	SyncCatalog(ctx context.Context) (*catalog.State, error)
	RefreshCatalog(ctx context.Context)
}

// Guard authenticates and authorizes calls. A nil Guard, for a cluster without authentication, allows all.
type Guard struct {
	source       CatalogSource
	synchronizer *synchronizer
	rates        RateLimiters
	waitingRates RateLimiters
	firstRefresh sync.Once
	// refreshed is closed when the refresh that firstRefresh starts has ended.
	refreshed chan struct{}
}

type callerKey struct{}

// NewGuard returns a Guard that accepts the tokens in source.
func NewGuard(source CatalogSource) *Guard {
	return &Guard{
		source: source,
		synchronizer: &synchronizer{
			source: source, limiter: rate.NewLimiter(synchronizationsPerSecond, synchronizationsPerSecond),
		},
		refreshed: make(chan struct{}),
	}
}

// GetCaller returns the caller of the call whose handler was given ctx.
func (g *Guard) GetCaller(ctx context.Context) Caller {
	if g == nil {
		return Caller{isUnrestricted: true}
	}
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

// AuthorizeCall checks a unary call, and returns the context for its handler.
func (g *Guard) AuthorizeCall(ctx context.Context, fullMethodName string, request any) (context.Context, error) {
	if g == nil || publicEndpoints[fullMethodName] {
		return ctx, nil
	}
	caller, err := g.authenticateCall(ctx)
	if err != nil {
		return nil, err
	}
	// The caller was authenticated when the call's headers arrived, which may be long before its request.
	if err := caller.CheckRevocation(g.source.Catalog()); err != nil {
		return nil, err
	}
	if err := findMethodRule(fullMethodName)(caller, request); err != nil {
		return nil, err
	}
	ctx = context.WithValue(ctx, callerKey{}, caller)
	if caller.token == nil || !IsAdministrativeChange(fullMethodName) {
		return ctx, nil
	}
	// The handler acts on other nodes with this node's certificate, so they cannot check the token.
	g.source.RefreshCatalog(context.WithoutCancel(ctx))
	return ctx, caller.CheckRevocation(g.source.Catalog())
}

// AuthorizeRoute checks an HTTP request, by its route's pattern and its Authorization headers. It returns the zero
// Caller if the request needs no token.
func (g *Guard) AuthorizeRoute(ctx context.Context, pattern string, authorization []string) (Caller, error) {
	if g == nil || publicEndpoints[pattern] {
		return Caller{}, nil
	}
	caller, err := g.authenticateToken(ctx, authorization)
	if err != nil {
		return Caller{}, err
	}
	return caller, findHTTPRule(pattern)(caller, nil)
}

// InterceptStream is a grpc.StreamServerInterceptor. The stream checks each request against the method's
// rule, and fails on the first message, in either direction, after its token is revoked or expires. Only the results of
// earlier appends still pass.
func (g *Guard) InterceptStream(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	if g == nil {
		return handler(service, stream)
	}
	caller, err := g.authenticateCall(stream.Context())
	if err != nil {
		return err
	}
	checkRequest, isListed := methodRules[info.FullMethod]
	if !isListed {
		// The handler might send before it receives, so the check cannot wait for a request.
		if err := requireNode(caller, nil); err != nil {
			return err
		}
		checkRequest = requireNode
	}
	err = handler(service, &guardedStream{
		ServerStream: stream, ctx: context.WithValue(stream.Context(), callerKey{}, caller),
		source: g.source, caller: caller, checkRequest: checkRequest,
	})
	// For an append stream, this error would mean that its unanswered appends were not stored.
	cause := context.Cause(stream.Context())
	if IsEndedToken(cause) && info.FullMethod != weirv1.LogService_AppendStream_FullMethodName {
		return cause
	}
	return err
}

// ForwardToken adds the token of the incoming call in ctx, if any, to the outgoing calls of ctx.
func ForwardToken(ctx context.Context) context.Context {
	for _, value := range metadata.ValueFromIncomingContext(ctx, authorizationHeader) {
		ctx = metadata.AppendToOutgoingContext(ctx, authorizationHeader, value)
	}
	return ctx
}

// GetAuthorization returns a value that is equal for the incoming calls to which ForwardToken adds the same token.
func GetAuthorization(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, authorizationHeader), "\n")
}

// WrapRegistrar returns a registrar whose unary methods authenticate before they decode the request, which
// can take many times its size in memory. An interceptor runs only after decoding.
func (g *Guard) WrapRegistrar(next grpc.ServiceRegistrar) grpc.ServiceRegistrar {
	if g == nil {
		return next
	}
	return guardedRegistrar{guard: g, next: next}
}

type guardedRegistrar struct {
	guard *Guard
	next  grpc.ServiceRegistrar
}

func (r guardedRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	wrapped := *description
	wrapped.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		wrapped.Methods[index].Handler = func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			caller, err := r.guard.authenticateCall(ctx)
			if err != nil {
				return nil, err
			}
			return method.Handler(service, context.WithValue(ctx, callerKey{}, caller), decode, interceptor)
		}
	}
	r.next.RegisterService(&wrapped, implementation)
}

func (g *Guard) authenticateCall(ctx context.Context) (Caller, error) {
	if caller, isAuthenticated := ctx.Value(callerKey{}).(Caller); isAuthenticated {
		return caller, nil
	}
	authorization := metadata.ValueFromIncomingContext(ctx, authorizationHeader)
	if len(authorization) == 0 && findNodeCertificate(ctx) != nil {
		return Caller{isUnrestricted: true}, nil
	}
	return g.authenticateToken(ctx, authorization)
}

// findNodeCertificate returns the verified certificate of the caller if it is that of a node, or nil.
func findNodeCertificate(ctx context.Context) *x509.Certificate {
	remote, ok := peer.FromContext(ctx)
	if !ok {
		return nil
	}
	info, ok := remote.AuthInfo.(credentials.TLSInfo)
	if !ok || len(info.State.VerifiedChains) == 0 || !isNodeCertificate(info.State.VerifiedChains[0][0]) {
		return nil
	}
	return info.State.VerifiedChains[0][0]
}

// authenticateToken looks the secret up by its hash, so the time it takes reveals nothing about a secret.
func (g *Guard) authenticateToken(ctx context.Context, authorization []string) (Caller, error) {
	secret := parseSecret(authorization)
	if secret == "" {
		return Caller{}, errNoToken
	}
	if g.source.Catalog().ClusterID == "" {
		return Caller{}, errNoCatalog
	}
	if err := g.waitForFirstRefresh(ctx); err != nil {
		return Caller{}, err
	}
	hash := catalog.HashSecret(secret)
	if token := g.source.Catalog().TokenByHash(hash); token != nil {
		return admitToken(token)
	}
	isCurrent := g.synchronizer.synchronize(ctx)
	if token := g.source.Catalog().TokenByHash(hash); token != nil {
		return admitToken(token)
	}
	if !isCurrent && !g.source.Catalog().IsTokenRefused(hash) {
		return Caller{}, errNoCatalog
	}
	return Caller{}, ErrUnknownToken
}

// parseSecret returns the bearer token in the values of an Authorization header, or "".
func parseSecret(authorization []string) string {
	if len(authorization) != 1 {
		return ""
	}
	scheme, secret, _ := strings.Cut(authorization[0], " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(secret)
}

// guardedStream checks each message. Package connlimit cancels a stream of a revoked token that has none.
type guardedStream struct {
	grpc.ServerStream
	ctx          context.Context
	source       CatalogSource
	caller       Caller
	checkRequest rule
}

func (s *guardedStream) Context() context.Context { return s.ctx }

func (s *guardedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	if err := s.caller.CheckRevocation(s.source.Catalog()); err != nil {
		return err
	}
	return s.checkRequest(s.caller, request)
}

func (s *guardedStream) SendMsg(response any) error {
	if err := s.caller.CheckResponse(s.source.Catalog(), response); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(response)
}
