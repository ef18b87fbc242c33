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
	flag.DurationVar(&options.CeilingDuration, "duration", 10*time.Second,
		"duration of the writes that give each short ceiling")
	flag.Int64Var(&options.FileBytes, "file-bytes", 128<<20,
		"size of each file that is written in advance and then overwritten")
	flag.IntVar(&options.RecordBytes, "record-bytes", 1024, "size of one append")
	sustainedDuration := flag.Duration("sustained-duration", time.Minute,
		"duration of the writes that give the sustained ceiling; 0 omits it")
	retentionBytes := flag.Uint64("retention-bytes", 4<<30, "size of each node's segments in the sustained ceiling")
	flag.Parse()
	_, err := hardware.MeasureLimits(options, os.Stdout)
	if err == nil && *sustainedDuration > 0 {
		var ceiling *hardware.SustainedCeiling
		ceiling, err = hardware.MeasureSustainedCeiling(options.Directory, *sustainedDuration, *retentionBytes,
			options.RecordBytes)
		if err == nil {
			fmt.Println("sustained ceiling:", ceiling)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "roofline:", err)
		os.Exit(1)
	}
}
