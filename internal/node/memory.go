package node

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/node/memory"
)

// resizeBudgets passes the pressure on memory and disk to the entry cache, the write buffer and admission.
func (n *Node) resizeBudgets() {
	percent := memory.ComputePercent(n.budgetPercent.Load(), n.config.HeapUsagePercent())
	n.budgetPercent.Store(percent)
	n.admission.SetPressure(n.now(), time.Now().UnixNano(), admission.Pressure{
		MemoryPercent: 100 - percent, DiskPercent: n.disk.PressurePercent(),
		SyncLatency: n.findSyncLatency(),
	})
	cacheLimitBytes := memory.ComputeCacheBytes(n.config.MemoryLimit, percent, n.pool.CountAccounts())
	n.SetCacheLimit(cacheLimitBytes)
	freeCacheBytes := entrycache.ComputeHighWatermark(cacheLimitBytes) - n.ComputeCacheBytes()
	bufferLimitBytes := memory.ComputeWriteBufferBytes(n.config.MemoryLimit, percent, freeCacheBytes)
	n.engine.SetBufferLimit(bufferLimitBytes)
	n.shareDisk(bufferLimitBytes)
}
