package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	streamWindowBytes     = 2 << 20
	connectionWindowBytes = 16 << 20
	socketBufferBytes     = 64 << 10
	maxBatchInterval      = 100 * time.Millisecond
)

// DefaultBatchInterval is the default of WithBatchInterval.
const DefaultBatchInterval = 200 * time.Microsecond

// DefaultDirectRate is the default of WithDirectRate.
const DefaultDirectRate = 200

// Option changes a default of New.
type Option func(*config)

type config struct {
	appendTimeout      time.Duration
	requestTimeout     time.Duration
	silenceTimeout     time.Duration
	batchInterval      time.Duration
	bufferBytes        int64
	directRate         float64
	retriesEnabled     bool
	compressionEnabled bool
	tls                *tls.Config
	authorityPath      string
	token              *tokenSource
	// dial is nil without WithDialer.
	dial func(context.Context, string) (net.Conn, error)
}

// WithAppendTimeout limits the duration of one append, retries included. An earlier deadline of the
// append's context takes precedence. The default is 2s.
func WithAppendTimeout(timeout time.Duration) Option {
	return func(c *config) { c.appendTimeout = timeout }
}

// WithRequestTimeout limits the duration of one read, key lookup or cursor call, retries included. The
// default is 10s. It does not apply to Admin, or to a Reader that waits for new records.
func WithRequestTimeout(timeout time.Duration) Option {
	return func(c *config) { c.requestTimeout = timeout }
}

// WithSilenceTimeout sets how long a node may send nothing, while a call waits for it, before the client
// disconnects and tries the other replicas. An append that a live node leaves unanswered is retried after
// twice this time. The default is 500ms and the minimum is 200ms, two heartbeat intervals.
func WithSilenceTimeout(timeout time.Duration) Option {
	return func(c *config) { c.silenceTimeout = timeout }
}

// WithBatchInterval sets the minimum average time between two writes of appends to one node. An append
// that follows a pause of this length, or the node's last answer, is sent at once. The default is 200µs and
// the maximum is 100ms; 0 gives the lowest latency and costs more CPU time.
// With any other value, a busy node also makes the client send together with its other publishers, every 2 to 8ms.
// journal/client-batching.md has the measurements.
func WithBatchInterval(interval time.Duration) Option {
	return func(c *config) { c.batchInterval = interval }
}

// WithDirectRate sets the appends per second from which the client connects to the leaders in a cluster with many
// clients. Below it, and after any failure, an entry node forwards its appends. The default is 200, and a twentieth
// of it applies among up to about 600 publishers. A lower rate saves
// that hop, and costs each node a connection to the client; journal/entry-nodes.md has the measurements.
func WithDirectRate(appendsPerSecond float64) Option {
	return func(c *config) { c.directRate = appendsPerSecond }
}

// WithBufferBytes limits the total size of the appends that have not completed. One log can use half of
// it. Past either limit, an append fails at once with ErrBusy. The default is 256 MiB.
func WithBufferBytes(limitBytes int64) Option {
	return func(c *config) { c.bufferBytes = limitBytes }
}

// WithCompression says whether an append of at least 16 KiB is sent and stored with zstd, if that saves a quarter of its bytes
// and the cluster has version 4. The goroutine that submits the append compresses it. The default is true.
func WithCompression(isEnabled bool) Option {
	return func(c *config) { c.compressionEnabled = isEnabled }
}

// WithoutRetries makes each append fail at its first busy or unknown result, and sends appends without
// sequence numbers, so that a redirect can reorder them. It is off by default because a failover then
// fails appends. Turn it on to measure a server's overload behaviour; see journal/client-retries.md.
func WithoutRetries() Option {
	return func(c *config) { c.retriesEnabled = false }
}

// WithTLS connects with TLS. A nil tlsConfig selects the default, plain TCP.
func WithTLS(tlsConfig *tls.Config) Option {
	return func(c *config) { c.tls = tlsConfig }
}

// WithAuthorityFile connects with TLS and trusts the CA certificates in the PEM file at path. The file is read again
// for each new connection, so the client follows a change of the CA. It replaces the RootCAs of WithTLS, unless path
// is empty.
func WithAuthorityFile(path string) Option {
	return func(c *config) { c.authorityPath = path }
}

// WithDialer opens every connection through dial, for a tunnel or an in-memory network. address is HOST:PORT, as given
// to New or advertised by a node. The client adds TLS itself. A nil dial selects the default, TCP.
func WithDialer(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(c *config) { c.dial = dial }
}

// maxAppendTimeout keeps a deadline, and StreamAppend.timeout_ms, from overflowing.
const maxAppendTimeout = math.MaxUint32 * time.Millisecond

func newConfig(options []Option) (config, error) {
	c := config{
		appendTimeout:      weirv1.DefaultAppendTimeout,
		requestTimeout:     10 * time.Second,
		silenceTimeout:     500 * time.Millisecond,
		batchInterval:      DefaultBatchInterval,
		bufferBytes:        256 << 20,
		retriesEnabled:     true,
		compressionEnabled: true,
		directRate:         DefaultDirectRate,
	}
	for _, option := range options {
		option(&c)
	}
	if err := c.token.validate(); err != nil {
		return c, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	c.appendTimeout = min(c.appendTimeout, maxAppendTimeout)
	const minSilenceTimeout = 2 * weirv1.AppendHeartbeatInterval
	switch {
	case c.appendTimeout <= 0:
		return c, fmt.Errorf("%w: append timeout %v is not positive", ErrInvalid, c.appendTimeout)
	case c.requestTimeout <= 0:
		return c, fmt.Errorf("%w: request timeout %v is not positive", ErrInvalid, c.requestTimeout)
	case c.silenceTimeout < minSilenceTimeout:
		return c, fmt.Errorf("%w: silence timeout %v is below %v", ErrInvalid, c.silenceTimeout, minSilenceTimeout)
	case c.batchInterval < 0 || c.batchInterval > maxBatchInterval:
		return c, fmt.Errorf("%w: batch interval %v is not between 0 and %v",
			ErrInvalid, c.batchInterval, maxBatchInterval)
	case !(c.directRate > 0):
		return c, fmt.Errorf("%w: direct rate %v is not positive", ErrInvalid, c.directRate)
	case c.bufferBytes <= 0:
		return c, fmt.Errorf("%w: buffer size %d is not positive", ErrInvalid, c.bufferBytes)
	}
	if _, err := c.loadTLSConfig(); err != nil {
		return c, fmt.Errorf("%w: authority file: %w", ErrInvalid, err)
	}
	return c, nil
}

func (c *config) buildCredentials() credentials.TransportCredentials {
	if c.tls == nil && c.authorityPath == "" {
		return insecure.NewCredentials()
	}
	return reloadingCredentials{TransportCredentials: credentials.NewTLS(c.tls), config: c}
}

func (c *config) buildDialOptions(transport credentials.TransportCredentials) []grpc.DialOption {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transport),
		grpc.WithDisableServiceConfig(),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(socketBufferBytes),
		experimental.WithBufferPool(weirv1.BufferPool),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(weirv1.MaxMessageBytes)),
	}
	if c.dial != nil {
		options = append(options, grpc.WithContextDialer(c.dial))
	}
	if c.token.loadToken() != "" {
		options = append(options, grpc.WithPerRPCCredentials(c.token))
	}
	return options
}
