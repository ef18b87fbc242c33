package transfer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
)

// The cost of a source is the number of requests that it serves, plus these terms and those of the caller.
const (
	// costSlow applies to a source whose rate is below 1/slowRateDivisor of another's.
	costSlow        = 50
	slowRateDivisor = 4
	costUnhealthy   = 100
	// stalledFsyncDelay makes a source count as unhealthy a second before the verdict on its disk.
	stalledFsyncDelay = 150 * time.Millisecond
	// CostFailed applies for a recent failure of any stream to the node.
	CostFailed = 200

	// sourceStatsTTL is how long a reported load or a stream failure affects the choice. A rate lasts longer, because
	// it takes a slow transfer to measure it again.
	sourceStatsTTL = 5 * time.Second
	rateTTL        = 30 * time.Second
)

var (
	errSourceSuspected = errors.New("source is suspected")
	// ErrSourceStalled is the cause of an interruption that Claim.LimitStalls allows.
	ErrSourceStalled = errors.New("source has a stalled disk and sends no data")
)

// sourceNode is what all transfers know about one node as a source.
type sourceNode struct {
	ownPullCount, reportedPullCount             int
	bytesPerSecond                              float64
	reportedAt, failedAt, measuredAt, claimedAt time.Time
	// dataAt is the arrival of the last chunk, or notice with a payload.
	dataAt time.Time
}

// getRate returns 0 unless the rate is recent.
func (s *sourceNode) getRate() float64 {
	if time.Since(s.measuredAt) >= rateTTL {
		return 0
	}
	return s.bytesPerSecond
}

func (s *sourceNode) isSlow(bestRate float64) bool {
	rate := s.getRate()
	return rate > 0 && rate < bestRate/slowRateDivisor
}

// Claim counts as load of Node until Release.
type Claim struct {
	Node      ids.NodeID
	endpoint  *Endpoint
	interrupt context.CancelCauseFunc
	// candidates are the nodes from which Node was selected.
	candidates []ids.NodeID
	// wasSlow describes Node at its selection.
	wasSlow bool
	// stallTimeout is 0 without LimitStalls.
	stallTimeout time.Duration
	startTime    time.Time
}

// ClaimSource selects the cheapest of nodes that is not suspected, and of equal ones the least recently used. It returns nil
// if there is none. getCost adds the caller's terms. It and interrupt, which is called if the source becomes suspected, must
// not block. Whether a source has the data shows in its reply, which saves a round of probes.
func (e *Endpoint) ClaimSource(nodes []ids.NodeID, getCost func(ids.NodeID) int, interrupt context.CancelCauseFunc) *Claim {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	bestRate := e.findBestRate(nodes)
	claim := &Claim{endpoint: e, interrupt: interrupt, candidates: slices.Clone(nodes), startTime: time.Now()}
	var best *sourceNode
	bestCost := 0
	for _, node := range nodes {
		source := e.findSourceNode(node)
		cost := e.computeSourceCost(node, bestRate) + getCost(node)
		isCheaper := best == nil || cost < bestCost || (cost == bestCost && source.claimedAt.Before(best.claimedAt))
		if isCheaper && !e.IsSuspected(node) {
			claim.Node, best, bestCost = node, source, cost
		}
	}
	if best == nil {
		return nil
	}
	claim.wasSlow = best.isSlow(bestRate)
	best.ownPullCount++
	best.claimedAt = time.Now()
	e.claims[claim] = struct{}{}
	return claim
}

// IsSuspected reports whether ClaimSource skips node.
func (e *Endpoint) IsSuspected(node ids.NodeID) bool { return e.config.PeerStatus(node).IsSuspected() }

// LimitStalls also interrupts the claim once its source has sent no data for a timeout, if its disk is stalled and another
// candidate is healthy. A stream's own timeout is too long for an urgent transfer, and the notices of a source that waits for
// its disk scheduler restart it. Each of the transfer's stallCount earlier interruptions doubles the timeout, because the
// stalled source may be the only one that has the data.
func (c *Claim) LimitStalls(isUrgent bool, stallCount int) {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	timeout := c.endpoint.config.ProgressTimeout
	if isUrgent {
		timeout = stalledFsyncDelay
	}
	c.stallTimeout = timeout << stallCount
}

