package connlimit

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

// SweepInterval is the unit of the time limits below.
const SweepInterval = 500 * time.Millisecond

const (
	// anonymousCallSweeps limits a call without a credential, and a handshake or headers above freeAnonymousBytes.
	anonymousCallSweeps = int(10 * time.Second / SweepInterval)
	// anonymousExcessSweeps replaces that for a connection while the budget of anonymous bytes is exceeded.
	anonymousExcessSweeps = int(evictionDelay / SweepInterval)
	// anonymousConnectionSweeps limits the connections beyond the anonymous ones' share. It exceeds the wait for a TLS
	// handshake, so that thousands of clients can connect together.
	anonymousConnectionSweeps = int(5 * time.Second / SweepInterval)
	// revokedCallSweeps lets a call end by itself, so that an append stream can send its last results.
	revokedCallSweeps = int(3 * time.Second / SweepInterval)
	// canceledCallSweeps follow the cancellation of a call. If it has not ended by then, its connection is closed.
	canceledCallSweeps = int(time.Second / SweepInterval)
	// stuckWriteSweeps is the time without progress after which a response's reader counts as stuck.
	stuckWriteSweeps = int(5 * time.Second / SweepInterval)

	// Anonymous connections have 1/anonymousConnectionDivisor of the connections, and at least minAnonymousConnections.
	anonymousConnectionDivisor, minAnonymousConnections = 8, 32
)

// RunSweeps enforces the time limits of calls and connections until ctx ends. getCatalog provides the valid tokens.
func (l *Listener) RunSweeps(ctx context.Context, getCatalog func() *catalog.State) {
	ticker := time.NewTicker(SweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			l.sweepConnections(getCatalog())
		case <-ctx.Done():
			return
		}
	}
}

func (l *Listener) sweepConnections(state *catalog.State) {
	stuck := make(stuckWrites)
	for _, connection := range l.listConnections() {
		if connection.sweep(state, stuck) {
			_ = connection.Close()
		}
	}
	for _, connection := range l.listExcessAnonymousConnections() {
		_ = connection.Close()
	}
	l.evictStuckReaders(stuck)
}

// listExcessAnonymousConnections counts one more sweep for each anonymous connection.
func (l *Listener) listExcessAnonymousConnections() (excess []*Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	excessCount := l.anonymous.Len() - max(l.maxConnections/anonymousConnectionDivisor, minAnonymousConnections)
	for element := l.anonymous.Front(); element != nil; element = element.Next() {
		connection := element.Value.(*Connection)
		connection.anonymousSweepCount++
		if len(excess) < excessCount && connection.anonymousSweepCount > anonymousConnectionSweeps {
			excess = append(excess, connection)
		}
	}
	return excess
}

func (c *Connection) sweep(state *catalog.State, stuck stuckWrites) (shouldClose bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stuck.addConnection(c)
	for _, call := range c.calls {
		shouldClose = call.sweep(state) || shouldClose
	}
	if c.anonymousBytes > freeAnonymousBytes {
		c.chargedSweepCount++
		isOverdue := c.expectsRequest && c.chargedSweepCount > anonymousCallSweeps
		shouldClose = shouldClose || isOverdue ||
			(c.chargedSweepCount > anonymousExcessSweeps && c.exceedsSharedAnonymousBudget())
	}
	// An idle connection of a revoked token would keep its part of the limit on connections.
	if !c.isOfNode && c.lastCaller.CheckRevocation(state) != nil {
		c.revokedSweepCount++
		shouldClose = shouldClose || (len(c.calls) == 0 && c.revokedSweepCount > revokedCallSweeps+canceledCallSweeps)
	}
	return shouldClose
}

// sweep requires the mutex of the call's connection.
func (call *Call) sweep(state *catalog.State) (shouldCloseConnection bool) {
	limit, cause := anonymousCallSweeps, context.DeadlineExceeded
	if call.isAdmitted {
		limit, cause = revokedCallSweeps, call.caller.CheckRevocation(state)
		if cause == nil {
			call.sweepCount = 0
			return false
		}
	}
	call.sweepCount++
	if call.sweepCount > limit {
		call.cancel(cause)
	}
	return call.sweepCount > limit+canceledCallSweeps
}
