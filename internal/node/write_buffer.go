package node

import (
	"time"

	"github.com/saltmarsh/weir/internal/knob"
)

// The store's write buffer has between these inverse shares of the memory limit.
const (
	minWriteBufferDivisor = 32
	maxWriteBufferDivisor = 8
)

// computeWriteBufferLimit lends the write buffer the part of the entry cache's budget that is free. A full cache
// means that apply is behind, and its tasks are then large enough to be written as they are. budgetPercent, which
// is positive, scales both budgets.
func (n *Node) computeWriteBufferLimit(cacheBytes, budgetPercent int64) int64 {
	freeBytes := max(n.pool.Limits().EntryCacheBytes*7/8-cacheBytes*100/budgetPercent, 0)
	return min(n.config.MemoryLimit/minWriteBufferDivisor+freeBytes, n.config.MemoryLimit/maxWriteBufferDivisor) * budgetPercent / 100
}

var yieldMode, yieldDelay = knob.Get("Y", 0), time.Duration(knob.Get("YD", 8)) * time.Millisecond

func (n *Node) adjustWriteLimit(commitDuration time.Duration) {
	if n.health.Load() == nil {
		return
	}
	shouldYield := commitDuration > yieldDelay && !n.health.Load().find(n.config.NodeID).Overloaded
	switch yieldMode {
	case 0:
		shouldYield = false
	case 1:
		shouldYield = shouldYield && n.computeCacheBytes() < n.pool.Limits().EntryCacheBytes*5/8*n.budgetPercent.Load()/100
	case 2:
		shouldYield = shouldYield && n.pool.BacklogPercent() < 70
	}
	n.engine.AdjustWriteLimit(shouldYield)
}

type diskWaits struct {
	count   uint64
	endTime time.Duration
}

var lagStart, lagEnd = int64(knob.Get("LS", 25)), int64(knob.Get("LE", 65))

func (n *Node) measureApplyLagPercent(budgetPercent int64) int64 {
	if count := n.engine.DiskWaitCount(); count != n.diskWaits.count {
		n.diskWaits = diskWaits{count, n.now() + time.Second}
	}
	if n.now() >= n.diskWaits.endTime || lagStart == 0 {
		return 0
	}
	cachePercent := n.computeCacheBytes() * 100 * 100 / (n.pool.Limits().EntryCacheBytes * budgetPercent)
	return (cachePercent - lagStart) * 100 / (lagEnd - lagStart)
}
