package wal

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

// readCountingFS counts all reads and the direct ones, and can make the page cache return zeros.
type readCountingFS struct {
	vfs.FS
	readCount       atomic.Int64
	directReadCount atomic.Int64
	isCacheStale    atomic.Bool
}

type readCountingFile struct {
	vfs.File
	fileSystem *readCountingFS
	isDirect   bool
}

func (f *readCountingFS) Open(path string, flags vfs.Flags) (vfs.File, error) {
	file, err := f.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, f, flags&vfs.Direct != 0}, nil
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.readCount.Add(1)
	if f.isDirect {
		f.fileSystem.directReadCount.Add(1)
	} else if f.fileSystem.isCacheStale.Load() {
		clear(buffer)
		return len(buffer), nil
	}
	return f.File.ReadAt(buffer, offset)
}

// writeInterleavedLogs writes entries of entryBytes. readEntries reads them back log by log, as after a restart.
func writeInterleavedLogs(t *testing.T, fileSystem vfs.FS, entryBytes int) (readEntries func()) {
	const logCount, entryCount = 200, 40
	w, _ := openWAL(t, Options{FS: fileSystem, Directory: testDirectory, MinSegmentBytes: 16 << 20})
	for index := uint64(1); index <= entryCount; index++ {
		batch := NewBatch()
		for log := range ids.LogID(logCount) {
			batch.AddEntries(log+1, testReplica, makeEntries(index, 1, entryBytes))
		}
		require.NoError(t, w.Write(batch))
	}
	return func() {
		for log := range ids.LogID(logCount) {
			entries, err := w.ReadEntries(log+1, 1, entryCount+1, 1<<20)
			require.NoError(t, err)
			require.Equal(t, makeEntries(1, entryCount, entryBytes), entries)
		}
	}
}

// If the page cache retains nothing, every buffered read is a disk request.
func TestInterleavedLogsAreReadInFewRequestsWithoutAPageCache(t *testing.T) {
	const entryBytes, maxRequestCount = 1000, 1000 // The WAL has 8,000 entries in 2,000 pages.
	fileSystem := &readCountingFS{FS: vfs.NewMemFS()}
	writeInterleavedLogs(t, fileSystem, entryBytes)()
	knownbug.ExpectFailure(t, "journal-28", func(t require.TestingT) {
		require.Less(t, fileSystem.readCount.Load(), int64(maxRequestCount))
	})
}

func TestInterleavedLogsAreReadThroughThePageCache(t *testing.T) {
	const entryBytes = 1000
	fileSystem := &readCountingFS{FS: vfs.NewMemFS()}
	checkEntries := writeInterleavedLogs(t, fileSystem, entryBytes)
	fileSystem.directReadCount.Store(0)
	checkEntries()
	// Only the chunk that may still be written is read directly.
	require.LessOrEqual(t, fileSystem.directReadCount.Load(), int64(chunkBytes/entryBytes))

	fileSystem.isCacheStale.Store(true)
	checkEntries()
}

func TestCatchUpReadWaitsOnlyForItsFirstEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 5
		scheduler := iosched.New()
		w, _ := openWAL(t, Options{FS: vfs.NewMemFS(), Scheduler: scheduler, Directory: testDirectory})
		for index := uint64(1); index <= entryCount; index++ {
			batch := NewBatch()
			batch.AddEntries(1, testReplica, makeEntries(index, 1, 100))
			batch.AddEntries(2, testReplica, makeEntries(index, 1, 2*maxGapBytes))
			require.NoError(t, w.Write(batch))
		}
		// One request spends the minimum share. The read queues between two others that each fill the window.
		scheduler.Submit(iosched.CatchUp, 128<<20).Finish()
		earlier := scheduler.Submit(iosched.CatchUp, 128<<20)
		go func() {
			synctest.Wait()
			t.Cleanup(scheduler.Submit(iosched.CatchUp, 128<<20).Finish)
			earlier.Finish()
		}()
		entries, err := w.ReadEntriesInClass(iosched.CatchUp, 1, 1, entryCount+1, 1<<20)
		require.NoError(t, err)
		require.Equal(t, makeEntries(1, 1, 100), entries)

		entries, err = w.ReadEntries(1, 1, entryCount+1, 1<<20)
		require.NoError(t, err)
		require.Equal(t, makeEntries(1, entryCount, 100), entries)
	})
}
