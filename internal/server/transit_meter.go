package server

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/server/connlimit"
)

// maxTransitCredit is longer than the classifier needs for a verdict.
const maxTransitCredit = 2 * time.Second

// transitMeter decides whether the delay of a stream's appends is evidence about this node. A distant publisher, or one
// that saturates its own link, is late from the start under any leader. So lateness counts only for as long as the
// stream has been timely before.
type transitMeter struct {
	mutex       sync.Mutex
	arrivalTime time.Duration
	// credit is from 0 to maxTransitCredit.
	credit time.Duration
}

// recordArrival takes appends that arrived at now after delay, and reports whether they are evidence. Those that
// have waited for queueDelay behind other clients say nothing about the network, nor do the late ones that follow.
func (m *transitMeter) recordArrival(now, delay, queueDelay time.Duration) (isEvidence bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := now - m.arrivalTime
	m.arrivalTime = now
	switch {
	case queueDelay >= connlimit.LongQueueDelay:
		m.credit = 0
	case delay < health.ClientDelayMargin:
		m.credit = min(m.credit+min(elapsed, health.ClientDelayMargin), maxTransitCredit)
	default:
		m.credit = max(m.credit-elapsed, 0)
	}
	return m.credit > 0
}
