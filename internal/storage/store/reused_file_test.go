package store

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const removedMarker = "deleted!"

func writeSyncedValue(t *testing.T, s *Store, value []byte) {
	start := s.Extent().End
	frames, _ := AppendRecordsFrame(nil, start, Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Value: value})}, Progress{})
	_, err := s.Write(Chunk{Start: start, Frames: frames})
	require.NoError(t, err)
	syncStores(t, s)
}

func countRemovedMarkers(t *testing.T, fs vfs.FS) (markerCount int) {
	names, err := fs.List(testPath)
	require.NoError(t, err)
	for _, name := range names {
		data, err := vfs.ReadFile(fs, filepath.Join(testPath, name))
		require.NoError(t, err)
		markerCount += bytes.Count(data, []byte(removedMarker))
	}
	return markerCount
}

func TestReusedFileKeepsNoRecordOfADeletedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 2)
		deleted, other := stores[0], stores[1]
		writeSyncedValue(t, other, make([]byte, 16_000))
		other.PlanTrim(1)
		writeSyncedValue(t, deleted, bytes.Repeat([]byte(removedMarker), 2000))
		trimEverything(t, deleted)
		writeSyncedValue(t, other, []byte("small"))
		require.NoError(t, deleted.Remove())
		// A closed store truncates nothing, as after a crash.
		other.Close()
		time.Sleep(spareLifetime + time.Second)
		require.Zero(t, countRemovedMarkers(t, fs))
	})
}

// openStoreWithReusedFile returns a store whose only file has trimmed records after its frames.
func openStoreWithReusedFile(t *testing.T, fs vfs.FS) *Store {
	_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 1)
	s := stores[0]
	writeSyncedValue(t, s, bytes.Repeat([]byte(removedMarker), 2000))
	trimEverything(t, s)
	writeSyncedValue(t, s, make([]byte, 5000))
	time.Sleep(spareLifetime + time.Second)
	require.Positive(t, countRemovedMarkers(t, fs), "the file was not reused")
	return s
}

func TestReusedFileKeepsNoTrimmedRecordAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		extent := openStoreWithReusedFile(t, fs).Extent()
		fs = fs.CrashClone(nil)
		_, stores := openStores(t, Options{FS: fs}, 1, extent)
		time.Sleep(oldContentLifetime + time.Second)
		require.Zero(t, countRemovedMarkers(t, fs))
		requireIntactFrames(t, stores[0], extent)
	})
}

func requireIntactFrames(t *testing.T, s *Store, extent Extent) {
	for from := extent.Start; from != extent.End; {
		var err error
		from, err = s.Verify(from, extent.End, make([]byte, 1<<20))
		require.NoError(t, err)
	}
}

func TestReusedFileThatGrowsOrEndsAfterARestartKeepsNoTrimmedRecord(t *testing.T) {
	for _, isEnded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewMemFS()
			s := openStoreWithReusedFile(t, fs)
			if isEnded {
				endSegment(s)
				writeSyncedValue(t, s, []byte("next segment"))
			}
			fs = fs.CrashClone(nil)
			_, stores := openStores(t, Options{FS: fs}, 1, s.Extent())
			writeSyncedValue(t, stores[0], make([]byte, 5000))
			time.Sleep(oldContentLifetime + time.Second)
			require.Zero(t, countRemovedMarkers(t, fs), "isEnded=%v", isEnded)
			requireIntactFrames(t, stores[0], stores[0].Extent())
		})
	}
}

func TestReusedFileKeepsTheFramesAfterDamageAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		s := openStoreWithReusedFile(t, fs)
		writeSyncedValue(t, s, []byte("only copy"))
		require.NoError(t, s.getActive().data.writeAt(make([]byte, vfs.BlockBytes), 0))
		extent := s.Extent()
		s.Close()
		_, stores := openStores(t, Options{FS: fs}, 1, Extent{Start: extent.Start, End: extent.Start})
		time.Sleep(time.Hour)
		extents := listUnlinkedExtents(t, stores[0])
		require.Len(t, extents, 1)
		require.Equal(t, extent.End, extents[0].End)
	})
}

func TestReusedFileKeepsNoTrimmedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMemFS()
		s := openStoreWithReusedFile(t, fs)
		time.Sleep(oldContentLifetime)
		require.Zero(t, countRemovedMarkers(t, fs))

		writeSyncedValue(t, s, []byte("later"))
		extent := s.Extent()
		_, stores := openStores(t, Options{FS: fs.CrashClone(nil)}, 1, extent)
		requireIntactFrames(t, stores[0], extent)
	})
}

// checkDataAfterLastFrame closes s, and returns HasDataAfter for the end that its files show without a checkpoint.
func checkDataAfterLastFrame(t *testing.T, fs vfs.FS, s *Store, expectedEnd Position) bool {
	s.Close()
	directory, _ := openStores(t, Options{FS: fs}, 0)
	extent, err := directory.FindExtent(s.name)
	require.NoError(t, err)
	inspected, err := directory.Inspect(s.name, extent, 0)
	require.NoError(t, err)
	defer inspected.Close()
	require.Equal(t, expectedEnd, inspected.Extent().End)
	hasData, err := directory.HasDataAfter(s.name, expectedEnd.Byte)
	require.NoError(t, err)
	return hasData
}

// runForEachPadding lets the last frame of a reused file end at each offset around the end of a block.
func runForEachPadding(t *testing.T, test func(t *testing.T, fs vfs.FS, s *Store, valueBytes int)) {
	for paddingBytes := range 2 * endMarkerSize {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewMemFS()
			s := openStoreWithReusedFile(t, fs)
			// The lengths of a record's fields take four bytes.
			test(t, fs, s, 3*vfs.BlockBytes-paddingBytes-int(s.getActive().buffer.end)-version2HeaderSize-4)
		})
	}
}

func TestOldContentOfAReusedFileIsNoUnreadableTail(t *testing.T) {
	runForEachPadding(t, func(t *testing.T, fs vfs.FS, s *Store, valueBytes int) {
		writeSyncedValue(t, s, make([]byte, valueBytes))
		require.False(t, checkDataAfterLastFrame(t, fs, s, s.Extent().End))
	})
}

func TestLostWriteInAReusedFileIsAnUnreadableTail(t *testing.T) {
	runForEachPadding(t, func(t *testing.T, fs vfs.FS, s *Store, valueBytes int) {
		end, active := s.Extent().End, s.getActive()
		blockOffset := vfs.AlignDown(end.Byte - active.start.Byte)
		staleBlock, err := active.data.readAt(make([]byte, vfs.BlockBytes), blockOffset)
		require.NoError(t, err)
		writeSyncedValue(t, s, bytes.Repeat([]byte("x"), valueBytes))
		// The padding of staleBlock replaces the header of the synced frame.
		require.NoError(t, active.data.writeAt(staleBlock, blockOffset))
		require.True(t, checkDataAfterLastFrame(t, fs, s, end))
	})
}
