package goruntime

import (
	"context"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

// affinityInterval is the time between two readings of the cores on which the process may run.
const affinityInterval = time.Second

// CoreMeter counts the cores of the process, and those that are idle. It is safe for concurrent use.
type CoreMeter struct {
	coreCount atomic.Int64

	mutex   sync.Mutex
	samples []metrics.Sample
}

// StartCoreMeter returns a meter for up to maxCount cores, which follows the CPU affinity until ctx ends.
func StartCoreMeter(ctx context.Context, maxCount int) *CoreMeter {
	meter := &CoreMeter{samples: []metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"},
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
	}}
	meter.coreCount.Store(int64(maxCount))
	go func() {
		for ctx.Err() == nil {
			meter.coreCount.Store(int64(min(countAllowedCores(), maxCount)))
			<-timer.AfterAligned(affinityInterval)
		}
	}()
	return meter
}

// CountAll returns the number of cores.
func (m *CoreMeter) CountAll() int { return int(m.coreCount.Load()) }

// CountIdle returns the cores less the goroutines, but the caller, that run or are runnable. GOMAXPROCS alone would not
// do, because it includes diskThreads. A goroutine in a system call that can block does not count.
func (m *CoreMeter) CountIdle() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	metrics.Read(m.samples)
	threadCount := int(m.samples[0].Value.Uint64())
	busyCount := int(m.samples[1].Value.Uint64()+m.samples[2].Value.Uint64()) - 1
	return min(threadCount, m.CountAll()) - busyCount
}
