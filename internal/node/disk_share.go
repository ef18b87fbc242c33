package node

import (
	"time"

	"github.com/saltmarsh/weir/internal/knob"
)

// A saturated disk is shared between the WAL and the segments so that commits stay short while memory can hold what
// apply has not written, and so that apply need not read its entries back. The percentages are of the entry cache's
// limit. See journal/disk-share.md.
var (
	// Segment writes yield to group commits that take over yieldCommitDuration, up to maxYieldCachePercent.
	yieldCommitDuration  = time.Duration(knob.Get("YD", 12)) * time.Millisecond
	maxYieldCachePercent = int64(knob.Get("Y", 35))
)

const (
	// The apply lag rises from 0 to 100% between these two. The cache evicts from 87%.
	lagStartCachePercent, lagEndCachePercent = 25, 65
	// diskWaitTimeout is how long after a wait for segment writes the disk counts as the cause of a full cache.
	diskWaitTimeout = time.Second
)

// diskWaits tracks apply.Engine.DiskWaitCount. The goroutine of resizeBudgets owns it.
type diskWaits struct {
	count   uint64
	endTime time.Duration
}

func (n *Node) computeCachePercent() int64 {
	limitBytes := n.pool.Limits().EntryCacheBytes * max(n.budgetPercent.Load(), minCachePercent) / 100
	return n.computeCacheBytes() * 100 / max(limitBytes, 1)
}

// adjustSegmentWrites runs after each group commit. Under overload the gate sets its duration, and not the segments.
func (n *Node) adjustSegmentWrites(commitDuration time.Duration) {
	// The WAL commits before the node has an engine and shards, which the first health table follows.
	if health := n.health.Load(); health != nil {
		n.engine.AdjustWriteLimit(commitDuration > yieldCommitDuration &&
			!health.find(n.config.NodeID).Overloaded && n.computeCachePercent() < maxYieldCachePercent)
	}
}

// measureApplyLagPercent returns the argument for flow.Gate.SetApplyLagPercent.
func (n *Node) measureApplyLagPercent() int64 {
	if count := n.engine.DiskWaitCount(); count != n.diskWaits.count {
		n.diskWaits = diskWaits{count: count, endTime: n.now() + diskWaitTimeout}
	}
	if n.now() >= n.diskWaits.endTime {
		return 0
	}
	return (n.computeCachePercent() - lagStartCachePercent) * 100 / (lagEndCachePercent - lagStartCachePercent)
}
