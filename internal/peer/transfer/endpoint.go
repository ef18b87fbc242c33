package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	maxServedStreams = 1024
	// receiverTimeout is long because a receiver with a slow disk stops reading for a while. It also ends
	// abandoned streams, and must exceed streamIdleTimeout.
	receiverTimeout     = 30 * time.Second
	supervisionInterval = 100 * time.Millisecond
)

// Config configures an Endpoint.
type Config struct {
	Transport *transport.Transport
	// PeerStatus is liveness.Monitor.Peer.
	PeerStatus func(node ids.NodeID) liveness.PeerStatus
	// GetHealth returns the verdict on a peer.
	GetHealth func(node ids.NodeID) health.Report
	// Scheduler is that of the node's disk. It paces both ends of a transfer.
	Scheduler *iosched.Scheduler
	// ProgressTimeout is how long a transfer may move no bytes. The default is 3 s.
	ProgressTimeout time.Duration
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Handler answers the request in body, usually with Endpoint.Respond. An error closes the stream.
type Handler func(stream *transport.Stream, body []byte) error

// Endpoint is one node's end of all transfers. Its methods are safe for concurrent use after Start.
type Endpoint struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	warnings   rate.Sometimes
	startTime  time.Time
	handlers   map[RequestKind]Handler

	streams                  streamPool
	imports                  importMeter
	moveLimiter              *rate.Limiter
	pipelineCount, pullCount atomic.Int64

	// mutex guards the next fields, and is never held across I/O.
	mutex   sync.Mutex
	sources map[ids.NodeID]*sourceNode
	claims  map[*Claim]struct{}
}

// New returns an Endpoint that serves no request before Start.
func New(config Config) *Endpoint {
	config.ProgressTimeout = cmp.Or(config.ProgressTimeout, 3*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	e := &Endpoint{
		config:      config,
		startTime:   time.Now(),
		moveLimiter: rate.NewLimiter(rate.Inf, MinChunkBytes),
		warnings:    rate.Sometimes{First: 1, Interval: 10 * time.Second},
		handlers:    make(map[RequestKind]Handler),
		streams:     streamPool{transport: config.Transport},
		sources:     make(map[ids.NodeID]*sourceNode),
		claims:      make(map[*Claim]struct{}),
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	return e
}

// SetHandler must precede Start.
func (e *Endpoint) SetHandler(kind RequestKind, handler Handler) { e.handlers[kind] = handler }

// Start makes e the only acceptor of the transport's streams.
func (e *Endpoint) Start() {
	e.goroutines.Go(e.acceptStreams)
	e.goroutines.Go(e.superviseSources)
}

// Close waits until no Handler runs. The caller first ends its own calls of Pull.
func (e *Endpoint) Close() {
	e.cancel()
	e.goroutines.Wait()
	e.streams.closeIdle(func(idleStream) bool { return true })
}

// superviseSources interrupts the claims of failed sources and expires idle streams.
func (e *Endpoint) superviseSources() {
	for {
		select {
		case <-timer.AfterAligned(supervisionInterval):
		case <-e.ctx.Done():
			return
		}
		e.interruptClaims()
		e.streams.closeIdle(func(s idleStream) bool { return time.Since(s.since) > streamIdleTimeout })
	}
}

func (e *Endpoint) acceptStreams() {
	streamSlots := make(chan struct{}, maxServedStreams)
	for {
		stream, err := e.config.Transport.AcceptStream(e.ctx)
		if err != nil {
			return
		}
		select {
		case streamSlots <- struct{}{}:
			e.goroutines.Go(func() {
				if err := e.serveStream(stream); errors.Is(err, transport.ErrMalformed) {
					e.warnings.Do(func() {
						e.config.Logger.Warn("transfer request rejected", "peer", stream.Peer(), "error", err)
					})
				}
				<-streamSlots
			})
		default:
			stream.Close()
		}
	}
}

// serveStream answers requests until the stream fails.
func (e *Endpoint) serveStream(stream *transport.Stream) error {
	defer stream.Close()
	defer context.AfterFunc(e.ctx, stream.Close)()
	stream.SetProgressTimeout(receiverTimeout)
	for {
		body, err := stream.ReadFrame()
		if err != nil {
			return err
		}
		handler := e.handlers[getRequestKind(body)]
		if handler == nil {
			return fmt.Errorf("%w: request has the unknown kind=%d", transport.ErrMalformed, getRequestKind(body))
		}
		if err := handler(stream, body); err != nil {
			return err
		}
	}
}
