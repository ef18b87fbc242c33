package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// openStores opens the stores of count logs, each with the extent of the same index if there is one.
func openStores(t testing.TB, options Options, count int, extents ...Extent) (*Directory, []*Store) {
	t.Helper()
	options.Path = testPath
	directory, err := OpenDirectory(options)
	require.NoError(t, err)
	t.Cleanup(directory.Close)
	stores, extents := make([]*Store, count), append(extents, make([]Extent, count)...)
	for i := range stores {
		stores[i], err = directory.Open(Name{Log: ids.LogID(i + 2)}, extents[i])
		require.NoError(t, err)
	}
	return directory, stores
}

func syncStores(t testing.TB, stores ...*Store) {
	t.Helper()
	batch := stores[0].directory.NewSyncBatch()
	for _, s := range stores {
		require.NoError(t, batch.Add(s))
	}
	require.NoError(t, batch.Sync())
	require.NoError(t, stores[0].directory.Sync())
}

// countOperations counts the operations of one kind on segment files, and delays each.
func countOperations(fs *vfs.MemFS, counted vfs.Operation, delay time.Duration) *atomic.Int64 {
	var count atomic.Int64
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == counted && filepath.Ext(path) == dataSuffix {
			count.Add(1)
			time.Sleep(delay)
		}
		return nil
	})
	return &count
}

func TestBuffersStayWithinTheirLimitOnSlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes, storeCount, frameCount = 512 << 10, 8, 3000
		fs := vfs.NewMemFS()
		m := newUnsealedModel(1, frameCount)
		directory, stores := openStores(t, Options{FS: fs, BufferBytes: limitBytes}, storeCount)
		writeCount := countOperations(fs, vfs.OpWrite, 100*time.Millisecond)
		var group sync.WaitGroup
		for _, s := range stores {
			group.Go(func() {
				for i := range frameCount {
					_, err := s.Write(m.getChunk(i, i+1))
					assert.NoError(t, err)
					assert.LessOrEqual(t, directory.BufferedBytes(), int64(limitBytes+storeCount*pageBytes))
				}
			})
		}
		group.Wait()
		require.Less(t, writeCount.Load(), int64(storeCount*frameCount/10), "each write must cover many frames")
		fs.SetHook(nil)
		time.Sleep(time.Second)
		syncStores(t, stores...)
		require.Zero(t, directory.BufferedBytes())
		for _, s := range stores {
			chunk, err := s.Export(Position{}, m.getEnd(), make([]byte, len(m.stream)+alignmentBytes))
			require.NoError(t, err)
			require.Equal(t, m.stream, chunk.Frames)
		}
	})
}

func TestConcurrentWritesFollowTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, writeDuration = 8, time.Millisecond
		fs := vfs.NewMemFS()
		m := newUnsealedModel(1, 20_000)
		directory, stores := openStores(t, Options{FS: fs, BufferBytes: 64 << 20}, storeCount)
		countOperations(fs, vfs.OpWrite, writeDuration)
		countFlushers := func() int {
			synctest.Wait()
			directory.writeback.mutex.Lock()
			defer directory.writeback.mutex.Unlock()
			return directory.writeback.flusherCount
		}
		for _, s := range stores {
			for i := 0; s.BufferedBytes() < flushBytes; i++ {
				_, err := s.Write(m.getChunk(i, i+1))
				require.NoError(t, err)
			}
		}
		require.Equal(t, 1, countFlushers())

		directory.SetBufferLimit(flushBytes)
		require.Equal(t, storeCount, countFlushers())
		time.Sleep(time.Minute)
		require.Less(t, directory.BufferedBytes(), int64(flushBytes))
	})
}

func TestCloseAndTruncateFreeBuffers(t *testing.T) {
	m := newModel(1, 200)
	directory, s := openStore(t, vfs.NewMemFS(), Extent{})
	m.writeFrames(t, s, 0, 200)
	require.NoError(t, s.Truncate(m.positions[10]))
	require.EqualValues(t, pageBytes, directory.BufferedBytes())
	m.writeFrames(t, s, 10, 100)
	m.requireReads(t, s, s.Extent())
	s.Close()
	require.Zero(t, directory.BufferedBytes())
}

func TestTailReadsAndWritesDoNotReadTheDisk(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newUnsealedModel(1, 300)
	_, stores := openStores(t, Options{FS: fs, BufferBytes: 1 << 20}, 1)
	readCount := countOperations(fs, vfs.OpRead, 0)
	for i := range 300 {
		m.writeFrames(t, stores[0], i, i+1)
		from := m.positions[i].Offset
		end := m.positions[i+1]
		records, err := stores[0].Read(Query{From: from, Until: end.Offset, MaxRecords: 10, MaxBytes: 1 << 20}, end)
		require.NoError(t, err)
		require.Equal(t, m.records[from:end.Offset], records)
		if i%7 == 0 {
			syncStores(t, stores...)
		}
	}
	require.Zero(t, readCount.Load())
}

