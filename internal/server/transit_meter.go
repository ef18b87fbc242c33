package server

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/server/connlimit"
)

// maxTransitCredit is longer than the classifier needs for a verdict.
const maxTransitCredit = 2 * time.Second

// sendTimeJitter allows for goroutines of a publisher that enqueue appends in another order than they read the time.
const sendTimeJitter = 20 * time.Millisecond

// transitMeter decides whether the delay of a stream's appends is evidence about this node. A distant publisher, or one
// that saturates its own link, is late from the start under any leader. So lateness counts only for as long as the
// stream has been timely before.
type transitMeter struct {
	mutex sync.Mutex
	// arrivalTime and delay are those of the latest appends.
	arrivalTime, delay time.Duration
	// credit is from 0 to maxTransitCredit.
	credit time.Duration
}

// recordArrival takes appends that arrived at now after delay, and reports whether they are evidence. Those that
// have waited for queueDelay behind other clients say nothing about the network, nor do the late ones that follow.
// The same holds for a delay that begins with an earlier send time than the previous one: the publisher has taken a
// reading of this node's clock that had waited on its own link. See nodeclock.Clock.
func (m *transitMeter) recordArrival(now, delay, queueDelay time.Duration) (isEvidence bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := now - m.arrivalTime
	hasSendTimeDecreased := m.delay < health.ClientDelayMargin && delay-m.delay > elapsed+sendTimeJitter
	m.arrivalTime = now
	m.delay = delay
	switch {
	case queueDelay >= connlimit.LongQueueDelay:
		m.credit = 0
	case delay < health.ClientDelayMargin:
		m.credit = min(m.credit+min(elapsed, health.ClientDelayMargin), maxTransitCredit)
	case hasSendTimeDecreased:
		m.credit = 0
	default:
		m.credit = max(m.credit-elapsed, 0)
	}
	return m.credit > 0
}
