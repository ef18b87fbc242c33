//go:build linux

package hardware

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// WorstPeriod is the length of the period that Measurement.WorstBytesPerSecond covers.
const WorstPeriod = 2 * time.Second

// Measurement is the timing of repeated operations.
type Measurement struct {
	P50, P99       time.Duration
	BytesPerSecond float64
	// WorstBytesPerSecond is the lowest rate over any WorstPeriod, or BytesPerSecond for a shorter measurement.
	WorstBytesPerSecond float64
	// CPUSecondsPerByte is the user and system time of the whole process.
	CPUSecondsPerByte float64
}

func (m Measurement) String() string {
	return fmt.Sprintf("p50 %.3f ms, p99 %.3f ms, %.0f MB/s",
		m.P50.Seconds()*1e3, m.P99.Seconds()*1e3, m.BytesPerSecond/1e6)
}

// measureOperations repeats each operation on its own goroutine, at least once, until duration has passed.
// One call of an operation transfers operationBytes.
func measureOperations(duration time.Duration, operationBytes int, operations ...func() error) (Measurement, error) {
	latencies := make([][]time.Duration, len(operations))
	endTimes := make([][]time.Duration, len(operations))
	var workers errgroup.Group
	startTime := time.Now()
	startCPUTime := getCPUTime()
	for index, operation := range operations {
		workers.Go(func() error {
			for len(latencies[index]) == 0 || time.Since(startTime) < duration {
				callTime := time.Now()
				if err := operation(); err != nil {
					return err
				}
				endTime := time.Now()
				latencies[index], endTimes[index] = append(latencies[index],
					endTime.Sub(callTime)), append(endTimes[index], endTime.Sub(startTime))
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return Measurement{}, err
	}
	elapsed := time.Since(startTime)
	cpuTime := getCPUTime() - startCPUTime
	sorted := slices.Concat(latencies...)
	slices.Sort(sorted)
	totalBytes := float64(len(sorted) * operationBytes)
	result := Measurement{
		P50: sorted[len(sorted)/2], P99: sorted[len(sorted)*99/100],
		BytesPerSecond: totalBytes / elapsed.Seconds(), CPUSecondsPerByte: cpuTime.Seconds() / totalBytes,
	}
	result.WorstBytesPerSecond = result.BytesPerSecond
	if duration >= WorstPeriod {
		result.WorstBytesPerSecond = float64(countFewestOperations(slices.Concat(endTimes...),
			duration)*operationBytes) / WorstPeriod.Seconds()
	}
	return result, nil
}

// countFewestOperations returns the lowest number of endTimes in any WorstPeriod that ends by duration. It sorts
// endTimes.
func countFewestOperations(endTimes []time.Duration, duration time.Duration) int {
	slices.Sort(endTimes)
	fewest := len(endTimes)
	// The lowest count is that of a period which begins at 0 or just after an operation.
	for firstIndex, periodStart := range slices.Concat([]time.Duration{0}, endTimes) {
		if periodStart+WorstPeriod <= duration {
			endIndex, _ := slices.BinarySearch(endTimes, periodStart+WorstPeriod+1)
			fewest = min(fewest, endIndex-firstIndex)
		}
	}
	return fewest
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
