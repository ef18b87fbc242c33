package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestLargeBacklogPassesOverSmallSparesUnlessDiskIsFull(t *testing.T) {
	const smallBytes, largeBytes = 64 << 10, 1 << 20
	fileSystem := vfs.NewFaultFS(vfs.NewMemFS())
	require.NoError(t, fileSystem.MkdirAll(testDirectory))
	options := Options{FS: fileSystem, Directory: testDirectory, MinSegmentBytes: largeBytes}.withDefaults()
	pool := segmentPool{options: &options}
	small, err := pool.createSegment(smallBytes, nil)
	require.NoError(t, err)
	pool.addSpares(small)

	acquired, err := pool.acquireSegment(vfs.BlockBytes, largeBytes)
	require.NoError(t, err)
	require.EqualValues(t, largeBytes, acquired.capacityBytes)

	fileSystem.SetFaults(vfs.Faults{DiskFull: true})
	acquired, err = pool.acquireSegment(vfs.BlockBytes, largeBytes)
	require.NoError(t, err)
	require.Same(t, small, acquired)
}
