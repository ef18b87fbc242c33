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
	"github.com/saltmarsh/weir/test/knownbug"
)

const removedMarker = "deleted!"

func writeSyncedValue(t *testing.T, s *Store, value []byte) {
	start := s.Extent().End
	frames, _ := AppendFrame(nil, start, Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Value: value})})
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
		openStores(t, Options{FS: fs}, 1, extent)
		time.Sleep(time.Hour)
		markerCount := countRemovedMarkers(t, fs)
		knownbug.ExpectFailure(t, "journal-25", func(t require.TestingT) { require.Zero(t, markerCount) })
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
		end, err := stores[0].Verify(extent.Start, extent.End, make([]byte, 1<<20))
		require.NoError(t, err)
		require.Equal(t, extent.End, end)
	})
}
