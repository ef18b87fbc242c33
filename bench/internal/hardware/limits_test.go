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
		Directory: t.TempDir(), ProbeDuration: time.Millisecond, SustainedDuration: time.Millisecond, FileBytes: LargeWriteBytes, RecordBytes: 1024,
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
