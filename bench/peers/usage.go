package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	usageSampleInterval   = 100 * time.Millisecond
	backlogSampleInterval = 250 * time.Millisecond
	sectorBytes           = 512
)

// counters are cumulative. CPUSeconds is the sum over the nodes; the others cover the machine.
type counters struct {
	CPUSeconds, StealSeconds, MachineSeconds                 float64
	DiskReadBytes, DiskWrittenBytes, DiskWrites, DiskFlushes float64
	LoopbackPackets, LoopbackBytes                           float64
}

func (c counters) subtract(earlier counters) counters {
	return counters{
		c.CPUSeconds - earlier.CPUSeconds, c.StealSeconds - earlier.StealSeconds, c.MachineSeconds - earlier.MachineSeconds,
		c.DiskReadBytes - earlier.DiskReadBytes, c.DiskWrittenBytes - earlier.DiskWrittenBytes,
		c.DiskWrites - earlier.DiskWrites, c.DiskFlushes - earlier.DiskFlushes,
		c.LoopbackPackets - earlier.LoopbackPackets, c.LoopbackBytes - earlier.LoopbackBytes,
	}
}

// resourceUsage covers one step.
type resourceUsage struct {
	counters
	StealPercent float64
	// PeakRSSBytes is the maximum over the nodes.
	PeakRSSBytes int
	// EarlyBacklogBytes is the highest backlog in the first two thirds of the samples, and LateBacklogBytes
	// in the last third.
	EarlyBacklogBytes, LateBacklogBytes uint64
}

type usageSampler struct {
	// directory is on the measured disk.
	directory  string
	processIDs []int
	// observable is nil if the backlog is not sampled.
	observable observableCluster
}

// sampleProcesses returns the total CPU time and the highest RSS.
func (s *usageSampler) sampleProcesses() (cpuSeconds float64, rssBytes int, err error) {
	for _, processID := range s.processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return 0, 0, fmt.Errorf("node process %d: %w", processID, err)
		}
		status, err := process.Stat()
		if err != nil {
			return 0, 0, err
		}
		if status.State == "Z" {
			return 0, 0, fmt.Errorf("node process %d has exited", processID)
		}
		cpuSeconds = cpuSeconds + status.CPUTime()
		rssBytes = max(rssBytes, status.ResidentMemory())
	}
	return cpuSeconds, rssBytes, nil
}

func (s *usageSampler) sampleCounters() (sample counters, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sample, err
	}
	machine, err := proc.Stat()
	if err != nil {
		return sample, err
	}
	times := machine.CPUTotal
	sample.StealSeconds = times.Steal
	sample.MachineSeconds = times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
	interfaces, err := proc.NetDev()
	if err != nil {
		return sample, err
	}
	sample.LoopbackPackets = float64(interfaces["lo"].TxPackets)
	sample.LoopbackBytes = float64(interfaces["lo"].TxBytes)
	s.sampleDisk(&sample)
	sample.CPUSeconds, _, err = s.sampleProcesses()
	return sample, err
}

// sampleDisk leaves the disk's counters at 0 if the file system has no block device.
func (s *usageSampler) sampleDisk(sample *counters) {
	var file unix.Stat_t
	if unix.Stat(s.directory, &file) != nil {
		return
	}
	contents, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(file.Dev), unix.Minor(file.Dev)))
	// The kernel's Documentation/block/stat.rst lists the fields.
	var fields [16]float64
	for index, reader := 0, strings.NewReader(string(contents)); index < len(fields); index++ {
		_, _ = fmt.Fscan(reader, &fields[index])
	}
	sample.DiskReadBytes = fields[2] * sectorBytes
	sample.DiskWrittenBytes = fields[6] * sectorBytes
	sample.DiskWrites = fields[4]
	sample.DiskFlushes = fields[15]
}

// startSampling samples until the returned function is called.
func (s *usageSampler) startSampling(ctx context.Context) (finishSampling func() (resourceUsage, error)) {
	first, firstErr := s.sampleCounters()
	ctx, cancel := context.WithCancel(ctx)
	rssSamples := collectSamples(ctx, usageSampleInterval, func() (int, error) {
		_, rssBytes, err := s.sampleProcesses()
		return rssBytes, err
	})
	backlogSamples := collectSamples(ctx, backlogSampleInterval, func() (uint64, error) {
		if s.observable == nil {
			return 0, nil
		}
		return s.observable.fetchBacklogBytes(ctx)
	})
	return func() (resourceUsage, error) {
		last, err := s.sampleCounters()
		cancel()
		usage := resourceUsage{counters: last.subtract(first), PeakRSSBytes: slices.Max(append(<-rssSamples, 0))}
		backlogs := <-backlogSamples
		if len(backlogs) > 1 {
			earlyCount := len(backlogs) * 2 / 3
			usage.EarlyBacklogBytes, usage.LateBacklogBytes = slices.Max(backlogs[:earlyCount]), slices.Max(backlogs[earlyCount:])
		}
		if usage.MachineSeconds > 0 {
			usage.StealPercent = 100 * usage.StealSeconds / usage.MachineSeconds
		}
		return usage, cmp.Or(firstErr, err)
	}
}

// collectSamples sends the samples that succeeded when ctx ends.
func collectSamples[T any](ctx context.Context, interval time.Duration, takeSample func() (T, error)) <-chan []T {
	result := make(chan []T, 1)
	go func() {
		var samples []T
		for ctx.Err() == nil {
			if sample, err := takeSample(); err == nil {
				samples = append(samples, sample)
			}
			select {
			case <-time.After(interval):
			case <-ctx.Done():
			}
		}
		result <- samples
	}()
	return result
}
