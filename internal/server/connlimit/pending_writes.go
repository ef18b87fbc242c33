package connlimit

import (
	"cmp"
	"maps"
	"slices"
)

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

	sweepCount int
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

// stuckWrites holds, for each budget and connection, the bytes that have waited for stuckWriteSweeps.
type stuckWrites map[ResponseBudget]map[*Connection]int64

// addCall counts one more sweep for the writes of call. It requires the mutex of the call's connection.
func (s stuckWrites) addCall(call *Call) {
	for _, write := range call.writes {
		write.sweepCount++
		if write.sweepCount > stuckWriteSweeps {
			if s[write.Budget] == nil {
				s[write.Budget] = make(map[*Connection]int64)
			}
			s[write.Budget][call.connection] += int64(write.SizeBytes)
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
