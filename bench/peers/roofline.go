package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/bench/internal/hardware"
)

const (
	// transferCount is the client's transfer of a record to the leader, and the leader's to each follower.
	transferCount = nodeCount
	// socketOperationCount is the nodes' share of the transfers: all reads, and the leader's writes.
	socketOperationCount = 2*transferCount - 1
	// diskCopyCount is a WAL and a segment on each node.
	diskCopyCount = 2 * nodeCount
)

// rooflineResult has the costs of one rate. perf slows the nodes, so Profile comes from a step of its own.
type rooflineResult struct {
	Step    *stepResult
	Profile profile
}

func (t *trial) measureRoofline(ctx context.Context) error {
	for _, rate := range t.options.rooflineRates {
		var result rooflineResult
		var profiler errgroup.Group
		t.waitUntilDrained(ctx, drainTimeout)
		profiler.Go(func() (err error) {
			time.Sleep(t.options.duration / 5)
			result.Profile, err = recordProfile(ctx, t.sampler.processIDs, t.options.duration/2, t.sampler.directory)
			return err
		})
		// This step also fills the caches and the backlog, so that the next one writes at its steady rate.
		_, err := t.runStep(ctx, rate, t.options.duration, nil)
		if err := cmp.Or(profiler.Wait(), err); err != nil {
			return err
		}
		result.Step, err = t.offerRate(ctx, "roofline", rate, t.options.duration, nil)
		if err != nil {
			return err
		}
		t.result.Roofline = append(t.result.Roofline, result)
	}
	return nil
}

// rooflineRow is one cost per append, summed over the nodes.
type rooflineRow struct {
	label string
	// getTotal returns the cost of a whole step.
	getTotal func(rooflineResult) float64
	limit    float64
	basis    string
}

func listRooflineRows(limits *hardware.Limits) []rooflineRow {
	recordBytes := float64(limits.RecordBytes)
	largeWriteCount := recordBytes / hardware.LargeWriteBytes
	largeMessageCount := recordBytes / hardware.LargeMessageBytes
	// BulkTransfer's CPU time covers a write and a read of each byte.
	ioSeconds := recordBytes * (socketOperationCount*limits.BulkTransfer.CPUSecondsPerByte/2 + diskCopyCount*limits.WrittenOnce.CPUSecondsPerByte)
	return []rooflineRow{
		{"Disk bytes written", func(r rooflineResult) float64 { return r.Step.Usage.DiskWrittenBytes },
			diskCopyCount * recordBytes, "a WAL and a segment on 3 nodes"},
		{"Disk bytes read", func(r rooflineResult) float64 { return r.Step.Usage.DiskReadBytes }, 0, "no reader"},
		{"Disk write requests", func(r rooflineResult) float64 { return r.Step.Usage.DiskWrites },
			diskCopyCount * largeWriteCount, "writes of 4 MiB"},
		{"Disk flushes (fsyncs)", func(r rooflineResult) float64 { return r.Step.Usage.DiskFlushes },
			diskCopyCount * largeWriteCount, fmt.Sprintf("one per write; the disk does %.0f a second in series",
				1/limits.Sync.P50.Seconds())},
		{"Network bytes", func(r rooflineResult) float64 { return r.Step.Usage.LoopbackBytes },
			transferCount * recordBytes, "client to leader, leader to 2 followers"},
		{"Packets", func(r rooflineResult) float64 { return r.Step.Usage.LoopbackPackets },
			transferCount * largeMessageCount, "packets of 64 KiB"},
		{"System calls", func(r rooflineResult) float64 { return r.Profile.SystemCallsPerSecond * r.Step.Duration.Seconds() },
			socketOperationCount*largeMessageCount + 2*diskCopyCount*largeWriteCount, "5 socket calls per 64 KiB, and the writes and fsyncs"},
		{"Context switches", func(r rooflineResult) float64 { return r.Profile.ContextSwitchesPerSecond * r.Step.Duration.Seconds() },
			transferCount * largeMessageCount, "one per packet"},
		{"CPU µs in memory copies", func(r rooflineResult) float64 { return r.Profile.CopyShare * r.Step.Usage.CPUSeconds * 1e6 },
			socketOperationCount * recordBytes / limits.MemoryCopy.BytesPerSecond * 1e6,
			fmt.Sprintf("5 socket copies at %.0f GB/s", limits.MemoryCopy.BytesPerSecond/1e9)},
		{"CPU µs", func(r rooflineResult) float64 { return r.Step.Usage.CPUSeconds * 1e6 },
			ioSeconds * 1e6, "the measured CPU time of those transfers and writes"},
	}
}

// printRooflineTables prints a Markdown table for each trial that has roofline results and limits.
func printRooflineTables(output io.Writer, trials []*trialResult) {
	for _, trial := range trials {
		if len(trial.Roofline) == 0 || trial.limits == nil || trial.Error != "" {
			continue
		}
		header := []string{fmt.Sprintf("Per append: %s, %d logs", trial.Label, trial.LogCount)}
		for _, result := range trial.Roofline {
			header = append(header, fmt.Sprintf("At %d/s (%d missed)", result.Step.Rate, result.Step.MissedCount))
		}
		printTableHeader(output, append(header, "Limit", "Basis of the limit"))
		for _, row := range listRooflineRows(trial.limits) {
			cells := []string{row.label}
			for _, result := range trial.Roofline {
				cells = append(cells, formatCost(result.Step.divideByAppends(row.getTotal(result))))
			}
			printTableRow(output, append(cells, formatCost(row.limit), row.basis))
		}
	}
}

// formatCost keeps three significant digits of a fraction, and all digits of a larger number.
func formatCost(cost float64) string {
	if cost >= 100 {
		return strconv.FormatFloat(cost, 'f', 0, 64)
	}
	return strconv.FormatFloat(cost, 'g', 3, 64)
}
