package vfs

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPowerLossUndoesOnlyUnsyncedChanges(t *testing.T) {
	directory := t.TempDir()
	join := func(name string) string { return filepath.Join(directory, name) }
	fileSystem := NewFaultFS(OS)
	for _, name := range []string{"overwritten", "recycled", "closed", "reopened"} {
		require.NoError(t, WriteFileAtomic(fileSystem, join(name), []byte("synced")))
	}
	overwritten := openFile(t, fileSystem, join("overwritten"), ReadWrite)
	writeString(t, overwritten, 0, "S")
	require.NoError(t, overwritten.Sync())
	writeString(t, overwritten, 0, "xx")
	writeString(t, overwritten, 1, "yyyyyyyy")
	writeString(t, openFile(t, fileSystem, join("recycled"), ReadWrite|Recycled), 1, "xx")
	for _, name := range []string{"closed", "reopened"} {
		file := openFile(t, fileSystem, join(name), ReadWrite)
		writeString(t, file, 6, "+more")
		require.NoError(t, file.Close())
	}
	require.NoError(t, openFile(t, fileSystem, join("reopened"), ReadOnly).Sync())
	writeString(t, openFile(t, fileSystem, join("temporary"), Create), 0, "unsynced")
	require.NoError(t, fileSystem.Rename(join("temporary"), join("renamed")))
	require.NoError(t, openFile(t, fileSystem, join("created"), Create).Sync())
	require.NoError(t, fileSystem.MkdirAll(join("parent/child")))

	require.NoError(t, fileSystem.PowerLoss())
	require.ErrorIs(t, overwritten.Sync(), ErrPowerLoss)
	_, err := overwritten.WriteAt([]byte("x"), 0)
	require.ErrorIs(t, err, ErrPowerLoss)
	names, err := OS.List(directory)
	require.NoError(t, err)
	actual := map[string]string{}
	for _, name := range names {
		actual[name] = readString(t, OS, join(name))
	}
	require.Equal(t, map[string]string{
		"overwritten": "Synced", "recycled": "s\x00\x00ced", "closed": "synced", "reopened": "synced+more", "renamed": "",
	}, actual)
}

func TestPowerLossKeepsTheSyncedPartOfAnAppendedBlock(t *testing.T) {
	directory := t.TempDir()
	fileSystem := NewFaultFS(OS)
	path := filepath.Join(directory, "file")
	blocks := NewAlignedBuffer(2 * BlockBytes)
	file := openFile(t, fileSystem, path, Create|Direct)
	copy(blocks, "synced")
	require.NoError(t, file.AppendBlocks([][]byte{blocks[:BlockBytes]}, 0))
	require.NoError(t, errors.Join(file.Sync(), fileSystem.SyncDirectory(directory)))
	expected := string(blocks[:BlockBytes])
	copy(blocks, "synced, then more")
	require.NoError(t, file.AppendBlocks([][]byte{blocks[:BlockBytes], blocks[BlockBytes:]}, int64(len("synced"))))
	require.Equal(t, string(blocks), readString(t, OS, path))
	require.NoError(t, fileSystem.PowerLoss())
	require.Equal(t, expected, readString(t, OS, path))
}

func TestSyncCoversOnlyEarlierWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := NewMemFS()
		fileSystem := NewFaultFS(inner)
		require.NoError(t, fileSystem.MkdirAll("/directory"))
		file := openFile(t, fileSystem, "/directory/file", Create)
		writeString(t, file, 0, "before")
		fileSystem.SetFaults(Faults{FsyncDelay: time.Second})
		start := time.Now()
		result := make(chan error)
		go func() { result <- fileSystem.SyncAll("/") }()
		synctest.Wait()
		writeString(t, file, 3, "during")
		require.NoError(t, <-result)
		require.Equal(t, time.Second, time.Since(start))

		go func() { result <- file.Sync() }()
		synctest.Wait()
		require.NoError(t, fileSystem.PowerLoss())
		require.ErrorIs(t, <-result, ErrPowerLoss)
		require.Equal(t, "before", readString(t, inner, "/directory/file"))
	})
}

func TestDiskRateLimitsReadsAndWritesUntilCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := NewFaultFS(NewMemFS())
		file := openFile(t, fileSystem, "file", Create)
		data := string(make([]byte, 4<<20))
		fileSystem.SetFaults(Faults{DiskRate: 1 << 20})
		start := time.Now()
		writeString(t, file, 0, data)
		require.InDelta(t, 4, time.Since(start).Seconds(), 0.2)
		readString(t, fileSystem, "file")
		require.InDelta(t, 8, time.Since(start).Seconds(), 0.2)

		fileSystem.SetFaults(Faults{DiskRate: 1})
		time.AfterFunc(time.Second, func() { fileSystem.SetFaults(Faults{}) })
		start = time.Now()
		writeString(t, file, 0, data)
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestDiskFullAllowsOverwritesAndFreedSpace(t *testing.T) {
	fileSystem := NewFaultFS(NewMemFS())
	require.NoError(t, fileSystem.MkdirAll("/directory"))
	require.NoError(t, WriteFileAtomic(fileSystem, "/directory/file", []byte("12345")))
	file := openFile(t, fileSystem, "/file", Create)
	writeString(t, file, 0, "old")
	fileSystem.SetFaults(Faults{DiskFull: true})
	writeString(t, file, 0, "new")
	_, err := file.WriteAt([]byte("x"), 3)
	require.ErrorIs(t, err, ErrNoSpace)

	require.NoError(t, fileSystem.RemoveAll("/directory"))
	usage, err := fileSystem.Usage("/")
	require.NoError(t, err)
	require.EqualValues(t, 5, usage.FreeBytes)
	require.ErrorIs(t, file.Allocate(9), ErrNoSpace)
	writeString(t, file, 3, "12345")

	fileSystem.SetFaults(Faults{})
	require.NoError(t, file.Allocate(100))
}
