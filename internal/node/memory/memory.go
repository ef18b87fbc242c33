// Package memory is a node's response to memory pressure. Its one input is the memory that a collection cannot free,
// as a percentage of the Go runtime's limit. Its output is the limits of the shrinkable shares of package budget.
package memory

import (
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/sys/goruntime"
)

const (
	// The shares fall to nothing as the heap usage rises from pressureStartPercent to 100.
	pressureStartPercent = goruntime.PressureStartPercent
	// recoveryPercent is the largest rise in one step. Without it the shares would oscillate.
	recoveryPercent = 2
	// minCachePercent of the entry cache and of the write buffer remain, so that apply and replication go on.
	minCachePercent = 12
)

// ComputePercent returns how much of the shrinkable shares is in force one step after previousPercent was.
func ComputePercent(previousPercent, heapUsagePercent int64) int64 {
	allowedPercent := (100 - heapUsagePercent) * 100 / (100 - pressureStartPercent)
	return max(min(allowedPercent, previousPercent+recoveryPercent, 100), 0)
}

// ComputeBytes returns the size of share while percent is in force.
func ComputeBytes(share budget.Share, memoryBytes, percent int64) int64 {
	return share.ComputeBytes(memoryBytes) * max(percent, minCachePercent) / 100
}

// ComputeCacheBytes returns the size of the entry cache beside replicaCount replicas. Beyond their own share, which a
// repair may exceed, they take nothing more from it.
func ComputeCacheBytes(memoryBytes, percent, replicaCount int64) int64 {
	replicaBytes := min(replicaCount*budget.IdleReplicaBytes, budget.Replicas.ComputeBytes(memoryBytes))
	return (budget.EntryCache.ComputeBytes(memoryBytes) - replicaBytes) * max(percent, minCachePercent) / 100
}

// ComputeKeptFrameBytes returns what the frames that wait for their upload may take from the entry cache. That is a part of the
// share of the replicas that replicaCount replicas leave. The leaders get their half of it first.
func ComputeKeptFrameBytes(memoryBytes, percent, replicaCount int64) (leaderBytes, followerBytes int64) {
	unusedBytes := ComputeCacheBytes(memoryBytes, percent, replicaCount) - ComputeCacheBytes(memoryBytes, percent, memoryBytes/budget.IdleReplicaBytes)
	halfBytes := ComputeBytes(budget.KeptFrames, memoryBytes, percent) / 2
	leaderBytes = min(halfBytes, unusedBytes)
	return leaderBytes, min(halfBytes, unusedBytes-leaderBytes)
}

// ComputeWriteBufferBytes lends the write buffer up to freeCacheBytes, which may be negative. A full entry cache means
// that apply is behind, and its tasks are then large enough to be written as they are.
func ComputeWriteBufferBytes(memoryBytes, percent, freeCacheBytes int64) int64 {
	extraBytes := min(max(freeCacheBytes, 0), ComputeBytes(budget.ExtraWriteBuffer, memoryBytes, percent))
	return ComputeBytes(budget.WriteBuffer, memoryBytes, percent) + extraBytes
}

// ComputeMaxExtraKeyBytes returns the shares that are unused before cluster version 4, when all idempotency keys stay in memory.
func ComputeMaxExtraKeyBytes(memoryBytes int64) int64 {
	return budget.KeyFilters.ComputeBytes(memoryBytes) + budget.Backup.ComputeBytes(memoryBytes)
}
