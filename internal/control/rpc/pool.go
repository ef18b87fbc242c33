package rpc

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

const (
	// MaxReconnectDelay covers maxBackoff, its jitter and a connection within a region.
	MaxReconnectDelay = 400 * time.Millisecond
	maxBackoff        = 300 * time.Millisecond
	// maxResponseBytes admits the catalog of a million logs.
	maxResponseBytes = 256 << 20
	// A fixed flow-control window turns off gRPC's bandwidth probing, which adds a ping to most forwarded calls.
	windowBytes = 4 << 20
	// idleTimeout closes the connections that a join or a call to every node has left behind.
	idleTimeout = 30 * time.Second
)

// Pool holds one gRPC connection per address. Unused connections go idle by themselves.
type Pool struct {
	options []grpc.DialOption

	mutex     iolock.Mutex
	byAddress map[string]*grpc.ClientConn // nil after Close
}

// NewPool returns a pool whose calls carry header. Without transport credentials in options, it uses plaintext.
func NewPool(header credentials.PerRPCCredentials, options []grpc.DialOption) *Pool {
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithPerRPCCredentials(header),
		grpc.WithNoProxy(),
		weirv1.WithKeepalive(),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(4 * windowBytes),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxBackoff,
			},
			MinConnectTimeout: 3 * time.Second,
		}),
	}
	return &Pool{options: append(defaults, options...), byAddress: map[string]*grpc.ClientConn{}}
}

// Connect returns the shared connection to address. The caller must not close it.
func (p *Pool) Connect(address string) (*grpc.ClientConn, error) {
	p.mutex.RLock()
	connection := p.byAddress[address]
	p.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byAddress == nil {
		return nil, fmt.Errorf("%w: the node is stopping", catalogsync.ErrUnavailable)
	}
	if connection := p.byAddress[address]; connection != nil {
		return connection, nil
	}
	connection, err := p.DialAddress(address)
	if err == nil {
		p.byAddress[address] = connection
	}
	return connection, err
}

// DialAddress returns a connection outside the pool, which the caller must close.
func (p *Pool) DialAddress(address string) (*grpc.ClientConn, error) {
	connection, err := grpc.NewClient("passthrough:///"+address, p.options...)
	if err != nil {
		return nil, fmt.Errorf("connect to %q: %w", address, err)
	}
	return connection, nil
}

// Close closes the shared connections, and makes Connect fail.
func (p *Pool) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var errs []error
	for _, connection := range p.byAddress {
		errs = append(errs, connection.Close())
	}
	p.byAddress = nil
	return errors.Join(errs...)
}
