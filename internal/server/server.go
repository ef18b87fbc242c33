package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/outcomes"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/cpusched"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// Fixed flow-control windows turn off gRPC's bandwidth probing, which adds a ping to most batches.
	// Under overload, the stream window must hold what arrives while the receiving goroutine waits for a core.
	// Otherwise appends queue in the client, where admission cannot refuse them.
	streamWindowBytes     = 8 << 20
	connectionWindowBytes = 16 << 20
	// A connection holds a write buffer while it waits for a core, so thousands can do so at once.
	writeBufferBytes = 32 << 10
	// writeBufferDivisor shrinks it in proportion to Config.MemoryBytes below 1 GiB.
	writeBufferDivisor = (1 << 30) / writeBufferBytes
	// streamWorkerCount goroutines keep their grown stacks between calls. Any further call gets a new goroutine.
	streamWorkerCount = 256
	// maxHeaderBytes limits the metadata of a gRPC call, and the URL and headers of an HTTP request.
	maxHeaderBytes = 16 << 10
	// maxConnectionStreams exceeds maxTailStreams, so that readers cannot block the other calls of a client.
	maxConnectionStreams = maxTailStreams + maxUnaryCalls

	// clientListenerCount counts the gRPC, HTTP and Kafka listeners.
	clientListenerCount = 3

	// handshakeTimeout is how long a new connection may occupy a slot without completing its handshake.
	handshakeTimeout = 10 * time.Second
	// drainTimeout is how long calls in progress may continue once the server stops.
	drainTimeout = 500 * time.Millisecond
)

// Node is the part of *node.Node that serves logs.
type Node interface {
	SubmitAppends(appends []node.Append, sink node.AppendSink)
	RecordClientDelay(delay time.Duration, appendCount int)
	IsOverloaded() bool
	GetBatchPeriod() (period time.Duration, hasSpareCapacity bool)
	Append(ctx context.Context, request node.Append) (node.AppendResult, error)
	Read(ctx context.Context, request node.ReadRequest) (node.ReadResult, error)
	WaitForOffset(ctx context.Context, log ids.LogID, offset uint64) error
	LookupKey(ctx context.Context, log ids.LogID, key []byte, beforeOffset uint64, limit int) ([]record.Stored, error)
	UpdateCursor(ctx context.Context, update node.CursorUpdate) (nextFencingToken uint64, err error)
	ListCursors(ctx context.Context, log ids.LogID) ([]*weirv1.Cursor, error)
	Leader(log ids.LogID) ids.NodeID
	FindLeadership(log ids.LogID) node.Leadership
	GetSuspicionDuration(peer ids.NodeID) time.Duration
}

// Cluster is the part of *cluster.Cluster that locates logs and nodes.
type Cluster interface {
	security.CatalogSource
	ResolveLog(ctx context.Context, name string) (*catalog.Log, error)
	NodeID() ids.NodeID
	Connection(node ids.NodeID) (*grpc.ClientConn, error)
	SelectConnection(node ids.NodeID) (*grpc.ClientConn, error)
	// ExtendTimeout adds the time that a call to the farthest node spends in the network.
	ExtendTimeout(timeout time.Duration) time.Duration
	FindTunnelHop(target ids.NodeID) ids.NodeID
	Ready() bool
}

// Config holds a Server's dependencies and limits. The fields before Certificates are required.
type Config struct {
	Cluster Cluster
	// LocalNode returns nil until the process has joined a cluster, and another Node after each rejoin.
	LocalNode      func() Node
	Admin          weirv1.AdminServiceServer
	Metrics        prometheus.Gatherer
	MaxAppendBytes int
	// MemoryBytes is the node's memory limit, of which package budget gives the server its shares.
	MemoryBytes int64
	// MaxGRPCConnections and MaxHTTPConnections, unless zero, lower the limits on connections.
	MaxGRPCConnections, MaxHTTPConnections int
	Logger                                 *slog.Logger
	// Certificates, if not nil, enables TLS and authentication.
	Certificates *security.Certificates
	// ThreadCount is that of node.Config.
	ThreadCount int
	// CPU, unless nil, schedules the work for clients.
	CPU *cpusched.Scheduler
	// Network opens the connections of tunnels. The default is socket.OS.
	Network socket.Network
	// LeaderNotices is told of the leaderships of the local node.
	LeaderNotices *LeaderNotices
	// Outcomes receives the outcomes of appends, for the status.
	Outcomes *outcomes.Window
	// Audit, unless nil, receives refusals, cursor rewinds and administrative changes.
	Audit *audit.Log
}

