//go:build linux

package main

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRooflinePrintsLimitsAndDeletesItsFiles(t *testing.T) {
	options := settings{dataDirectory: t.TempDir(), duration: 5 * time.Millisecond, fileBytes: largeWriteBytes, recordBytes: 1024}
	var output strings.Builder
	err := printRoofline(&output, options)
	if errors.Is(err, syscall.EINVAL) {
		t.Skipf("the file system of %s does not support O_DIRECT", options.dataDirectory)
	}
	require.NoError(t, err)
	require.Regexp(t, `(?s)latency floor.*ceiling, payload written once: +[0-9]+ appends/s`, output.String())
	remainingFiles, err := os.ReadDir(options.dataDirectory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}

func TestCeilingAddsTheDiskTimeOfEachWrite(t *testing.T) {
	require.InDelta(t, 200_000, computeCeiling(1000, 3e9, 750e6), 1)
}
