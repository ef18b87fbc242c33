package server

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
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

// recordArrival takes appends that arrived at now after delay, and reports whether they are evidence.
func (m *transitMeter) recordArrival(now, delay time.Duration) (isEvidence bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := now - m.arrivalTime
	m.arrivalTime = now
	if delay < health.ClientDelayMargin {
		m.credit = min(m.credit+min(elapsed, health.ClientDelayMargin), maxTransitCredit)
	} else {
		m.credit = max(m.credit-elapsed, 0)
	}
	return m.credit > 0
}
