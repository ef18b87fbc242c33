package node

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
)

// These budgets are inverse shares of the memory limit. flow.NewLimits and write_buffer.go have the others, and
// journal/memory.md adds them up.
const (
	// readBudgetDivisor is for running reads.
	readBudgetDivisor = 16
	// peerQueueDivisor is for the unsent replication frames of all peers.
	peerQueueDivisor = 16
	// walSegmentDivisor is for one WAL segment, which bounds a group commit's buffer and a copy of old records.
	walSegmentDivisor = 16
	// loadDivisor is for the WAL reads of evicted entries, each of about loadBytes at most.
	loadDivisor, loadBytes, maxConcurrentLoads = 64, 1 << 20, 16
	// inboxDivisor is for the queued messages of one lane of one shard.
	inboxDivisor, maxInboxBytes = 256, 4 << 20
)

// The budgets together exceed the memory limit, because few of them fill at the same time. When too many do, those
// that can shrink fall in proportion as Config.HeapUsagePercent rises from pressureStartPercent to 100.
const (
	pressureStartPercent = 75
	// budgetRecoveryPercent is the rise in each healthInterval. Without a limit on it, the budgets would oscillate.
	budgetRecoveryPercent = 2
	// minCachePercent of the entry cache and of the write buffer remain, so that apply and replication go on.
	minCachePercent = 12
)

// computeBudgetPercent returns the share of the budgets that follows previousPercent.
func computeBudgetPercent(previousPercent, heapUsagePercent int64) int64 {
	allowedPercent := (100 - heapUsagePercent) * 100 / (100 - pressureStartPercent)
	return max(min(allowedPercent, previousPercent+budgetRecoveryPercent, 100), 0)
}

// resizeBudgets adapts the entry cache, the write buffer and admission to the memory that is free.
func (n *Node) resizeBudgets() {
	percent := computeBudgetPercent(n.budgetPercent.Load(), n.config.HeapUsagePercent())
	n.budgetPercent.Store(percent)
	cachePercent := max(percent, minCachePercent)
	cacheBytes, cacheLimitBytes := n.computeCacheBytes(), n.pool.Limits().EntryCacheBytes*cachePercent/100
	n.admission.SetPressure(n.now(), time.Now().UnixNano(),
		admission.Pressure{MemoryPercent: 100 - percent, DiskPercent: n.disk.PressurePercent()})
	for _, s := range n.shards {
		s.cache.SetLimit(cacheLimitBytes / int64(len(n.shards)))
	}
	n.engine.SetBufferLimit(n.computeWriteBufferLimit(cacheBytes, cachePercent))
}
