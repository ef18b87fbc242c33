package goruntime

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	starvationInterval = 500 * time.Millisecond
	// starvedWaitRatio is how many times longer than they run the threads of a starved process wait for a core. Its own
	// load causes up to 2.5 on two cores, and one competing thread per core 6; see journal/health.md.
	starvedWaitRatio = 4
	// minStarvedWait excludes an idle process, whose threads run for less time than a core takes to wake.
	minStarvedWait = starvationInterval
)

// StartStarvationMeter returns a function that reports, until ctx ends, whether other processes keep this one from the
// CPU. A garbage collection can then stop it for a second. The result is always false without Linux's /proc.
func StartStarvationMeter(ctx context.Context) (isStarved func() bool) {
	meter := &starvationMeter{}
	go func() {
		for ctx.Err() == nil {
			<-timer.AfterAligned(starvationInterval)
			meter.addSample(readThreadTimes())
		}
	}()
	return meter.isStarved.Load
}

// threadTimes sums the time that threads have spent on a core, and runnable without one.
type threadTimes struct{ running, waiting time.Duration }

type starvationMeter struct {
	// total is the last sample. recent sums its growth, halved at each sample.
	total, recent threadTimes
	isStarved     atomic.Bool
}

// addSample accepts totals that have fallen, because a thread has exited.
func (m *starvationMeter) addSample(total threadTimes) {
	m.recent.running = m.recent.running/2 + max(total.running-m.total.running, 0)
	m.recent.waiting = m.recent.waiting/2 + max(total.waiting-m.total.waiting, 0)
	m.total = total
	m.isStarved.Store(m.recent.waiting >= max(starvedWaitRatio*m.recent.running, minStarvedWait))
}

// readThreadTimes omits the threads that it cannot read.
func readThreadTimes() (total threadTimes) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		total.running += time.Duration(statistics.RunningNanoseconds)
		total.waiting += time.Duration(statistics.WaitingNanoseconds)
	}
	return total
}
