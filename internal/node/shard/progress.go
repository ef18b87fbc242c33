package shard

import (
	"sync/atomic"
	"time"
)

const (
	// longIteration is the duration from which an iteration counts as overload.
	longIteration = 50 * time.Millisecond
	// queueDelayGrowth makes the queue delay rise while long iterations take more than its inverse of the time.
	queueDelayGrowth = 3
	// maxQueueDelay keeps retransmissions going under lasting overload.
	maxQueueDelay = 5 * time.Second
)

// progressMeter tells a stuck event loop from a busy one. Peers suspect the first. For the second they extend their
// timeouts, because their elections would add to its work. Only the loop writes; any goroutine may read.
type progressMeter struct {
	// advancedAt is when the running iteration last advanced, or 0 between iterations.
	advancedAt atomic.Int64
	// drainTime is when the queue delay will have fallen to 0. Most waiting messages are in socket buffers, so their
	// age is unknown, but it cannot exceed the duration of the overload.
	drainTime atomic.Int64
	// startTime and startDelay are the time and the queue delay at the start of the running iteration.
	startTime, startDelay time.Duration
}

func (m *progressMeter) beginIteration(now time.Duration) {
	m.startTime, m.startDelay = now, m.getQueueDelay(now)
	m.advancedAt.Store(int64(now))
}

// advance may be called by concurrent shards. An iteration with few inputs never calls it, so a pause of the process
// is not taken for overload.
func (m *progressMeter) advance(now time.Duration) {
	m.advancedAt.Store(int64(now))
	if elapsed := now - m.startTime; elapsed >= longIteration {
		m.drainTime.Store(int64(now + min(m.startDelay+(queueDelayGrowth-1)*elapsed, maxQueueDelay)))
	}
}

func (m *progressMeter) endIteration() { m.advancedAt.Store(0) }

func (m *progressMeter) getQueueDelay(now time.Duration) time.Duration {
	return max(time.Duration(m.drainTime.Load())-now, 0)
}

func (m *progressMeter) getStall(now time.Duration) time.Duration {
	if advancedAt := m.advancedAt.Load(); advancedAt != 0 {
		return max(now-time.Duration(advancedAt), 0)
	}
	return 0
}