// TestSharedSyncSurvivesCrashAtEveryOperation also lets the logs reuse each other's trimmed files.
func TestSharedSyncSurvivesCrashAtEveryOperation(t *testing.T) {
	const storeCount, frameCount, step = 4, 150, 15
	type crash struct {
		fs          *vfs.MemFS
		checkpoints [storeCount]Extent
	}
	fs := vfs.NewMemFS()
	random := rand.New(rand.NewPCG(1, 1))
	options := Options{FS: fs, SegmentBytes: 4096, BlockBytes: 100, BufferBytes: 1 << 20}
	_, stores := openStores(t, options, storeCount)
	var models [storeCount]*model
	for i := range models {
		models[i] = newModel(uint64(i), frameCount)
	}
	var crashes []crash
	var checkpoints [storeCount]Extent
	var reuseCount, syncCount int
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRename && filepath.Ext(path) == spareSuffix {
			reuseCount++
		} else if operation == vfs.OpSync {
			syncCount++
		}
		if operation != vfs.OpRead {
			crashes = append(crashes, crash{fs.CrashClone(nil), checkpoints}, crash{fs.CrashClone(random), checkpoints})
		}
		return nil
	})
	for low := 0; low < frameCount; low += step {
		next := checkpoints
		for i, s := range stores {
			models[i].writeFrames(t, s, low, low+step)
			next[i] = Extent{
				Start: s.PlanTrim(models[i].positions[max(low-step, 0)].Offset), End: models[i].positions[low+step],
			}
		}
		syncStores(t, stores...)
		checkpoints = next
		for i, s := range stores {
			require.NoError(t, s.RemoveBefore(checkpoints[i].Start))
		}
	}
	require.Greater(t, reuseCount, storeCount)
	require.LessOrEqual(t, syncCount, 3*frameCount/step, "a round costs a syncfs, an fsync and a directory fsync")
	for _, c := range crashes {
		options.FS = c.fs
		_, recovered := openStores(t, options, storeCount, c.checkpoints[:]...)
		for i, s := range recovered {
			require.Contains(t, models[i].positions, s.Extent().End)
			require.GreaterOrEqual(t, s.Extent().End.Byte, c.checkpoints[i].End.Byte)
			chunk, err := s.Export(s.Extent().Start, s.Extent().End, nil)
			require.NoError(t, err)
			for from := chunk.Start; from != s.Extent().End; {
				from, err = s.Verify(from, s.Extent().End, make([]byte, 4096))
				require.NoError(t, err)
			}
		}
	}
}

func TestUnsupportedOrSlowSyncfsIsAvoided(t *testing.T) {
	for _, syncfsErr := range []error{errors.ErrUnsupported, nil} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewMemFS()
			m := newUnsealedModel(1, 10)
			options := Options{FS: fs, BufferBytes: 1 << 20}
			directory, stores := openStores(t, options, 3)
			for _, s := range stores {
				m.writeFrames(t, s, 0, 10)
			}
			var hasRun bool
			fs.SetHook(func(operation vfs.Operation, path string) error {
				if operation != vfs.OpSync || path != testPath || hasRun {
					return nil
				}
				hasRun = true
				time.Sleep(slowSharedSync + time.Second)
				return syncfsErr
			})
			syncStores(t, stores...)
			require.False(t, directory.CanShareSync())
			time.Sleep(sharedSyncBackoff + time.Second)
			require.Equal(t, syncfsErr == nil, directory.CanShareSync())

			options.FS = fs.CrashClone(nil)
			_, stores = openStores(t, options, 3)
			for _, s := range stores {
				require.Equal(t, m.getEnd(), s.Extent().End)
			}
		})
	}
}

func TestLowerLimitFlushesIdleBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, stores := openStores(t, Options{FS: vfs.NewMemFS(), BufferBytes: 1 << 20}, 20)
		for _, s := range stores {
			newUnsealedModel(1, 10).writeFrames(t, s, 0, 10)
		}
		synctest.Wait()
		require.EqualValues(t, 20*pageBytes, directory.BufferedBytes())
		directory.SetBufferLimit(4 * pageBytes)
		synctest.Wait()
		require.LessOrEqual(t, directory.BufferedBytes(), int64(3*pageBytes))
	})
}

// TestBulkReadsCrossFileAndBuffer reads sequentially, so that each read starts from the hint of the previous one.
func TestBulkReadsCrossFileAndBuffer(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newUnsealedModel(1, 20_000)
	_, stores := openStores(t, Options{FS: fs, SegmentBytes: 1 << 20, BufferBytes: 64 << 20}, 1)
	s := stores[0]
	m.writeFrames(t, s, 0, 19_000)
	syncStores(t, s)
	m.writeFrames(t, s, 19_000, 20_000)
	for _, query := range []Query{{MaxRecords: 4001, MaxBytes: 1 << 20}, {MaxRecords: 1 << 20, MaxBytes: 300 << 10}} {
		for query.Until = m.getEnd().Offset; query.From < query.Until; {
			records, err := s.Read(query, m.getEnd())
			require.NoError(t, err)
			require.Equal(t, m.records[query.From:][:len(records)], records)
			query.From += uint64(len(records))
		}
	}
	require.NotEmpty(t, s.readHints)
	for from, buffer := (Position{}), make([]byte, 100_003); from != m.getEnd(); {
		chunk, err := s.Export(from, m.getEnd(), buffer[3:])
		require.NoError(t, err)
		require.Equal(t, m.stream[from.Byte:][:len(chunk.Frames)], chunk.Frames)
		from, err = chunk.Verify()
		require.NoError(t, err)
	}
}
