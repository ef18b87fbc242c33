//go:build linux

// Command roofline measures this machine's disk and loopback network, and prints the latency floor and the
// throughput ceilings that they set for three nodes on one disk. See bench/README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/saltmarsh/weir/bench/internal/hardware"
)

func main() {
	var options hardware.Options
	flag.StringVar(&options.Directory, "data-dir", os.TempDir(), "existing directory on the disk to measure")
	flag.DurationVar(&options.ProbeDuration, "probe-duration", time.Second, "duration of each short measurement")
	flag.DurationVar(&options.SustainedDuration, "duration", 10*time.Second, "duration of the writes that give each ceiling")
	flag.Int64Var(&options.FileBytes, "file-bytes", 128<<20, "size of each file that is written in advance and then overwritten")
	flag.IntVar(&options.RecordBytes, "record-bytes", 1024, "size of one append")
	flag.Parse()
	if _, err := hardware.MeasureLimits(options, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "roofline:", err)
		os.Exit(1)
	}
}
