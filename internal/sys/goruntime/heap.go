package goruntime

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// reservedBytes is for the executable, which does not count toward the runtime's limit, and for a burst's
	// allocations during one collection.
	reservedBytes = 48 << 20
	// The runtime's limit is soft, so it gets only runtimeLimitPercent of the rest. The heap goal stays within
	// goalLimitPercent of that limit while it can, because near its limit the runtime keeps returning pages.
	runtimeLimitPercent, goalLimitPercent = 80, 83
	// The heap goal is the live heap plus growthPercent, because the live heap is small while apply keeps up. Above the
	// goal's limit it is the live heap plus minGrowthPercent, as far as the runtime's limit allows.
	growthPercent, minGrowthPercent = 400, 100
	// goalHalfLife is the time in which the heap goal may halve.
	goalHalfLife = time.Minute
)

// ComputeRuntimeLimit returns the Go runtime's memory limit in a process that must stay within limitBytes.
func ComputeRuntimeLimit(limitBytes int64) int64 {
	return max(limitBytes-reservedBytes, limitBytes/2) / 100 * runtimeLimitPercent
}

// Configure keeps the process within limitBytes. The runtime's own GOMEMLIMIT, GOGC and GODEBUG=disablethp=1 take
// precedence. A process calls it once, before its heap has grown.
func Configure(limitBytes int64) *Usage {
	runtimeLimitBytes := ComputeRuntimeLimit(limitBytes)
	p := pacer{goalLimitBytes: runtimeLimitBytes / 100 * goalLimitPercent}
	pages := adviseHugePages(p.goalLimitBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(runtimeLimitBytes)
	}
	usage := &Usage{limitBytes: debug.SetMemoryLimit(-1)}
	go func() {
		for updateTime := time.Now(); ; usage.waitForCollection() {
			liveBytes := readMetric("/gc/heap/live:bytes")
			usage.update(liveBytes)
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(p.computeGrowthPercent(liveBytes, time.Since(updateTime)))
				updateTime = time.Now()
			}
			pages.populate(readMetric("/gc/heap/goal:bytes"))
		}
	}()
	return usage
}

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// pacer steadies the heap goal. The live heap swings with apply, and after each fall of a proportional goal the
// runtime would return pages that the next rise faults in again.
type pacer struct{ goalLimitBytes, goalBytes int64 }

// computeGrowthPercent returns the value of GOGC after a collection that left liveBytes, elapsed after the last one.
func (p *pacer) computeGrowthPercent(liveBytes int64, elapsed time.Duration) int {
	// The runtime's smallest goal is 4 MiB times GOGC/100.
	liveBytes = max(liveBytes, 4<<20)
	decayedBytes := int64(float64(p.goalBytes) * math.Exp2(-float64(elapsed)/float64(goalHalfLife)))
	p.goalBytes = min(max(liveBytes+liveBytes/100*growthPercent, decayedBytes), p.goalLimitBytes)
	return max(int((p.goalBytes-liveBytes)*100/liveBytes), minGrowthPercent)
}
