package socket

import (
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// DistanceMeter finds the round trip to the farthest host that a process has dialed. The zero value is ready for use,
// and it is goroutine-safe.
type DistanceMeter struct {
	mutex sync.Mutex
	// roundTrips has the lowest for each address, so that a temporary delay is no distance.
	roundTrips map[string]time.Duration
	distance   atomic.Int64
}

// RecordConnection takes a new connection to address, whose handshake the kernel has timed.
func (m *DistanceMeter) RecordConnection(address string, connection net.Conn) {
	info, isFound := ReadTCPInfo(connection)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previous, isKnown := m.roundTrips[address]; !isFound || (isKnown && previous <= info.MinRoundTrip) {
		return
	}
	if m.roundTrips == nil {
		m.roundTrips = map[string]time.Duration{}
	}
	m.roundTrips[address] = info.MinRoundTrip
	m.distance.Store(int64(slices.Max(slices.Collect(maps.Values(m.roundTrips)))))
}

// Distance returns the round trip to the farthest host, or 0 where ReadTCPInfo has no statistics.
func (m *DistanceMeter) Distance() time.Duration { return time.Duration(m.distance.Load()) }
