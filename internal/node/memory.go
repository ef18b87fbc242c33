package node

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/node/memory"
)

const (
	// One WAL read of evicted entries takes about loadBytes at most.
	loadBytes, maxConcurrentLoads = 1 << 20, 16
	maxInboxBytes                 = 4 << 20
)

// resizeBudgets passes the pressure on memory and disk to the entry cache, the write buffer and admission.
func (n *Node) resizeBudgets() {
	percent := memory.ComputePercent(n.budgetPercent.Load(), n.config.HeapUsagePercent())
	n.budgetPercent.Store(percent)
	n.admission.SetPressure(n.now(), time.Now().UnixNano(),
		admission.Pressure{MemoryPercent: 100 - percent, DiskPercent: n.disk.PressurePercent()})
	cacheLimitBytes := memory.ComputeBytes(budget.EntryCache, n.config.MemoryLimit, percent)
	for _, s := range n.shards {
		s.cache.SetLimit(cacheLimitBytes / int64(len(n.shards)))
	}
	freeCacheBytes := entrycache.ComputeHighWatermark(cacheLimitBytes) - n.computeCacheBytes()
	n.engine.SetBufferLimit(memory.ComputeWriteBufferBytes(n.config.MemoryLimit, percent, freeCacheBytes))
}
