//go:build linux

package hardware

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeasureLimitsPrintsLimitsAndDeletesItsFiles(t *testing.T) {
	options := Options{
		Directory: t.TempDir(), ProbeDuration: time.Millisecond, CeilingDuration: time.Millisecond, FileBytes: LargeWriteBytes, RecordBytes: 1024,
	}
	var output strings.Builder
	_, err := MeasureLimits(options, &output)
	if errors.Is(err, syscall.EINVAL) {
		t.Skipf("the file system of %s does not support O_DIRECT", options.Directory)
	}
	require.NoError(t, err)
	require.Regexp(t, `(?s)latency floor.*ceiling, payload written once: [0-9]+ appends/s`, output.String())
	remainingFiles, err := os.ReadDir(options.Directory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}

func TestCeilingCountsEveryReplica(t *testing.T) {
	require.InDelta(t, 200_000, (&Limits{RecordBytes: 1000}).ComputeCeiling(Measurement{BytesPerSecond: 600e6}), 1)
}

func TestWorstPeriodIsFoundAtAnyPosition(t *testing.T) {
	var endTimes []time.Duration
	for endTime := 100 * time.Millisecond; endTime <= 10*time.Second; endTime += 100 * time.Millisecond {
		if endTime <= 3300*time.Millisecond || endTime > 4800*time.Millisecond {
			endTimes = append(endTimes, endTime)
		}
	}
	require.Equal(t, 5, countFewestOperations(endTimes, 10*time.Second))
	require.Equal(t, 20, countFewestOperations(endTimes, 3*time.Second))
	require.Zero(t, countFewestOperations([]time.Duration{3 * time.Second}, 2*time.Second))
}
