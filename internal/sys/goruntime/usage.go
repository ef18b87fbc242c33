package goruntime

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

// PressureStartPercent is the usage above which a node sheds load.
const PressureStartPercent = 75

// refreshInterval is the greatest age of a usage above PressureStartPercent. A node that sheds load because of such
// a value allocates little, so the next collection could be minutes away.
const refreshInterval = 2 * time.Second

// A new connection's long-lived objects are allocated among garbage, and each then keeps a mostly empty span in use.
// Only a collection lets later connections fill the same spans. One therefore starts, within pollInterval, whenever
// the process has gained a goroutine for each limitBytesPerGoroutine of the runtime's limit.
const pollInterval, limitBytesPerGoroutine = 200 * time.Millisecond, 512 << 10

const cycleCountMetric = "/gc/cycles/total:gc-cycles"

// overheadMetrics is the memory besides objects that counts toward the runtime's limit and cannot be returned.
var overheadMetrics = []string{
	"/memory/classes/heap/unused:bytes", "/memory/classes/heap/stacks:bytes", "/memory/classes/metadata/other:bytes",
	"/memory/classes/metadata/mspan/inuse:bytes", "/memory/classes/other:bytes",
}

// Usage is the memory that the last collection could not free, including the empty slots of its spans.
type Usage struct {
	limitBytes int64
	percent    atomic.Int64
}

// GetPercent returns the usage as a percentage of the runtime's limit. At 100 the runtime can no longer keep it.
func (u *Usage) GetPercent() int64 { return u.percent.Load() }

func (u *Usage) update(liveBytes int64) {
	usedBytes := liveBytes
	for _, name := range overheadMetrics {
		usedBytes += readMetric(name)
	}
	u.percent.Store(usedBytes * 100 / u.limitBytes)
}

// waitForCollection returns after the next collection. It starts one if a high usage would become stale, or if
// the number of goroutines has grown enough to fragment the heap.
func (u *Usage) waitForCollection() {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(collected chan struct{}) { close(collected) }, collected)
	startTime := time.Now()
	startCycleCount := readMetric(cycleCountMetric)
	maxGoroutineCount := int64(runtime.NumGoroutine()) + u.limitBytes/limitBytesPerGoroutine
	for {
		select {
		case <-collected:
			return
		case <-timer.AfterAligned(pollInterval):
			isStale := u.GetPercent() > PressureStartPercent && time.Since(startTime) >= refreshInterval
			if isStale || int64(runtime.NumGoroutine()) > maxGoroutineCount {
				runtime.GC()
			}
			// A cleanup that is queued on a processor stays there if GOMAXPROCS is then lowered.
			if readMetric(cycleCountMetric) > startCycleCount {
				return
			}
		}
	}
}
