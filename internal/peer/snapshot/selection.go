package snapshot

import (
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
)

// costLeader prefers a follower, whose disk is not on every append's path.
const costLeader = 4

// costCurrent keeps a transfer with its source, so that its rate can be measured. It is reversed
// while the transfer is not gaining on the writers, which tries the other sources in turn.
const costCurrent = -6

// claimSource returns the claim for this turn, or nil if every source is suspected, and the current request.
func (r *recovery) claimSource() (*transfer.Claim, Request) {
	m := r.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	claim := m.config.Endpoint.ClaimSource(r.request.Sources, r.computeSourceCost, r.interrupt)
	if claim != nil {
		r.activeSource = claim.Node
		claim.LimitStalls(r.request.Urgent, r.stallCount)
	}
	return claim, r.request
}

func (r *recovery) releaseSource(claim *transfer.Claim, hasStreamFailed bool) {
	claim.Release(hasStreamFailed)
	r.manager.mutex.Lock()
	defer r.manager.mutex.Unlock()
	r.activeSource = 0
}

// computeSourceCost returns the terms of this recovery for node. Its failures rotate it through the sources. The caller
// holds the mutex.
func (r *recovery) computeSourceCost(node ids.NodeID) int {
	cost := transfer.CostFailed * r.failureCounts[node]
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
	return cost
}
