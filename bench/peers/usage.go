package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

const usageSampleInterval = 100 * time.Millisecond

// resourceUsage covers one step.
type resourceUsage struct {
	// serverCPUSeconds is the sum over the nodes, and peakRSSBytes the maximum.
	serverCPUSeconds float64
	peakRSSBytes     int
	stealPercent     float64
}

type usageSample struct {
	serverCPUSeconds, stealSeconds, machineSeconds float64
	rssBytes                                       int
}

func sampleUsage(processIDs []int) (sample usageSample, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sample, err
	}
	machine, err := proc.Stat()
	if err != nil {
		return sample, err
	}
	times := machine.CPUTotal
	sample.stealSeconds = times.Steal
	sample.machineSeconds = times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
	for _, processID := range processIDs {
		process, err := proc.Proc(processID)
		if err != nil {
			return sample, err
		}
		status, err := process.Stat()
		if err != nil {
			return sample, err
		}
		if status.State == "Z" {
			return sample, fmt.Errorf("node process %d has exited", processID)
		}
		sample.serverCPUSeconds += status.CPUTime()
		sample.rssBytes = max(sample.rssBytes, status.ResidentMemory())
	}
	return sample, nil
}

// startUsageSampling samples the processes until the returned function is called.
func startUsageSampling(processIDs []int) (finishSampling func() (resourceUsage, error)) {
	first, firstErr := sampleUsage(processIDs)
	stopped, peakRSSBytes := make(chan struct{}), make(chan int)
	go func() {
		for peak := first.rssBytes; ; {
			select {
			case <-time.After(usageSampleInterval):
				sample, _ := sampleUsage(processIDs) // The last sample reports a node that has exited.
				peak = max(peak, sample.rssBytes)
			case <-stopped:
				peakRSSBytes <- peak
				return
			}
		}
	}()
	return func() (resourceUsage, error) {
		close(stopped)
		last, err := sampleUsage(processIDs)
		usage := resourceUsage{serverCPUSeconds: last.serverCPUSeconds - first.serverCPUSeconds, peakRSSBytes: max(<-peakRSSBytes, last.rssBytes)}
		if machineSeconds := last.machineSeconds - first.machineSeconds; machineSeconds > 0 {
			usage.stealPercent = 100 * (last.stealSeconds - first.stealSeconds) / machineSeconds
		}
		return usage, cmp.Or(firstErr, err)
	}
}
