package vfs

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The kernel cannot sync a pipe, so the error shows that Sync has asked it to.
func TestSyncWithProcessorReleaseReachesTheKernel(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	file := newDirectFile(osFile{writer})
	file.SetProcessorRelease(true)
	require.ErrorIs(t, file.Sync(), syscall.EINVAL)
}
