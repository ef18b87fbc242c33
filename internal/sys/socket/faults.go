package socket

import (
	"context"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// rateQuantumBytes is what one connection transfers before the others get their share of a limited rate.
	rateQuantumBytes = 4 << 10
	// burstsPerSecond sizes a limiter's burst so that it covers the inaccuracy of a timer.
	burstsPerSecond = 200
)

// FaultyNetwork is a Network whose connections, open or future, can be slowed together. It is safe for concurrent use.
type FaultyNetwork struct {
	network               Network
	delayNanos            atomic.Int64
	sendRate, receiveRate rateLimit
}

// NewFaultyNetwork returns network without any fault.
func NewFaultyNetwork(network Network) *FaultyNetwork { return &FaultyNetwork{network: network} }

// SetDelay adds delay to all later writes.
func (n *FaultyNetwork) SetDelay(delay time.Duration) { n.delayNanos.Store(int64(delay)) }

// SetRate limits the sum of all connections to bytesPerSecond in each direction. 0 removes the limit.
func (n *FaultyNetwork) SetRate(bytesPerSecond uint64) {
	n.sendRate.setRate(bytesPerSecond)
	n.receiveRate.setRate(bytesPerSecond)
}

// Listen implements Network.
func (n *FaultyNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.network.Listen(address)
	if err != nil {
		return nil, err
	}
	return faultyListener{Listener: listener, network: n}, nil
}

// Dial implements Network.
func (n *FaultyNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return newFaultyConnection(n, connection), nil
}

type faultyListener struct {
	net.Listener
	network *FaultyNetwork
}

// Accept implements net.Listener.
func (l faultyListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newFaultyConnection(l.network, connection), nil
}

// rateLimit is one direction of a FaultyNetwork.
type rateLimit struct {
	// limiter is nil while there is no limit.
	limiter atomic.Pointer[rate.Limiter]
}

func (l *rateLimit) setRate(bytesPerSecond uint64) {
	if bytesPerSecond == 0 {
		l.limiter.Store(nil)
		return
	}
	burstBytes := min(max(bytesPerSecond/burstsPerSecond, 1), math.MaxInt32)
	l.limiter.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), int(burstBytes)))
}

// waitForQuantum waits until a part of sizeBytes may pass, and returns its size. Once ctx has ended, all of it may.
func (l *rateLimit) waitForQuantum(ctx context.Context, sizeBytes int) int {
	limiter := l.limiter.Load()
	if limiter == nil {
		return sizeBytes
	}
	quantumBytes := min(sizeBytes, rateQuantumBytes, limiter.Burst())
	if err := limiter.WaitN(ctx, quantumBytes); err != nil {
		return sizeBytes
	}
	return quantumBytes
}
