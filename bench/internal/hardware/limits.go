//go:build linux

package hardware

import (
	"fmt"
	"io"
	"time"
)

const (
	// NodeCount is the number of replicas, which all share the measured disk.
	NodeCount = 3
	// LargeWriteBytes is the size of the writes that measure the disk's rate.
	LargeWriteBytes = 4 << 20
	// LargeMessageBytes is the size of the messages that measure the CPU time of TCP.
	LargeMessageBytes = 64 << 10

	// smallWriteBytes is one block, the least that a durable append writes.
	smallWriteBytes = 4 << 10
	// largeWriterCount keeps two large writes of each node in flight.
	largeWriterCount = 2 * NodeCount
	// maxFreeSpaceShare is the share of the free space that growing files take at the rate of their probe.
	maxFreeSpaceShare = 0.6
	// copyBufferBytes fits a core's cache, so that no copy is faster.
	copyBufferBytes = 128 << 10
)

// Options are the parameters of MeasureLimits.
type Options struct {
	// Directory exists and is on the disk to measure.
	Directory string
	// ProbeDuration is the time for each latency, and for each pattern's rate when the fastest is selected.
	ProbeDuration time.Duration
	// CeilingDuration is the time for each of the three ceilings, unless the disk would fill.
	CeilingDuration time.Duration
	// FileBytes is the size of each file that is written in advance and then overwritten.
	FileBytes   int64
	RecordBytes int
}

// Limits are the measurements from which the floors and ceilings derive.
type Limits struct {
	RecordBytes int
	// Sync is the fastest small write with fdatasync.
	Sync Measurement
	// RoundTrip exchanges one record over loopback TCP, and BulkTransfer exchanges LargeMessageBytes.
	RoundTrip, BulkTransfer Measurement
	// WrittenTwice writes each byte to a pre-written file and to a growing one; WrittenOnce only to the latter.
	// OverwrittenTwice writes it to two pre-written files.
	WrittenTwice, WrittenOnce, OverwrittenTwice Measurement
	MemoryCopy                                  Measurement
}

// ComputeLatencyFloor returns the median time of two round trips and one fsync.
func (l *Limits) ComputeLatencyFloor() time.Duration { return 2*l.RoundTrip.P50 + l.Sync.P50 }

// ComputeCeiling returns the appends per second that writes, a measurement of large writes, allows.
func (l *Limits) ComputeCeiling(writes Measurement) float64 {
	return computeAppendRate(writes.BytesPerSecond, l.RecordBytes)
}

// MeasureLimits prints each measurement to progress, and deletes the files that it writes.
func MeasureLimits(options Options, progress io.Writer) (*Limits, error) {
	if options.ProbeDuration <= 0 || options.CeilingDuration <= 0 || options.FileBytes < LargeWriteBytes ||
		options.RecordBytes < 1 || options.RecordBytes > LargeWriteBytes {
		return nil, fmt.Errorf("durations %v and %v must be positive, file-bytes=%d at least %d, and record-bytes=%d between 1 and %[4]d",
			options.ProbeDuration, options.CeilingDuration, options.FileBytes, LargeWriteBytes, options.RecordBytes)
	}
	limits := &Limits{RecordBytes: options.RecordBytes}
	if err := limits.measureDisk(options, progress); err != nil {
		return nil, err
	}
	var err error
	limits.RoundTrip, err = measureRoundTrip(options.ProbeDuration, options.RecordBytes)
	if err == nil {
		limits.BulkTransfer, err = measureRoundTrip(options.ProbeDuration, LargeMessageBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("loopback: %w", err)
	}
	source := make([]byte, copyBufferBytes)
	destination := make([]byte, copyBufferBytes)
	limits.MemoryCopy, _ = measureOperations(options.ProbeDuration, copyBufferBytes, func() error {
		copy(destination, source)
		return nil
	})
	fmt.Fprintf(progress, "loopback TCP round trip: %v\n", limits.RoundTrip)
	fmt.Fprintf(progress, "latency floor (2 round trips + 1 fsync): %.3f ms\n",
		limits.ComputeLatencyFloor().Seconds()*1e3)
	fmt.Fprintf(progress, "ceiling, WAL + segments: %.0f appends/s\n", limits.ComputeCeiling(limits.WrittenTwice))
	fmt.Fprintf(progress, "ceiling, WAL + recycled segments: %.0f appends/s\n",
		limits.ComputeCeiling(limits.OverwrittenTwice))
	_, err = fmt.Fprintf(progress, "ceiling, payload written once: %.0f appends/s\n",
		limits.ComputeCeiling(limits.WrittenOnce))
	return limits, err
}

// measureDisk probes every pattern, and then measures the ceilings with the fastest for overwrites and for growing
// files.
func (l *Limits) measureDisk(options Options, progress io.Writer) error {
	// Both maps are indexed by isOverwrite.
	fastestPatterns := map[bool]writePattern{}
	fastestRates := map[bool]float64{}
	for _, pattern := range []writePattern{
		{}, {isDirect: true}, {isOverwrite: true}, {isDirect: true, isOverwrite: true},
	} {
		small, err := measureWrites(options, writeTest{
			[]writePattern{pattern}, 1, smallWriteBytes, options.ProbeDuration,
		})
		if err != nil {
			return fmt.Errorf("%v: %w", pattern, err)
		}
		large, err := measureWrites(options, writeTest{
			[]writePattern{pattern}, largeWriterCount, LargeWriteBytes, options.ProbeDuration,
		})
		if err != nil {
			return fmt.Errorf("%v: %w", pattern, err)
		}
		fmt.Fprintf(progress, "%v: 4 KiB + fdatasync p50 %.3f ms, p99 %.3f ms; 6 x 4 MiB %.0f MB/s\n",
			pattern, small.P50.Seconds()*1e3, small.P99.Seconds()*1e3, large.BytesPerSecond/1e6)
		if l.Sync.P50 == 0 || small.P50 < l.Sync.P50 {
			l.Sync = small
		}
		if large.BytesPerSecond > fastestRates[pattern.isOverwrite] {
			fastestPatterns[pattern.isOverwrite], fastestRates[pattern.isOverwrite] = pattern, large.BytesPerSecond
		}
	}
	measureCeiling := func(patterns ...writePattern) (Measurement, error) {
		duration := options.CeilingDuration
		if !patterns[len(patterns)-1].isOverwrite {
			freeBytes, err := MeasureFreeBytes(options.Directory)
			if err != nil {
				return Measurement{}, err
			}
			duration = min(duration,
				time.Duration(maxFreeSpaceShare*freeBytes/fastestRates[false]*1e3)*time.Millisecond)
		}
		result, err := measureWrites(options, writeTest{patterns, largeWriterCount, LargeWriteBytes, duration})
		if err == nil {
			fmt.Fprintf(progress, "%v for %v: %.0f MB/s each\n", patterns, duration, result.BytesPerSecond/1e6)
		}
		return result, err
	}
	var err error
	l.WrittenTwice, err = measureCeiling(fastestPatterns[true], fastestPatterns[false])
	if err == nil {
		l.OverwrittenTwice, err = measureCeiling(fastestPatterns[true], fastestPatterns[true])
	}
	if err == nil {
		l.WrittenOnce, err = measureCeiling(fastestPatterns[false])
	}
	return err
}
