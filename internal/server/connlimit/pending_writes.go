package connlimit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/sys/socket"
)

// minBacklogBytes in the queue of a socket, one HTTP/2 frame, mean that responses wait for the socket. With less, they
// wait for the flow control of their own streams.
const minBacklogBytes = 16 << 10

// ResponseBudget is a budget to which unsent responses are charged.
type ResponseBudget interface {
	// ComputeExcessBytes returns what stuck readers must give back, which is 0 unless other readers are refused.
	ComputeExcessBytes() int64
}

// PendingWrite is a response that the socket has not taken.
type PendingWrite struct {
	Budget    ResponseBudget
	SizeBytes int
	// OnDiscard, if not nil, is called if the call ends before EndWrite.
	OnDiscard func()

	// blockedSweepCount counts the sweeps that found no backlog in the socket. stalledSweepCount counts those since
	// the client last acknowledged a byte.
	blockedSweepCount, stalledSweepCount int
}

// BeginWrite registers write until EndWrite. call may be nil.
func (call *Call) BeginWrite(write *PendingWrite) {
	if call == nil {
		return
	}
	call.connection.mutex.Lock()
	hasEnded := call.hasEnded
	if !hasEnded {
		call.writes = append(call.writes, write)
	}
	call.connection.mutex.Unlock()
	if hasEnded && write.OnDiscard != nil {
		write.OnDiscard()
	}
}

// EndWrite may be repeated. call may be nil.
func (call *Call) EndWrite(write *PendingWrite) {
	if call == nil {
		return
	}
	call.connection.mutex.Lock()
	defer call.connection.mutex.Unlock()
	call.writes = slices.DeleteFunc(call.writes, func(other *PendingWrite) bool { return other == write })
}

// stuckWrites holds, for each budget and connection, the bytes that were blocked or stalled for stuckWriteSweeps.
// Responses that wait only for a slow link are not stuck: their readers would reconnect, and none would ever finish.
type stuckWrites map[ResponseBudget]map[*Connection]int64

// addConnection counts one more sweep for the writes of c. It requires the mutex of c.
func (s stuckWrites) addConnection(c *Connection) {
	var writes []*PendingWrite
	for _, call := range c.calls {
		writes = append(writes, call.writes...)
	}
	if len(writes) == 0 {
		return
	}
	info, _ := socket.ReadTCPInfo(c.Conn) // Without statistics, the age of a write decides.
	hasProgress := info.AcknowledgedBytes != c.acknowledgedBytes
	c.acknowledgedBytes = info.AcknowledgedBytes
	for _, write := range writes {
		if info.QueuedBytes < minBacklogBytes {
			write.blockedSweepCount++
		}
		write.stalledSweepCount++
		if hasProgress {
			write.stalledSweepCount = 0
		}
		if max(write.blockedSweepCount, write.stalledSweepCount) > stuckWriteSweeps {
			if s[write.Budget] == nil {
				s[write.Budget] = make(map[*Connection]int64)
			}
			s[write.Budget][c] += int64(write.SizeBytes)
		}
	}
}

// evictStuckReaders closes connections, largest first, because gRPC cannot drop the queued responses of one stream.
func (l *Listener) evictStuckReaders(stuck stuckWrites) {
	for budget, sizes := range stuck {
		excessBytes := budget.ComputeExcessBytes()
		compareSizes := func(a, b *Connection) int { return cmp.Compare(sizes[b], sizes[a]) }
		for _, connection := range slices.SortedFunc(maps.Keys(sizes), compareSizes) {
			if excessBytes <= 0 {
				break
			}
			l.warnings.Do(func() {
				l.logger.Warn("closing a client connection that does not read its responses",
					"client", connection.RemoteAddr().String(), "unsent_bytes", sizes[connection])
			})
			excessBytes -= sizes[connection]
			_ = connection.Close()
		}
	}
}
