package connlimit

// The limits on connections and calls presume that few other shares of memory are full. This file lowers them when the
// measured heap shows otherwise.

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// From exhaustedUsagePercent of the runtime's limit, the shrinkable shares have nothing left to give back, so
	// clients keep only 1/pressureDivisor of their limits. Refusal and eviction begin together, or else the clients that
	// hold the memory would keep all others out for good.
	exhaustedUsagePercent, pressureDivisor = 110, 8
	// One sweep closes 1/evictionDivisor of the excess, because only a later collection shows what that has freed.
	evictionDivisor = 4
)

// HeapUsage returns the memory that a collection cannot free, as a percentage of the runtime's limit. It may be nil.
type HeapUsage func() int64

func (u HeapUsage) isExhausted() bool { return u != nil && u() >= exhaustedUsagePercent }

// AllowsCount reports whether there is memory for count connections or calls of clients, whose usual limit is limit.
func (u HeapUsage) AllowsCount(count, limit int64) bool {
	return count <= limit/pressureDivisor || !u.isExhausted()
}

// evictClients closes connections of clients while memory is exhausted, beginning with those that have most calls.
func (l *Listener) evictClients() {
	if !l.HeapUsage.isExhausted() {
		return
	}
	callCounts := make(map[*Connection]int)
	totalCallCount := 0
	for _, connection := range l.listConnections() {
		if count, isOfClient := connection.countClientCalls(); isOfClient {
			callCounts[connection] = count
			totalCallCount += count
		}
	}
	// Eviction ends at half of the lowered limits, which leaves room for an operator's connection.
	excessConnectionCount := len(callCounts) - l.maxConnections/pressureDivisor/2
	excessCallCount := 0
	if l.MaxClientCalls > 0 {
		excessCallCount = totalCallCount - int(l.MaxClientCalls/pressureDivisor/2)
	}
	compareCounts := func(a, b *Connection) int { return cmp.Compare(callCounts[b], callCounts[a]) }
	endedCallCount := 0
	for closedCount, connection := range slices.SortedFunc(maps.Keys(callCounts), compareCounts) {
		if closedCount*evictionDivisor >= excessConnectionCount && endedCallCount*evictionDivisor >= excessCallCount {
			return
		}
		l.warnings.Do(func() {
			l.logger.Warn("closing client connections because the node is short of memory",
				"address", l.Addr().String(), "connections", len(callCounts), "calls", totalCallCount)
		})
		endedCallCount += callCounts[connection]
		_ = connection.Close()
	}
}

func (c *Connection) countClientCalls() (count int, isOfClient bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls), c.isAdmitted.Load() && !c.isOfNode
}
