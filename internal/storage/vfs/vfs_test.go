package vfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runOnEveryFS runs test on each implementation, with an existing empty directory.
func runOnEveryFS(t *testing.T, test func(t *testing.T, fileSystem FS, directory string)) {
	for name, fileSystem := range map[string]FS{"os": OS, "mem": NewMemFS(), "fault": NewFaultFS(OS)} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			require.NoError(t, CreateDirectory(fileSystem, directory))
			test(t, fileSystem, directory)
		})
	}
}

func openFile(t *testing.T, fileSystem FS, path string, flags Flags) File {
	t.Helper()
	file, err := fileSystem.Open(path, flags)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func writeString(t *testing.T, file File, offset int64, data string) {
	t.Helper()
	_, err := file.WriteAt([]byte(data), offset)
	require.NoError(t, err)
}

func readString(t *testing.T, fileSystem FS, path string) string {
	t.Helper()
	data, err := ReadFile(fileSystem, path)
	require.NoError(t, err)
	return string(data)
}

func TestFileOperations(t *testing.T) {
	runOnEveryFS(t, func(t *testing.T, fileSystem FS, directory string) {
		path := filepath.Join(directory, "file")
		_, err := fileSystem.Open(path, ReadWrite)
		require.ErrorIs(t, err, fs.ErrNotExist)
		file := openFile(t, fileSystem, path, Create)
		writeString(t, file, 2, "abc")
		require.NoError(t, file.Truncate(4))
		require.NoError(t, file.Allocate(6))
		require.NoError(t, file.Allocate(1))
		require.NoError(t, file.CheckWriteback())
		require.NoError(t, file.Sync())
		require.Equal(t, "\x00\x00ab\x00\x00", readString(t, fileSystem, path))
		count, err := file.ReadAt(make([]byte, 10), 2)
		require.Equal(t, 4, count)
		require.Equal(t, io.EOF, err)
		_, err = openFile(t, fileSystem, path, ReadOnly).WriteAt([]byte("x"), 0)
		require.Error(t, err)
		openFile(t, fileSystem, path, Truncate)
		require.Empty(t, readString(t, fileSystem, path))
	})
}

func TestDirectoryOperations(t *testing.T) {
	runOnEveryFS(t, func(t *testing.T, fileSystem FS, directory string) {
		first := filepath.Join(directory, "1")
		second := filepath.Join(directory, "2")
		require.NoError(t, WriteFileAtomic(fileSystem, second, []byte("old")))
		require.NoError(t, WriteFileAtomic(fileSystem, first, []byte("new")))
		names, err := fileSystem.List(directory)
		require.NoError(t, err)
		require.Equal(t, []string{"1", "2"}, names)
		before, err := fileSystem.Stat(first)
		require.NoError(t, err)
		require.NoError(t, fileSystem.Rename(first, second))
		after, err := fileSystem.Stat(second)
		require.NoError(t, err)
		require.Equal(t, before.Inode, after.Inode)
		require.Equal(t, "new", readString(t, fileSystem, second))
		usage, err := fileSystem.Usage(directory)
		require.NoError(t, err)
		require.Positive(t, usage.FreeBytes)

		require.Error(t, fileSystem.Remove(directory))
		require.NoError(t, fileSystem.RemoveAll(directory))
		require.NoError(t, fileSystem.RemoveAll(directory))
		require.ErrorIs(t, fileSystem.Remove(second), fs.ErrNotExist)
	})
}

func TestLockIsExclusive(t *testing.T) {
	runOnEveryFS(t, func(t *testing.T, fileSystem FS, directory string) {
		path := filepath.Join(directory, "lock")
		for range 2 {
			lock, err := fileSystem.Lock(path)
			require.NoError(t, err)
			_, err = fileSystem.Lock(path)
			require.ErrorIs(t, err, ErrLocked)
			require.NoError(t, lock.Close())
		}
	})
}

func TestDirectIO(t *testing.T) {
	runOnEveryFS(t, func(t *testing.T, fileSystem FS, directory string) {
		file := openFile(t, fileSystem, filepath.Join(directory, "file"), Create|Direct)
		expected := NewAlignedBuffer(BlockBytes)
		actual := NewAlignedBuffer(BlockBytes)
		for _, data := range []string{"first", "second"} {
			copy(expected, data)
			_, err := file.WriteAt(expected, BlockBytes)
			require.NoError(t, err)
			_, err = file.ReadAt(actual, BlockBytes)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestCrashCloneKeepsOnlyDurableState(t *testing.T) {
	fileSystem := NewMemFS()
	file := openFile(t, fileSystem, "file", Create)
	writeString(t, file, 0, "synced")
	require.NoError(t, file.Sync())
	_, err := fileSystem.CrashClone(nil).Stat("file")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, fileSystem.SyncDirectory("/"))
	writeString(t, file, 4, "unsynced")
	require.NoError(t, fileSystem.Rename("file", "renamed"))
	require.Equal(t, "synced", readString(t, fileSystem.CrashClone(nil), "file"))
	require.NoError(t, fileSystem.SyncAll("/"))
	require.Equal(t, "syncunsynced", readString(t, fileSystem.CrashClone(nil), "renamed"))
}

func TestCrashCloneTearsWritesBySector(t *testing.T) {
	fileSystem := NewMemFS()
	require.NoError(t, WriteFileAtomic(fileSystem, "file", []byte(strings.Repeat("o", 2*SectorBytes))))
	writeString(t, openFile(t, fileSystem, "file", ReadWrite), 0, strings.Repeat("n", 2*SectorBytes))
	random := rand.New(rand.NewPCG(1, 1))
	outcomes := map[string]bool{}
	for range 200 {
		outcomes[readString(t, fileSystem.CrashClone(random), "file")] = true
	}
	require.Len(t, outcomes, 4)
}
