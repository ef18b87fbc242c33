package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/server"
	"github.com/saltmarsh/weir/internal/server/kafka/batch"
	"github.com/saltmarsh/weir/internal/server/kafka/group"
	"github.com/saltmarsh/weir/internal/sys/socket"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// bufferBytesPerDecompressor derives the number of concurrent decompressions from Config.BufferBytes.
	bufferBytesPerDecompressor = 8 << 20
	maxDecompressors           = 8
	acceptRetryDelay           = 50 * time.Millisecond
)

// Config holds a Server's dependencies and limits. All fields but TLS are required.
type Config struct {
	Cluster *cluster.Cluster
	// Gateway provides the rights, limits and services that all protocols share.
	Gateway *server.Gateway
	// TLS is not nil exactly if the cluster requires tokens.
	TLS            *tls.Config
	MaxAppendBytes int
	// BufferBytes is the share budget.GatewayDecodedRequests. The limits on requests are proportional to it.
	BufferBytes int64
	// GroupBytes is the share budget.ConsumerGroups.
	GroupBytes int64
	// AutomaticPartitionCount is that of a topic that a Metadata request creates. 0 creates none.
	AutomaticPartitionCount int
	Logger                  *slog.Logger
}

// Server serves Kafka clients.
type Server struct {
	config Config
	groups *group.Service
	// admin needs a context from call.addToken.
	admin weirv1.AdminServiceClient
	// workspaces holds those that are not in use.
	workspaces chan *batch.Workspace
	// fetchDecompressions bounds the batches that fetches are decompressing.
	fetchDecompressions *semaphore.Weighted
	// decodingBytes has a unit acquired for each byte that kmsg is decoding.
	decodingBytes *semaphore.Weighted
	admission     admissionQueues
	pauses        pauseDetector
	producerIDs   producerIDSource
	warnings      rate.Sometimes
	refusals      refusalLimits
	readFailures  readFailureTable
}

// New returns a server that has not started.
func New(config Config) *Server {
	decompressorCount := min(max(config.BufferBytes/bufferBytesPerDecompressor, 1), maxDecompressors)
	admission := newAdmissionQueues(config.BufferBytes)
	s := &Server{
		config:     config,
		groups:     newGroupService(config, admission.cursorMetadata),
		admin:      weirv1.NewAdminServiceClient(config.Gateway.Services),
		workspaces: make(chan *batch.Workspace, decompressorCount),
		admission:  admission,
		warnings:   rate.Sometimes{Interval: 10 * time.Second},
	}
	s.refusals.setInterval(refusalLogInterval)
	s.decodingBytes = semaphore.NewWeighted(int64(s.getMaxRequestBytes()))
	s.fetchDecompressions = semaphore.NewWeighted(decompressorCount)
	for range decompressorCount {
		s.workspaces <- new(batch.Workspace)
	}
	return s
}

// Serve serves until ctx ends or listener fails, and then closes listener and all connections.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.groups.Close()
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections.Go(func() { s.pauses.probeUntilDone(ctx) })
	connections.Go(func() { s.groups.LoadGroupsUntilDone(ctx) })
	listener = socket.SetKeepalive(listener, keepalive)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	limited := s.config.Gateway.LimitListener(ctx, listener)
	for {
		accepted, err := limited.AcceptSocket()
		switch {
		case err == nil:
			connections.Go(func() { s.serveConnection(ctx, accepted) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("serve Kafka: %w", err)
		default:
			s.warnings.Do(func() { s.config.Logger.Warn("cannot accept a Kafka connection", "error", err) })
			timer.Wait(ctx, acceptRetryDelay)
		}
	}
}
