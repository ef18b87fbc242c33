package vfs

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorReleaseChangesNoResult(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := OS.Open(path, Create|Direct)
	require.NoError(t, err)
	file.SetProcessorRelease(true)
	blocks := NewAlignedBuffer(2 * BlockBytes)
	copy(blocks, bytes.Repeat([]byte("abc"), BlockBytes))
	count, err := file.WriteAt(blocks, BlockBytes)
	require.NoError(t, err)
	require.Equal(t, len(blocks), count)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	require.Error(t, file.Sync())
	contents, err := ReadFile(OS, path)
	require.NoError(t, err)
	require.Equal(t, append(make([]byte, BlockBytes), blocks...), contents)

	file, err = OS.Open(path, ReadOnly|Direct)
	require.NoError(t, err)
	file.SetProcessorRelease(true)
	count, err = file.WriteAt(blocks, 0)
	require.ErrorContains(t, err, path)
	require.Zero(t, count)
	require.NoError(t, file.Close())
}
