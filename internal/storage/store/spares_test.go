package store

import (
	"math"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func trimEverything(t testing.TB, s *Store) {
	t.Helper()
	start := s.PlanTrim(s.Extent().End.Offset)
	syncStores(t, s)
	require.NoError(t, s.RemoveBefore(start))
}

// assignSpareFiles lets s reuse the spare files of other logs.
func assignSpareFiles(s *Store) {
	for index := range s.directory.spares.files {
		s.directory.spares.files[index].log = s.name.Log
	}
}

func countFiles(t testing.TB, fs vfs.FS) int {
	names, err := fs.List(testPath)
	require.NoError(t, err)
	return len(names)
}

func TestSpareFilesExpire(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewMemFS()
			directory, s := openStore(t, fs, Extent{})
			newModel(1, 100).writeFrames(t, s, 0, 100)
			trimEverything(t, s)
			require.Positive(t, countFiles(t, fs))
			if isRestarted {
				directory.Close()
				openStore(t, fs, s.Extent())
			}
			time.Sleep(spareLifetime + time.Second)
			require.Zero(t, countFiles(t, fs))
		})
	}
}

func TestFullDiskKeepsNoSpareFile(t *testing.T) {
	fs := vfs.NewFaultFS(vfs.NewMemFS())
	_, s := openStore(t, fs, Extent{})
	newModel(1, 100).writeFrames(t, s, 0, 100)
	syncStores(t, s)
	fs.SetFaults(vfs.Faults{DiskFull: true})
	trimEverything(t, s)
	require.Zero(t, countFiles(t, fs))
}

// All streams begin at the same position, so another log's first frames would verify there.
func TestFirstSegmentGetsNoSpareFile(t *testing.T) {
	fs := vfs.NewMemFS()
	_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 2)
	newModel(1, 10).writeFrames(t, stores[0], 0, 10)
	trimEverything(t, stores[0])
	assignSpareFiles(stores[1])
	newModel(2, 10).writeFrames(t, stores[1], 0, 10)
	syncStores(t, stores...)
	require.Equal(t, 2, countFiles(t, fs))
}

// TestLookupNeverReturnsFrameOfReusedFile lets another log take over the file during the lookup's read, with a
// frame that has the same key, file offset and record offset.
func TestLookupNeverReturnsFrameOfReusedFile(t *testing.T) {
	fs := vfs.NewMemFS()
	_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 2)
	write := func(s *Store, value string) {
		start := s.Extent().End
		encoded := record.Append(nil, record.Record{
			Key: []byte("key"), Value: append([]byte(value), make([]byte, 3000)...),
		})
		frames, _ := AppendFrame(nil, start, Batch{RecordCount: 1, Records: encoded})
		_, err := s.Write(Chunk{Start: start, Frames: frames})
		require.NoError(t, err)
		syncStores(t, s)
	}
	for _, s := range stores {
		write(s, "first")
		s.PlanTrim(1)
	}
	write(stores[0], "own log")
	limit := stores[0].Extent().End
	require.NoError(t, stores[0].RemoveBefore(stores[0].PlanTrim(1)))
	stores[0].directory.spares.files = nil
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRead && filepath.Ext(path) == dataSuffix {
			fs.SetHook(nil)
			trimEverything(t, stores[0])
			assignSpareFiles(stores[1])
			write(stores[1], "foreign")
			require.Empty(t, stores[0].directory.spares.files)
		}
		return nil
	})
	_, err := stores[0].LookupKey([]byte("key"), Query{
		From: 1, Until: math.MaxUint64, MaxRecords: 1, MaxBytes: 1 << 20,
	}, limit)
	require.ErrorIs(t, err, ErrTrimmed)
}

func TestRepeatedFirstWriteKeepsItsFile(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(1, 40)
	_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 2)
	for _, s := range stores {
		m.writeFrames(t, s, 0, 20)
		trimEverything(t, s)
	}
	assignSpareFiles(stores[0])
	m.writeFrames(t, stores[0], 20, 40)
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpWrite {
			return vfs.ErrNoSpace
		}
		return nil
	})
	require.ErrorIs(t, stores[0].Flush(), vfs.ErrNoSpace)
	fs.SetHook(nil)
	syncStores(t, stores[0])
	extent := stores[0].Extent()
	_, stores = openStores(t, Options{FS: fs.CrashClone(nil)}, 1, extent)
	m.requireReads(t, stores[0], extent)
}

// TestLookupDetectsLostWriteToReusedFile leaves another log's valid frame where the index expects one of this log.
func TestLookupDetectsLostWriteToReusedFile(t *testing.T) {
	const ownTimestamp = 2
	for name, stale := range map[string]struct {
		key       string
		timestamp int64
	}{
		"older with the same key":            {"key", ownTimestamp - 1},
		"of the same time with another key":  {"yek", ownTimestamp},
		"of the same time with the same key": {"key", ownTimestamp},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMemFS()
			_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 2)
			// writeSecondSegment writes two segments of one record each, and returns the path of the second.
			writeSecondSegment := func(s *Store, key, value string, timestamp int64) string {
				for range 2 {
					start := s.PlanTrim(s.Extent().End.Offset)
					encoded := record.Append(nil, record.Record{Key: []byte(key), Value: []byte(value)})
					frames, _ := AppendFrame(nil, start, Batch{Timestamp: timestamp, RecordCount: 1, Records: encoded})
					_, err := s.Write(Chunk{Start: start, Frames: frames})
					require.NoError(t, err)
				}
				syncStores(t, s)
				return s.getActive().data.path
			}
			staleData, err := vfs.ReadFile(fs, writeSecondSegment(stores[0], stale.key, "foreign", stale.timestamp))
			require.NoError(t, err)
			writeSecondSegment(stores[1], "key", "own log", ownTimestamp)
			require.NoError(t, stores[1].getActive().data.writeAt(staleData, 0))

			records, err := stores[1].LookupKey([]byte("key"), Query{
				From: 1, Until: math.MaxUint64, MaxRecords: 1, MaxBytes: 1 << 20,
			}, stores[1].Extent().End)
			require.ErrorIs(t, err, ErrCorrupt, "records=%v", records)
		})
	}
}
