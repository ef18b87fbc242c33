package node

import "time"

const (
	// The apply lag rises from 0 to 100% between these two shares of the entry cache's limit, below those at which
	// it evicts. See journal/disk-share.md.
	lagStartCachePercent, lagEndCachePercent = 25, 65
	// diskWaitTimeout is how long after a wait for segment writes the disk counts as the cause of a full cache.
	diskWaitTimeout = time.Second
)

// applyLagMeter tells a cache that fills because the disk is saturated from one that fills for a slow log or a slow
// follower, which a lower admission limit would not help. It is not safe for concurrent use.
type applyLagMeter struct {
	diskWaitCount   uint64
	diskWaitEndTime time.Duration
}

// measurePercent returns the argument for flow.Gate.SetApplyLagPercent. diskWaitCount is apply.Engine.DiskWaitCount.
func (m *applyLagMeter) measurePercent(now time.Duration, diskWaitCount uint64, cacheBytes, cacheLimitBytes int64) int64 {
	if diskWaitCount != m.diskWaitCount {
		m.diskWaitCount, m.diskWaitEndTime = diskWaitCount, now+diskWaitTimeout
	}
	if now >= m.diskWaitEndTime {
		return 0
	}
	cachePercent := cacheBytes * 100 / max(cacheLimitBytes, 1)
	return max(cachePercent-lagStartCachePercent, 0) * 100 / (lagEndCachePercent - lagStartCachePercent)
}
