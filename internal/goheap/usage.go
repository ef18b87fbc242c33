package goheap

import (
	"runtime"
	"sync/atomic"
	"time"
)

// refreshInterval is the greatest age of a usage of at least refreshPercent. A node that sheds load because of such
// a value allocates little, so the next collection could be minutes away.
const refreshInterval, refreshPercent = 2 * time.Second, 85

// Usage is the memory that the last collection could not free.
type Usage struct {
	limitBytes int64
	percent    atomic.Int64
}

// GetPercent returns the usage as a percentage of the runtime's limit. At 100 the runtime can no longer keep it.
func (u *Usage) GetPercent() int64 { return u.percent.Load() }

func (u *Usage) update(liveBytes int64) {
	overheadBytes := readMetric("/memory/classes/heap/stacks:bytes") + readMetric("/memory/classes/metadata/other:bytes") +
		readMetric("/memory/classes/metadata/mspan/inuse:bytes") + readMetric("/memory/classes/other:bytes")
	u.percent.Store((liveBytes + overheadBytes) * 100 / u.limitBytes)
}

// waitForCollection returns after the next collection, which it starts if a high usage would become stale.
func (u *Usage) waitForCollection() {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(collected chan struct{}) { close(collected) }, collected)
	if u.GetPercent() >= refreshPercent {
		defer time.AfterFunc(refreshInterval, runtime.GC).Stop()
	}
	<-collected
}
