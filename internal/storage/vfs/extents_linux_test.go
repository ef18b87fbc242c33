package vfs

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWrittenZerosAreNotAnUnwrittenExtent(t *testing.T) {
	directory := t.TempDir()
	file := openFile(t, OS, filepath.Join(directory, "segment"), Create|Direct)
	require.NoError(t, file.Allocate(1<<20))
	_, err := file.WriteAt(NewAlignedBuffer(256<<10), 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())

	offset, isFound := file.FindUnwrittenOffset(0)
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &stat))
	if isFound || stat.Type == unix.EXT4_SUPER_MAGIC || stat.Type == unix.XFS_SUPER_MAGIC {
		require.EqualValues(t, 256<<10, offset)
	}

	require.NoError(t, file.Truncate(2<<20))
	_, isFound = file.FindUnwrittenOffset(1 << 20)
	require.False(t, isFound, "a hole may be a lost extent")
}
