package network

import (
	"context"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	firstSYNTimeout = time.Second
	// keepAliveInterval is the default of package net.
	keepAliveInterval = 15 * time.Second
)

// Process owns sockets on one host. It implements socket.Network.
type Process struct {
	network             *Network
	host                *host
	isFrozen, hasExited bool
}

// StartProcess powers the host on if necessary, and returns a new process on it.
func (n *Network) StartProcess(hostName string) *Process {
	p := &Process{network: n}
	n.applyChange(func() {
		p.host = n.getHost(hostName)
		p.host.isPoweredOff = false
	})
	return p
}

// SetFrozen stops or resumes the reads and writes of the process. Its host still accepts connections and bytes.
func (p *Process) SetFrozen(isFrozen bool) { p.network.applyChange(func() { p.isFrozen = isFrozen }) }

// Exit closes the sockets of the process, and fails its later calls. The host still sends what has been written.
func (p *Process) Exit() {
	p.network.applyChange(func() { p.closeSockets((*connection).closeInOrder) })
}

// LosePower is Exit, but the host is silent until the next StartProcess. Then it answers the segments of the old
// connections with resets.
func (p *Process) LosePower() {
	p.network.applyChange(func() {
		p.host.isPoweredOff = true
		p.closeSockets((*connection).closeSilently)
	})
}

func (p *Process) closeSockets(closeConnection func(*connection)) {
	p.hasExited = true
	p.isFrozen = false
	for _, l := range p.host.listeners {
		if l.process == p {
			l.stopListening()
		}
	}
	for outbound := range p.network.pipes {
		if outbound.sender.process == p {
			closeConnection(outbound.sender)
		}
	}
}

// Listen accepts connections at address, whose host must be that of the process.
func (p *Process) Listen(address string) (net.Listener, error) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	hostName, _, err := net.SplitHostPort(address)
	switch {
	case err != nil:
	case p.hasExited:
		err = net.ErrClosed
	case hostName != p.host.name:
		err = syscall.EADDRNOTAVAIL
	case p.host.listeners[address] != nil:
		err = syscall.EADDRINUSE
	default:
		l := &listener{process: p, address: socketAddress(address), changed: sync.NewCond(&p.network.mutex)}
		p.host.listeners[address] = l
		return l, nil
	}
	return nil, wrapError("listen", socketAddress(address), err)
}

// dialHost connects to address in one round trip. It retransmits while either direction is blocked.
func (p *Process) dialHost(ctx context.Context, hostName, address string) (net.Conn, error) {
	n := p.network
	n.mutex.Lock()
	outbound := n.findRoute(p.host, n.getHost(hostName))
	inbound := n.findRoute(n.getHost(hostName), p.host)
	delay := n.computeRoundTrip(&outbound, &inbound)
	n.mutex.Unlock()
	for timeout := firstSYNTimeout; timer.Wait(ctx, delay); timeout = doubleTimeout(timeout) {
		c, err := p.tryConnect(socketAddress(address), outbound, inbound)
		if err != nil {
			return nil, wrapError("dial", socketAddress(address), err)
		}
		if c != nil {
			return c, nil
		}
		delay = timeout
	}
	return nil, wrapError("dial", socketAddress(address), ctx.Err())
}

func (n *Network) computeRoundTrip(outbound, inbound *route) time.Duration {
	return 2*n.BaseDelay + outbound.sumDelays() + inbound.sumDelays()
}

// tryConnect returns neither a connection nor an error if no answer arrives.
func (p *Process) tryConnect(address socketAddress, outbound, inbound route) (*connection, error) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	l := outbound.to.listeners[string(address)]
	switch {
	case p.hasExited:
		return nil, net.ErrClosed
	case p.isFrozen || outbound.isDropping() || outbound.isHolding() || inbound.isDropping() || inbound.isHolding():
		return nil, nil
	case l == nil || outbound.isRefusing(address):
		return nil, syscall.ECONNREFUSED
	}
	p.host.lastPort++
	localAddress := socketAddress(net.JoinHostPort(p.host.name, strconv.Itoa(p.host.lastPort)))
	dialed := newConnection(p, localAddress, outbound)
	accepted := newConnection(l.process, address, inbound)
	dialed.attachPeer(accepted)
	accepted.attachPeer(dialed)
	l.backlog = append(l.backlog, accepted)
	l.changed.Signal()
	return dialed, nil
}

type socketAddress string

func (socketAddress) Network() string  { return "tcp" }
func (a socketAddress) String() string { return string(a) }

func wrapError(operation string, address socketAddress, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: address, Err: err}
}
