package goruntime

// This file keeps GOMAXPROCS near the load. While it has an idle thread, the Go scheduler wakes one at nearly every
// hand-off between goroutines, and a replica's state moves between the caches of all of them. See
// journal/append-latency.md.

import (
	"context"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// diskThreads may be in disk system calls at once. They use no core meanwhile, but count toward GOMAXPROCS, so a
	// machine with one or two cores gets that many more; see journal/scale.md.
	diskThreads = 2
	// minThreads leaves one thread for the network.
	minThreads = diskThreads + 1
	// maxDefaultThreads is more than a node uses at the limit of a fast disk.
	maxDefaultThreads = 8
	// threadSampleInterval bounds how long a sudden load has too few threads.
	threadSampleInterval = 100 * time.Millisecond
	// One sample above saturatedUtilization restores all threads. The count falls, to targetUtilization, only after
	// samplesPerDecrease lower ones.
	saturatedUtilization, targetUtilization = 0.7, 0.55
	samplesPerDecrease                      = 5
	// goroutinesPerCore count as one busy core. A collection scans every stack, and ends before a sample could add
	// threads; see journal/wide-workloads.md.
	goroutinesPerCore = 4000
)

// StartThreadGovernor adapts GOMAXPROCS until ctx ends, unless the variable is set. It returns how many threads can run
// at once.
func StartThreadGovernor(ctx context.Context) (maxCount int) {
	maxCount = runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" {
		return maxCount
	}
	if maxCount <= minThreads {
		// Under a CPU quota, more threads than the default would only be throttled.
		if maxCount < minThreads && maxCount == runtime.NumCPU() {
			runtime.GOMAXPROCS(maxCount + diskThreads)
		}
		return maxCount
	}
	maxCount = min(maxCount, maxDefaultThreads)
	runtime.GOMAXPROCS(maxCount)
	go (&threadGovernor{count: maxCount, maxCount: maxCount}).run(ctx)
	return maxCount
}

type threadGovernor struct {
	count, maxCount int
	// sampleCount and coreSum describe the samples since the last decision.
	sampleCount int
	coreSum     float64
}

func (g *threadGovernor) run(ctx context.Context) {
	for sampleTime, cpuTime := time.Now(), readCPUTime(); ; {
		select {
		case <-timer.AfterAligned(threadSampleInterval):
		case <-ctx.Done():
			runtime.GOMAXPROCS(g.maxCount)
			return
		}
		previousTime := sampleTime
		previousCPUTime := cpuTime
		previousCount := g.count
		sampleTime, cpuTime = time.Now(), readCPUTime()
		usedCores := float64(cpuTime-previousCPUTime) / float64(sampleTime.Sub(previousTime))
		g.addSample(max(usedCores, float64(runtime.NumGoroutine())/goroutinesPerCore))
		// The affinity can shrink after the start. Threads without a core would all serve the garbage collector.
		if coreCount := countAllowedCores(); coreCount < minThreads {
			g.count = min(g.count, coreCount+diskThreads)
		} else {
			g.count = min(g.count, coreCount)
		}
		if g.count != previousCount {
			runtime.GOMAXPROCS(g.count)
		}
	}
}

// addSample updates count after an interval in which the process kept usedCores busy.
func (g *threadGovernor) addSample(usedCores float64) {
	g.sampleCount++
	g.coreSum += usedCores
	switch {
	case usedCores > saturatedUtilization*float64(g.count):
		g.count = g.maxCount
	case g.sampleCount == samplesPerDecrease:
		g.count = min(g.count, max(int(math.Ceil(g.coreSum/samplesPerDecrease/targetUtilization)), minThreads))
	default:
		return
	}
	g.sampleCount = 0
	g.coreSum = 0
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
