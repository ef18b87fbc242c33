//go:build linux

package hardware

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// Measurement is the timing of repeated operations.
type Measurement struct {
	P50, P99       time.Duration
	BytesPerSecond float64
	// CPUSecondsPerByte is the user and system time of the whole process.
	CPUSecondsPerByte float64
}

func (m Measurement) String() string {
	return fmt.Sprintf("p50 %.3f ms, p99 %.3f ms, %.0f MB/s", m.P50.Seconds()*1e3, m.P99.Seconds()*1e3, m.BytesPerSecond/1e6)
}

// measureOperations repeats each operation on its own goroutine, at least once, until duration has passed.
// One call of an operation transfers operationBytes.
func measureOperations(duration time.Duration, operationBytes int, operations ...func() error) (Measurement, error) {
	latencies := make([][]time.Duration, len(operations))
	var workers errgroup.Group
	startTime, startCPUTime := time.Now(), getCPUTime()
	for index, operation := range operations {
		workers.Go(func() error {
			for len(latencies[index]) == 0 || time.Since(startTime) < duration {
				callTime := time.Now()
				if err := operation(); err != nil {
					return err
				}
				latencies[index] = append(latencies[index], time.Since(callTime))
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return Measurement{}, err
	}
	elapsed, cpuTime := time.Since(startTime), getCPUTime()-startCPUTime
	sorted := slices.Concat(latencies...)
	slices.Sort(sorted)
	totalBytes := float64(len(sorted) * operationBytes)
	return Measurement{
		P50: sorted[len(sorted)/2], P99: sorted[len(sorted)*99/100],
		BytesPerSecond: totalBytes / elapsed.Seconds(), CPUSecondsPerByte: cpuTime.Seconds() / totalBytes,
	}, nil
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