// isOverdue requires the mutex.
func (c *Claim) isOverdue() bool {
	return c.stallTimeout > 0 && min(time.Since(c.startTime), time.Since(c.endpoint.findSourceNode(c.Node).dataAt)) >= c.stallTimeout
}

// GetRate returns the recent bytes per second of the source, or 0.
func (c *Claim) GetRate() float64 {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	return c.endpoint.findSourceNode(c.Node).getRate()
}

// RecordRate notes that the source has sent sizeBytes within duration. It reports whether that shows the
// source to be slow, which ClaimSource did not know.
func (c *Claim) RecordRate(sizeBytes uint64, duration time.Duration) (hasBecomeSlow bool) {
	// The rate of a short transfer is that of its round trip.
	if duration < PullDuration/2 && sizeBytes < 2*LargeChunkBytes {
		return false
	}
	e := c.endpoint
	e.mutex.Lock()
	defer e.mutex.Unlock()
	source := e.findSourceNode(c.Node)
	source.bytesPerSecond = float64(max(sizeBytes, 1)) / max(duration, time.Microsecond).Seconds()
	source.measuredAt = time.Now()
	return !c.wasSlow && source.isSlow(e.findBestRate(c.candidates))
}

// findBestRate requires the mutex.
func (e *Endpoint) findBestRate(nodes []ids.NodeID) (bestRate float64) {
	for _, node := range nodes {
		if !e.IsSuspected(node) {
			bestRate = max(bestRate, e.findSourceNode(node).getRate())
		}
	}
	return bestRate
}

// Release ends the claim. hasNodeFailed makes the transfers of all logs avoid the source for a while.
func (c *Claim) Release(hasNodeFailed bool) {
	e := c.endpoint
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.claims, c)
	source := e.findSourceNode(c.Node)
	source.ownPullCount--
	if hasNodeFailed {
		source.failedAt = time.Now()
	}
}

// findSourceNode returns the state of node. The caller holds the mutex.
func (e *Endpoint) findSourceNode(node ids.NodeID) *sourceNode {
	if e.sources[node] == nil {
		e.sources[node] = &sourceNode{}
	}
	return e.sources[node]
}

func (e *Endpoint) recordSourceLoad(node ids.NodeID, pullCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	source := e.findSourceNode(node)
	source.reportedPullCount = pullCount
	source.reportedAt = time.Now()
}

func (e *Endpoint) recordSourceData(node ids.NodeID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.findSourceNode(node).dataAt = time.Now()
}

// computeSourceCost rates node among sources of which the fastest has bestRate. The caller holds the mutex.
func (e *Endpoint) computeSourceCost(node ids.NodeID, bestRate float64) int {
	source := e.findSourceNode(node)
	cost := source.ownPullCount
	if time.Since(source.reportedAt) < sourceStatsTTL {
		cost = max(cost, source.reportedPullCount-1)
	}
	if source.isSlow(bestRate) {
		cost += costSlow
	}
	if time.Since(source.failedAt) < sourceStatsTTL {
		cost += CostFailed
	}
	if !e.isHealthy(node) {
		cost += costUnhealthy
	}
	return cost
}

func (e *Endpoint) isHealthy(node ids.NodeID) bool {
	return e.config.GetHealth(node).State == health.Healthy && !e.isStalled(node) && !e.IsSuspected(node)
}

func (e *Endpoint) isStalled(node ids.NodeID) bool {
	return e.config.GetHealth(node).FsyncDelay >= stalledFsyncDelay
}

func (e *Endpoint) interruptClaims() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for claim := range e.claims {
		if e.IsSuspected(claim.Node) {
			claim.interrupt(errSourceSuspected)
		} else if claim.isOverdue() && e.isStalled(claim.Node) && slices.ContainsFunc(claim.candidates, e.isHealthy) {
			claim.interrupt(ErrSourceStalled)
		}
	}
}
