//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// nodeUsage is that of the first node in one second. Only a power loss affects that node.
type nodeUsage struct{ cpuPercent, residentMiB, descriptorCount int }

// sampleUsage samples each second of the load, until the call of stop.
func (t *trial) sampleUsage(ctx context.Context) (stop func() []nodeUsage) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []nodeUsage)
	go func() {
		var samples []nodeUsage
		previousSeconds := 0.0
		for timer.WaitUntil(ctx, t.startTime.Add(time.Duration(len(samples))*time.Second)) {
			// A node that is down has zeros.
			process, _ := procfs.NewProc(t.cluster.Nodes[0].PID())
			stat, _ := process.Stat()
			descriptorCount, _ := process.FileDescriptorsLen()
			samples = append(samples, nodeUsage{
				cpuPercent: int(100 * max(stat.CPUTime()-previousSeconds, 0)), residentMiB: stat.ResidentMemory() >> 20,
				descriptorCount: descriptorCount,
			})
			previousSeconds = stat.CPUTime()
		}
		result <- samples[min(len(samples), 1):]
	}()
	return func() []nodeUsage {
		cancel()
		return <-result
	}
}

func printSeries[Element any](title string, elements []Element, getValue func(Element) int) {
	values := make([]int, len(elements))
	for index, element := range elements {
		values[index] = getValue(element)
	}
	fmt.Printf("%s: %v\n", title, values)
}

func (t *trial) printReport(result *loadgen.Result, usage []nodeUsage) {
	// A ramp that has stopped leaves seconds without load.
	result.Seconds = slices.DeleteFunc(result.Seconds, func(second loadgen.Interval) bool { return second.Offered == 0 })
	usage = usage[:min(len(usage), len(result.Seconds))]
	printSeries("missed per second", result.Seconds, func(second loadgen.Interval) int { return int(second.CountMissed()) })
	printSeries("of those, busy", result.Seconds, func(second loadgen.Interval) int { return int(second.Busy) })
	printSeries("p50 ms", result.Seconds, func(second loadgen.Interval) int { return int(second.P50Ms) })
	printSeries("p99 ms", result.Seconds, func(second loadgen.Interval) int { return int(second.P99Ms) })
	printSeries("n1 CPU %", usage, func(sample nodeUsage) int { return sample.cpuPercent })
	var peak nodeUsage
	for _, sample := range usage {
		peak.residentMiB = max(peak.residentMiB, sample.residentMiB)
		peak.descriptorCount = max(peak.descriptorCount, sample.descriptorCount)
	}
	for _, step := range result.Steps {
		if step.Offered == 0 {
			break // The ramp has stopped.
		}
		fmt.Printf("%d/s for %.0f s: goodput %.0f/s, missed %d, p50 %.1f ms, p99 %.1f ms, max %.0f ms\n",
			step.Rate, step.DurationSeconds, float64(step.Acknowledged)/step.DurationSeconds, step.CountMissed(),
			step.P50Ms, step.P99Ms, step.MaxMs)
	}
	if reads := result.Reads; reads != nil {
		fmt.Printf("reads: %d of %d missed, p99 %.1f ms\n", reads.CountMissed(), reads.Offered, reads.P99Ms)
	}
	fmt.Printf("fault=%s zone=%t publishers=%d: %d of %d missed; verify %+v; n1 peak %d MiB, %d descriptors; "+
		"generators %.0f CPU s, lag %.0f ms; steal %.1f%%; first error %.200q\n",
		t.fault, t.affectsZone, t.publisherCount, result.CountMissed(), result.Offered, *result.Verify, peak.residentMiB,
		peak.descriptorCount, result.ClientCPUSeconds, result.MaxSendLagMs, result.CPUStealPercent, result.FirstError)
}
