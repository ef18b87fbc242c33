//go:build linux

package hardware

import (
	"fmt"
	"time"
)

// walBytes is about the size of a loaded node's WAL, whose files are reused.
const walBytes = 1 << 30

// SustainedCeiling is the disk ceiling over a time and a set of blocks that a host's cache does not absorb.
type SustainedCeiling struct {
	Duration      time.Duration
	DistinctBytes int64
	RecordBytes   int
	// Writes counts each byte once, although it is written to a WAL and to a segment.
	Writes Measurement
}

// ComputeMean returns the appends per second over the whole duration.
func (c *SustainedCeiling) ComputeMean() float64 {
	return computeAppendRate(c.Writes.BytesPerSecond, c.RecordBytes)
}

func (c *SustainedCeiling) String() string {
	return fmt.Sprintf("%.0f appends/s (%.0f MB/s) over %v and %.1f GB of files; worst %v: %.0f appends/s",
		c.ComputeMean(), 2*c.Writes.BytesPerSecond/1e6, c.Duration, float64(c.DistinctBytes)/1e9,
		WorstPeriod, computeAppendRate(c.Writes.WorstBytesPerSecond, c.RecordBytes))
}

func computeAppendRate(bytesPerSecond float64, recordBytes int) float64 {
	return bytesPerSecond / float64(NodeCount*recordBytes)
}

// MeasureSustainedCeiling writes each byte twice, with O_DIRECT, to files that grow to the sizes of the nodes' WALs and
// of retentionBytes for each node, and are then overwritten. A retentionBytes of 0 is limited only by the free space.
func MeasureSustainedCeiling(
	directory string, duration time.Duration, retentionBytes uint64, recordBytes int,
) (*SustainedCeiling, error) {
	freeBytes, err := MeasureFreeBytes(directory)
	if err != nil {
		return nil, err
	}
	segmentBytes := int64(maxFreeSpaceShare*freeBytes)/NodeCount - walBytes
	if retentionBytes > 0 {
		segmentBytes = min(segmentBytes, int64(retentionBytes))
	}
	ceiling := &SustainedCeiling{Duration: duration, RecordBytes: recordBytes}
	var patterns []writePattern
	for _, nodeBytes := range []int64{walBytes, segmentBytes} {
		writeCount := max(nodeBytes*NodeCount/largeWriterCount/LargeWriteBytes, 1)
		patterns = append(patterns, writePattern{isDirect: true, wrapBytes: writeCount * LargeWriteBytes})
	}
	ceiling.Writes, err = measureWrites(Options{Directory: directory}, writeTest{
		patterns, largeWriterCount, LargeWriteBytes, duration,
	})
	for _, pattern := range patterns {
		ceiling.DistinctBytes += min(pattern.wrapBytes*largeWriterCount,
			int64(ceiling.Writes.BytesPerSecond*duration.Seconds()))
	}
	return ceiling, err
}