// Server serves gRPC and HTTP.
type Server struct {
	config     Config
	grpcServer *grpc.Server
	// guard is nil without authentication.
	guard *security.Guard
	// stopping is closed when the server begins to stop, which ends the streaming calls.
	stopping chan struct{}
	// stopped is closed when Serve returns.
	stopped         chan struct{}
	localConnection *localConnection
	logs            *logService
	responses       *responseBudget
	calls           *callLimiter
	listings        *listingLimiter
}

// New returns a server with the log, admin, health and reflection services.
func New(config Config) *Server {
	config.ThreadCount = cmp.Or(config.ThreadCount, runtime.GOMAXPROCS(0))
	server := &Server{config: config, stopping: make(chan struct{}), stopped: make(chan struct{})}
	server.responses = &responseBudget{limitBytes: budget.Responses.ComputeBytes(config.MemoryBytes)}
	transport := insecure.NewCredentials()
	if config.Certificates != nil {
		server.guard = security.NewGuard(config.Cluster)
		transport = credentials.NewTLS(config.Certificates.NewGRPCConfig())
	}
	server.calls = newCallLimiter(server.guard, config.MemoryBytes)
	server.listings = newListingLimiter(budget.Listings.ComputeBytes(config.MemoryBytes))
	server.calls.responses, server.calls.listings = server.responses, &server.listings.responses
	server.grpcServer = grpc.NewServer(
		grpc.Creds(addFraming(transport)),
		grpc.ForceServerCodecV2(budgetCodec{}),
		grpc.InTapHandle(trackGRPCCall),
		grpc.MaxRecvMsgSize(weirv1.MaxMessageBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.InitialWindowSize(streamWindowBytes),
		grpc.InitialConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), // connlimit.Connection has the buffer.
		grpc.NumStreamWorkers(streamWorkerCount),
		experimental.BufferPool(weirv1.BufferPool),
		grpc.WriteBufferSize(int(min(config.MemoryBytes/writeBufferDivisor, writeBufferBytes))),
		grpc.MaxConcurrentStreams(maxConnectionStreams),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 20 * time.Second}),
		weirv1.AllowKeepalive(),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.UnaryInterceptor(server.interceptUnaryCall),
		grpc.ChainStreamInterceptor(
			server.calls.limitStreamRequests, server.checkStreamCluster, server.auditStream, server.guard.InterceptStream,
			server.calls.countStream, server.scheduleStream),
	)
	server.localConnection = newLocalConnection(server.interceptUnaryCall)
	server.logs = newLogService(config, server.guard, server.responses, server.stopping, server.stopped)
	for _, registrar := range []grpc.ServiceRegistrar{server.GRPCServer(), auditRegistrar{server.logs, server.localConnection}} {
		weirv1.RegisterLogServiceServer(registrar, server.logs)
		weirv1.RegisterAdminServiceServer(registrar, config.Admin)
	}
	grpc_health_v1.RegisterHealthServer(limitedRegistrar{limiter: server.calls, next: auditRegistrar{server.logs, server.grpcServer}},
		&healthService{isReady: server.isReady, stopping: server.stopping})
	reflection.Register(server.grpcServer)
	return server
}

// GRPCServer returns the gRPC server, on which the caller may register more services before Serve.
func (s *Server) GRPCServer() grpc.ServiceRegistrar {
	return limitedRegistrar{limiter: s.calls, next: s.guard.WrapRegistrar(auditRegistrar{s.logs, s.grpcServer})}
}

