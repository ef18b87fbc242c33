package node

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/memory"
)

// keyBudgetShrinkDuration is the longest time from cluster version 4 until the keys have only their own share.
const keyBudgetShrinkDuration = time.Minute

// resizeBudgets passes the pressure on memory and disk to the entry cache, the write buffer and admission.
func (n *Node) resizeBudgets() {
	percent := memory.ComputePercent(n.budgetPercent.Load(), n.config.HeapUsagePercent())
	n.budgetPercent.Store(percent)
	n.admission.SetPressure(n.now(), time.Now().UnixNano(), admission.Pressure{
		MemoryPercent: 100 - percent, DiskPercent: n.disk.PressurePercent(),
		SyncLatency: n.findSyncLatency(),
	})
	cacheLimitBytes := memory.ComputeCacheBytes(n.config.MemoryLimit, percent, n.pool.CountAccounts())
	leaderFrameBytes, followerFrameBytes := memory.ComputeKeptFrameBytes(n.config.MemoryLimit, percent, n.pool.CountAccounts())
	cacheLimitBytes -= min(n.engine.SetKeptFrameLimits(leaderFrameBytes, followerFrameBytes), leaderFrameBytes+followerFrameBytes)
	n.SetCacheLimit(cacheLimitBytes)
	freeCacheBytes := entrycache.ComputeHighWatermark(cacheLimitBytes) - n.ComputeCacheBytes()
	bufferLimitBytes := memory.ComputeWriteBufferBytes(n.config.MemoryLimit, percent, freeCacheBytes)
	n.engine.SetBufferLimit(bufferLimitBytes)
	n.shareDisk(bufferLimitBytes)
	n.resizeKeyBudget()
}

// resizeKeyBudget gives idempotency keys more memory until they can move to key files.
func (n *Node) resizeKeyBudget() {
	extraBytes := memory.ComputeMaxExtraKeyBytes(n.config.MemoryLimit)
	if n.config.GetClusterVersion() >= ids.ClusterVersion4 {
		previousBytes := n.pool.BudgetBytes(credit.Keys) - n.pool.Limits().KeyBytes
		stepBytes := extraBytes / int64(keyBudgetShrinkDuration/healthInterval)
		extraBytes = max(min(previousBytes-stepBytes, n.pool.UsedBytes(credit.Keys)), 0)
	}
	n.pool.SetExtraKeyBytes(extraBytes)
}
