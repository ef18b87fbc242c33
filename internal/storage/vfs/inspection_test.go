package vfs

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInspectionFSOpensNoFileForWriting(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, WriteFileAtomic(OS, path, []byte("content")))
	inspection := NewInspectionFS(OS)
	for _, flags := range []Flags{ReadWrite, Create, Truncate} {
		file, err := inspection.Open(path, flags)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("changed"), 0)
		require.ErrorIs(t, err, syscall.EBADF)
		require.NoError(t, file.Close())
	}
	_, err := inspection.Open(path+".new", Create)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorIs(t, inspection.Rename(path, path+".new"), syscall.EROFS)
	content, err := ReadFile(inspection, path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
