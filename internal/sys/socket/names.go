package socket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// refreshTimeout is how long after its start a lookup delays the callers that could use the previous answer.
const refreshTimeout = 100 * time.Millisecond

// ResolvingNetwork is a Network that keeps working while its name servers are slow or down. A lookup outlives the call
// that started it, and a name's last answer stands in for one that is late or has failed. Only an answer that the name
// does not exist ends that. Its memory grows with the number of names, which the catalog bounds.
type ResolvingNetwork struct {
	Network
	lookUpHost func(ctx context.Context, name string) ([]string, error)

	mutex sync.Mutex
	names map[string]*resolvedName
}

// resolvedName is guarded by ResolvingNetwork.mutex.
type resolvedName struct {
	// hosts is the last answer, and err the error of the last lookup.
	hosts []string
	err   error
	// done is nil, or is closed when the lookup that began at startTime ends.
	done      chan struct{}
	startTime time.Time
}

// NewResolvingNetwork returns network with the names resolved by lookUpHost, which must end by itself.
func NewResolvingNetwork(network Network, lookUpHost func(context.Context, string) ([]string, error)) *ResolvingNetwork {
	return &ResolvingNetwork{Network: network, lookUpHost: lookUpHost, names: map[string]*resolvedName{}}
}

// LookupHost returns the IP addresses of name. The caller must not modify them.
func (n *ResolvingNetwork) LookupHost(ctx context.Context, name string) ([]string, error) {
	if _, err := netip.ParseAddr(name); err == nil || name == "" {
		return []string{name}, nil
	}
	n.mutex.Lock()
	entry := n.startLookup(name)
	done := entry.done
	var refreshExpired <-chan time.Time
	if len(entry.hosts) > 0 {
		refreshExpired = time.After(time.Until(entry.startTime.Add(refreshTimeout)))
	}
	n.mutex.Unlock()

	select {
	case <-done:
	case <-refreshExpired:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: name, Err: ctx.Err().Error(), UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(entry.hosts) > 0 {
		return entry.hosts, nil
	}
	return nil, entry.err
}

// startLookup returns the entry of name with a running lookup. It requires n.mutex.
func (n *ResolvingNetwork) startLookup(name string) *resolvedName {
	entry := n.names[name]
	if entry == nil {
		entry = &resolvedName{}
		n.names[name] = entry
	}
	if entry.done != nil {
		return entry
	}
	entry.done = make(chan struct{})
	entry.startTime = time.Now()
	go func() {
		hosts, err := n.lookUpHost(context.Background(), name)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if dnsError, isDNSError := errors.AsType[*net.DNSError](err); err == nil || (isDNSError && dnsError.IsNotFound) {
			entry.hosts = hosts
		}
		entry.err = err
		close(entry.done)
		entry.done = nil
	}()
	return entry
}

// Dial connects to the first address of the host that accepts. The addresses share the time until the deadline of ctx.
func (n *ResolvingNetwork) Dial(ctx context.Context, address string) (connection net.Conn, err error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := n.LookupHost(ctx, name)
	for index, host := range hosts {
		attemptContext, cancel := ctx, func() {}
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			attemptContext, cancel = context.WithTimeout(ctx, time.Until(deadline)/time.Duration(len(hosts)-index))
		}
		connection, err = n.Network.Dial(attemptContext, net.JoinHostPort(host, port))
		cancel()
		if err == nil {
			break
		}
	}
	return connection, err
}
