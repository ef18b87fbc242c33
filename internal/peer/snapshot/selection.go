package snapshot

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
)

// The cost of a source is the number of pulls that it serves, plus these terms.
const (
	// costLeader prefers a follower, whose disk is not on every append's path.
	costLeader = 4
	// costCurrent keeps a transfer with its source, so that its rate can be measured. It is reversed
	// while the transfer is not gaining on the writers, which tries the other sources in turn.
	costCurrent   = -6
	costUnhealthy = 100
	// costFailed rotates through the sources: it applies once per failure of this recovery, and once for
	// a recent failure of any stream to the node.
	costFailed = 200

	// sourceStatsTTL is how long a reported load or a stream failure affects the choice.
	sourceStatsTTL = 5 * time.Second
)

// sourceNode is what all recoveries know about one node as a source.
type sourceNode struct {
	ownPullCount, reportedPullCount int
	reportedAt, failedAt            time.Time
}

// findSourceNode returns the state of node. The caller holds the mutex.
func (m *Manager) findSourceNode(node ids.NodeID) *sourceNode {
	if m.sources[node] == nil {
		m.sources[node] = &sourceNode{}
	}
	return m.sources[node]
}

func (m *Manager) recordSourceLoad(node ids.NodeID, pullCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	source := m.findSourceNode(node)
	source.reportedPullCount = pullCount
	source.reportedAt = time.Now()
}

// claimSource selects the cheapest source that is not suspected and counts a pull on it, which
// releaseSource ends. It returns zero if there is none. Whether a source is ahead shows in its reply,
// which saves a round of probes per recovery.
func (r *recovery) claimSource() (ids.NodeID, Request) {
	m := r.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	bestCost := 0
	for _, node := range r.request.Sources {
		if cost, usable := r.computeSourceCost(node); usable && (r.activeSource == 0 || cost < bestCost) {
			r.activeSource = node
			bestCost = cost
		}
	}
	if r.activeSource != 0 {
		m.findSourceNode(r.activeSource).ownPullCount++
	}
	return r.activeSource, r.request
}

func (r *recovery) releaseSource(streamFailed bool) {
	r.manager.mutex.Lock()
	defer r.manager.mutex.Unlock()
	source := r.manager.findSourceNode(r.activeSource)
	source.ownPullCount--
	if streamFailed {
		source.failedAt = time.Now()
	}
	r.activeSource = 0
}

// computeSourceCost rates node. The caller holds the mutex.
func (r *recovery) computeSourceCost(node ids.NodeID) (cost int, usable bool) {
	status := r.manager.config.PeerStatus(node)
	source := r.manager.findSourceNode(node)
	cost = source.ownPullCount
	if time.Since(source.reportedAt) < sourceStatsTTL {
		cost = max(cost, source.reportedPullCount-1)
	}
	cost += costFailed * r.failureCounts[node]
	if time.Since(source.failedAt) < sourceStatsTTL {
		cost += costFailed
	}
	if r.manager.config.GetHealth(node).State != health.Healthy {
		cost += costUnhealthy
	}
	if node == r.request.Leader {
		cost += costLeader
	}
	if node == r.meter.source.node {
		if r.meter.isDiverging() {
			cost -= costCurrent
		} else {
			cost += costCurrent
		}
	}
	return cost, !status.IsSuspected()
}
