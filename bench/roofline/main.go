//go:build linux

// Command roofline measures this machine's disk and loopback network, and prints the latency floor and the
// throughput ceilings that they set for three nodes on one disk. See bench/README.md.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

const (
	nodeCount       = 3
	smallWriteBytes = 16 << 10
	largeWriteBytes = 1 << 20
)

type settings struct {
	dataDirectory string
	duration      time.Duration
	fileBytes     int64
	recordBytes   int
}

func main() {
	var options settings
	flag.StringVar(&options.dataDirectory, "data-dir", os.TempDir(), "existing directory on the disk to measure")
	flag.DurationVar(&options.duration, "duration", 3*time.Second, "duration of each measurement")
	flag.Int64Var(&options.fileBytes, "file-bytes", 256<<20, "size of each file that is written in advance and then overwritten")
	flag.IntVar(&options.recordBytes, "record-bytes", 1024, "size of one append")
	flag.Parse()
	if err := printRoofline(os.Stdout, options); err != nil {
		fmt.Fprintln(os.Stderr, "roofline:", err)
		os.Exit(1)
	}
}

// measurement is the timing of repeated operations.
type measurement struct {
	p50, p99       time.Duration
	bytesPerSecond float64
}

func (m measurement) String() string {
	return fmt.Sprintf("p50 %.3f ms, p99 %.3f ms, %.0f MB/s", m.p50.Seconds()*1e3, m.p99.Seconds()*1e3, m.bytesPerSecond/1e6)
}

func summarizeLatencies(latencies []time.Duration, operationBytes int, elapsed time.Duration) measurement {
	slices.Sort(latencies)
	count := len(latencies)
	return measurement{p50: latencies[count/2], p99: latencies[count*99/100], bytesPerSecond: float64(count*operationBytes) / elapsed.Seconds()}
}

// repeatOperation calls operation at least once, until duration has passed, and returns each call's latency.
func repeatOperation(duration time.Duration, operation func() error) (latencies []time.Duration, err error) {
	for endTime := time.Now().Add(duration); len(latencies) == 0 || time.Now().Before(endTime); {
		startTime := time.Now()
		if err := operation(); err != nil {
			return nil, err
		}
		latencies = append(latencies, time.Since(startTime))
	}
	return latencies, nil
}

func printRoofline(output io.Writer, options settings) error {
	if options.duration <= 0 || options.fileBytes < largeWriteBytes || options.recordBytes < 1 || options.recordBytes > largeWriteBytes {
		return fmt.Errorf("duration=%v must be positive, file-bytes=%d at least %d, and record-bytes=%d between 1 and %[3]d",
			options.duration, options.fileBytes, largeWriteBytes, options.recordBytes)
	}
	// The ceilings use the best rate for overwrites (a recycled WAL) and for growing files (segments).
	var fastestSync time.Duration
	var overwriteRate, growthRate, bufferedGrowthRate float64
	for _, pattern := range []writePattern{{}, {isDirect: true}, {isOverwrite: true}, {isDirect: true, isOverwrite: true}} {
		small, err := measureWrites(options, pattern, 1, smallWriteBytes)
		if err != nil {
			return fmt.Errorf("%v: %w", pattern, err)
		}
		large, err := measureWrites(options, pattern, nodeCount, largeWriteBytes)
		if err != nil {
			return fmt.Errorf("%v: %w", pattern, err)
		}
		fmt.Fprintf(output, "%v\n  1 x 16 KiB + fdatasync: %v\n  3 x 1 MiB + fdatasync:  %v\n", pattern, small, large)
		if fastestSync == 0 || small.p50 < fastestSync {
			fastestSync = small.p50
		}
		if pattern.isOverwrite {
			overwriteRate = max(overwriteRate, large.bytesPerSecond)
		} else if growthRate = max(growthRate, large.bytesPerSecond); !pattern.isDirect {
			bufferedGrowthRate = large.bytesPerSecond
		}
	}
	roundTrip, err := measureRoundTrip(options.duration, options.recordBytes)
	if err != nil {
		return fmt.Errorf("loopback: %w", err)
	}
	fmt.Fprintf(output, "loopback TCP round trip:  %v\n", roundTrip)
	fmt.Fprintf(output, "latency floor (2 round trips + 1 fsync): %.3f ms\n", (2*roundTrip.p50+fastestSync).Seconds()*1e3)
	fmt.Fprintf(output, "ceiling, WAL + buffered segments: %.0f appends/s\n", computeCeiling(options.recordBytes, overwriteRate, bufferedGrowthRate))
	fmt.Fprintf(output, "ceiling, WAL + fastest segments:  %.0f appends/s\n", computeCeiling(options.recordBytes, overwriteRate, growthRate))
	_, err = fmt.Fprintf(output, "ceiling, payload written once:    %.0f appends/s\n", computeCeiling(options.recordBytes, growthRate))
	return err
}

// computeCeiling returns appends per second if each node writes a record once at each of bytesPerSecond,
// and the writes share the disk's time.
func computeCeiling(recordBytes int, bytesPerSecond ...float64) float64 {
	secondsPerAppend := 0.0
	for _, rate := range bytesPerSecond {
		secondsPerAppend += float64(nodeCount*recordBytes) / rate
	}
	return 1 / secondsPerAppend
}
