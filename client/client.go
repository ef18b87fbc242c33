package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/outcomes"
)

// Client is a connection to a weir cluster. It keeps up to about 1 KiB for each log name that it has
// used, until Close.
type Client struct {
	config    config
	startTime time.Time
	// lifetime ends at Close, and with it every goroutine in goroutines.
	lifetime    context.Context
	endLifetime context.CancelFunc
	goroutines  sync.WaitGroup

	adminConnection *grpc.ClientConn
	resolver        *routeResolver
	entries         *entrySet
	binding         clusterBinding
	producers       sync.Map // Log name to *producer.
	logNames        sync.Map // Log ID to name.
	// slowDownlinkExpiry is the time.Duration until which every path counts as too slow for the client's reads.
	slowDownlinkExpiry  atomic.Int64
	hasOutcomes         signal
	hasUnreportedMisses atomic.Bool
	registrations       weirv1.RegistrationPolicy
	closed              atomic.Bool
	compressors         compressorPool

	// Every append writes bufferedBytes and reads the fields above, so they must not share a cache line.
	_             cpu.CacheLinePad
	bufferedBytes atomic.Int64
	outcomes      outcomes.Counter
	closedLoop    closedLoopDetector

	nodesMutex sync.Mutex
	nodes      map[string]*node
	// nodeOrder lists the servers given to New first, then the nodes learned from routes.
	nodeOrder []*node
}

// New returns a client of the cluster that has a node at any of servers, given as HOST:PORT. It does not
// wait for a connection.
func New(servers []string, options ...Option) (*Client, error) {
	settings, err := newConfig(options)
	if err != nil {
		return nil, err
	}
	adminConnection, err := connectToAny(servers, &settings)
	if err != nil {
		return nil, err
	}
	c := &Client{
		config: settings, startTime: time.Now(), adminConnection: adminConnection, nodes: make(map[string]*node),
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.resolver = newRouteResolver(c)
	c.entries = newEntrySet(c)
	for _, address := range servers {
		c.binding.servers = append(c.binding.servers, c.getNode(address))
	}
	c.binding.reportedIDs = make(map[*node]string)
	c.hasOutcomes = newSignal()
	c.goroutines.Go(c.resolver.local.run)
	c.goroutines.Go(c.resolver.synchronizing.run)
	c.goroutines.Go(c.reportOutcomes)
	return c, nil
}

// connectToAny returns a connection that uses the first of servers that completes a handshake.
func connectToAny(servers []string, settings *config) (*grpc.ClientConn, error) {
	if len(servers) == 0 {
		return nil, fmt.Errorf("%w: servers is empty", ErrInvalid)
	}
	var state resolver.State
	for _, address := range servers {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("%w: server %q is not HOST:PORT", ErrInvalid, address)
		}
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address, ServerName: host})
	}
	addresses := manual.NewBuilderWithScheme("weir")
	addresses.InitialState(state)
	reconnect := grpc.ConnectParams{
		Backoff: backoff.Config{
			BaseDelay: reconnectDelay, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second,
		},
		MinConnectTimeout: connectTimeout,
	}
	options := append(settings.buildDialOptions(settings.buildCredentials()), grpc.WithUnaryInterceptor(addSendTime),
		grpc.WithResolvers(addresses), grpc.WithConnectParams(reconnect), weirv1.WithKeepalive())
	return grpc.NewClient("weir:///"+servers[0], options...)
}

// Admin returns the administration API, on a connection to any reachable server given to New. Its calls
// are not retried, have no default deadline and return gRPC statuses; see weirv1.ExtractError.
func (c *Client) Admin() weirv1.AdminServiceClient {
	return weirv1.NewAdminServiceClient(c.adminConnection)
}

// Close fails the appends that have not completed and releases the connections. It must not be called
// from an append's callback.
func (c *Client) Close() error {
	c.nodesMutex.Lock()
	wasClosed := c.closed.Swap(true)
	c.nodesMutex.Unlock()
	if wasClosed {
		return nil
	}
	c.producers.Range(func(_, value any) bool {
		value.(*producer).close()
		return true
	})
	c.reportFinalMisses()
	c.entries.close()
	c.endLifetime()
	c.goroutines.Wait()
	return c.adminConnection.Close()
}

// getTime returns the monotonic time since New, in which the client keeps all deadlines.
func (c *Client) getTime() time.Duration { return time.Since(c.startTime) }

func (c *Client) getProducer(log string) *producer {
	value, found := c.producers.Load(log)
	if !found {
		value, _ = c.producers.LoadOrStore(log, newProducer(c, log))
	}
	return value.(*producer)
}

func (c *Client) getNode(address string) *node {
	c.nodesMutex.Lock()
	defer c.nodesMutex.Unlock()
	target := c.nodes[address]
	if target == nil {
		target = &node{
			client: c, address: address, demand: newSignal(), needsTrial: newSignal(),
			busyRetries: make(chan struct{}, maxBusyRetries),
		}
		c.nodes[address] = target
		c.nodeOrder = append(c.nodeOrder, target)
		if !c.closed.Load() {
			c.goroutines.Go(target.run)
			c.goroutines.Go(target.runTrials)
		}
	}
	return target
}

// listNodes returns a slice that the caller must not modify.
func (c *Client) listNodes() []*node {
	c.nodesMutex.Lock()
	defer c.nodesMutex.Unlock()
	return c.nodeOrder
}