// Serve serves until ctx ends or a listener fails, and then closes both listeners. Call it once.
func (s *Server) Serve(ctx context.Context, grpcListener, httpListener net.Listener) error {
	defer close(s.stopped)
	group, ctx := errgroup.WithContext(ctx)
	grpcLimiter := s.limitListener(ctx, grpcListener, s.computeConnectionLimit(s.config.MaxGRPCConnections),
		budget.ReceivedRequests.ComputeBytes(s.config.MemoryBytes), s.calls.computeMaxCalls())
	grpcLimiter.SingleConnectionLimitBytes = weirv1.MaxMessageBytes + streamWindowBytes
	httpLimiter := s.limitListener(ctx, httpListener, s.computeConnectionLimit(s.config.MaxHTTPConnections), 0,
		s.calls.computeMaxHTTPCalls())
	httpLimiter.ShedsCalls = true
	httpServer := &http.Server{
		Handler:           s.newHTTPHandler(httpListener.Addr()),
		HTTP2:             &http2Limits,
		ConnState:         reportIdleConnection,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: handshakeTimeout,
		WriteTimeout:      httpWriteTimeout,
		ReadTimeout:       2 * time.Minute,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          newErrorLog(s.config.Logger),
	}
	serveHTTP := httpServer.Serve
	if s.config.Certificates != nil {
		httpServer.TLSConfig = s.config.Certificates.NewHTTPConfig()
		serveHTTP = func(listener net.Listener) error { return httpServer.ServeTLS(listener, "", "") }
	}
	for _, listener := range []net.Listener{grpcLimiter, grpcLimiter.ShareLimits(s.logs.tunnelListener)} {
		group.Go(func() error {
			if err := s.grpcServer.Serve(listener); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
				return fmt.Errorf("serve gRPC: %w", err)
			}
			return nil
		})
	}
	group.Go(func() error {
		if err := serveHTTP(httpLimiter); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve HTTP: %w", err)
		}
		return nil
	})
	<-ctx.Done()
	close(s.stopping)
	forceStop := time.AfterFunc(drainTimeout, func() {
		_ = httpServer.Close()
		// Stop waits for unfinished handshakes, and does not close their connections.
		grpcLimiter.CloseConnections()
		s.grpcServer.Stop()
	})
	defer forceStop.Stop()
	group.Go(func() error {
		drainContext, cancel := context.WithTimeout(context.Background(), 2*drainTimeout)
		defer cancel()
		_ = httpServer.Shutdown(drainContext) // forceStop closes the connections that remain.
		return nil
	})
	s.grpcServer.GracefulStop()
	return group.Wait()
}

// limitListener returns a limited listener, whose time limits apply until ctx ends.
func (s *Server) limitListener(
	ctx context.Context, listener net.Listener, maxConnections int, limitBytes, maxCalls int64,
) *connlimit.Listener {
	limited := connlimit.NewListener(listener, maxConnections, limitBytes, s.config.Logger)
	limited.AnonymousLimitBytes = budget.AnonymousRequests.ComputeBytes(s.config.MemoryBytes) / clientListenerCount
	limited.MaxCalls = maxCalls
	limited.CPU = s.config.CPU
	limited.HasTLS = s.config.Certificates != nil
	go limited.RunSweeps(ctx, s.config.Cluster.Catalog)
	return limited
}

// computeConnectionLimit returns the connections that a listener has memory for, up to descriptorLimit if that is set.
func (s *Server) computeConnectionLimit(descriptorLimit int) int {
	limit := int((s.config.MemoryBytes - budget.BaseBytes) / budget.BytesPerConnection)
	if descriptorLimit > 0 {
		return min(limit, descriptorLimit)
	}
	return limit
}

func (s *Server) isReady() bool {
	select {
	case <-s.stopping:
		return false
	default:
		return s.config.Cluster.Ready()
	}
}

// interceptUnaryCall runs around every unary call, whether it arrived by gRPC or by HTTP.
func (s *Server) interceptUnaryCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	if err := s.checkCallerCluster(ctx); err != nil {
		return nil, err
	}
	if err := checkRequestStrings(request); err != nil {
		return nil, err
	}
	ctx, err := s.guard.AuthorizeCall(ctx, info.FullMethod, request)
	if err != nil {
		return nil, err
	}
	if err := s.logs.clock.checkSendTimeHeader(ctx); err != nil {
		return nil, err
	}
	if err := s.logs.scheduleCall(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	recordResult := s.beginAdministrativeChange(ctx, info.FullMethod, request)
	response, err := s.listings.callHandler(ctx, info.FullMethod, request, handler)
	err = convertCallError(s.config.Cluster.Catalog(), err)
	recordResult(err)
	if err != nil {
		return nil, err
	}
	return response, nil
}
