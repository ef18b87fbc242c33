package store

import (
	"bytes"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestReadsMatchModel(t *testing.T) {
	for seed := range uint64(10) {
		fs := vfs.NewMemFS()
		m := newModel(seed, 150)
		_, s := openStore(t, fs, Extent{})
		m.writeFrames(t, s, 0, 150)
		// Before sealing, after it, and after reopening; up to the end and up to an earlier limit.
		for step := range 3 {
			m.requireReads(t, s, Extent{End: m.getEnd()})
			m.requireReads(t, s, Extent{End: m.positions[77]})
			syncStore(t, s)
			if step == 1 {
				s.Close()
				_, s = openStore(t, fs, Extent{End: m.getEnd()})
			}
		}
	}
}

func TestEmptyLogHasNoFiles(t *testing.T) {
	fs := vfs.NewMemFS()
	_, s := openStore(t, fs, Extent{})
	syncStore(t, s)
	newModel(1, 0).requireReads(t, s, Extent{})
	require.Empty(t, listFiles(t, fs))
}

func TestReadLimitsAndLargeFrame(t *testing.T) {
	_, s := openStore(t, vfs.NewMemFS(), Extent{})
	large := record.Record{Key: []byte("k"), Value: bytes.Repeat([]byte{7}, 3*scanBufferSize)}
	frames, end := AppendFrame(nil, Position{}, Batch{
		RecordCount: 3, Records: record.AppendBatch(nil, []record.Record{large, large, large}),
	})
	_, err := s.Write(Chunk{Frames: frames})
	require.NoError(t, err)

	for maxBytes, expectedCount := range map[int]int{1: 1, 2*large.EncodedSize() + 1: 2, math.MaxInt: 3} {
		query := Query{Until: math.MaxUint64, MaxRecords: math.MaxInt, MaxBytes: maxBytes}
		records, err := s.Read(query, end)
		require.NoError(t, err)
		require.Len(t, records, expectedCount)
		records, err = s.LookupKey(large.Key, query, end)
		require.NoError(t, err)
		require.Len(t, records, expectedCount)
		require.Equal(t, record.Stored{Record: large, Offset: 2}, records[0])
	}
	chunk, err := s.Export(Position{}, end, nil)
	require.NoError(t, err)
	require.Equal(t, frames, chunk.Frames)
}

func TestWriteSkipsStoredFrames(t *testing.T) {
	m := newModel(1, 60)
	_, s := openStore(t, vfs.NewMemFS(), Extent{})
	m.writeFrames(t, s, 0, 40)
	m.writeFrames(t, s, 2, 60)
	require.Equal(t, m.getEnd(), s.Extent().End)
	m.requireReads(t, s, s.Extent())
}

func TestWriteRefusesInvalidChunks(t *testing.T) {
	m := newModel(1, 10)
	_, s := openStore(t, vfs.NewMemFS(), Extent{})
	_, err := s.Write(m.getChunk(1, 2))
	require.ErrorIs(t, err, ErrDiverged)

	chunk := m.getChunk(0, 2)
	for i := range chunk.Frames {
		damaged := bytes.Clone(chunk.Frames)
		damaged[i] ^= 1 << (i % 8)
		_, err = s.Write(Chunk{Frames: damaged})
		require.ErrorIs(t, err, ErrCorrupt, "byte %d", i)
	}
	_, err = s.Write(Chunk{Frames: chunk.Frames[:len(chunk.Frames)-1]})
	require.ErrorIs(t, err, ErrCorrupt)
	require.Equal(t, Extent{}, s.Extent())
}

func TestTruncateReplacesDivergedHistory(t *testing.T) {
	for _, commonCount := range []int{0, 5, 21, 24, 50} {
		fs := vfs.NewMemFS()
		old := newModel(1, commonCount)
		current := newModel(1, commonCount)
		old.extend(2, 80)
		current.extend(3, 80)
		_, s := openStore(t, fs, Extent{})
		old.writeFrames(t, s, 0, commonCount+80)
		syncStore(t, s)

		_, err := s.Write(current.getChunk(commonCount, commonCount+3))
		require.ErrorIs(t, err, ErrDiverged)
		_, err = s.Export(current.positions[commonCount+3], old.getEnd(), nil)
		require.ErrorIs(t, err, ErrDiverged)

		require.NoError(t, s.Truncate(current.positions[commonCount]))
		current.writeFrames(t, s, commonCount, commonCount+80)
		current.requireReads(t, s, Extent{End: current.getEnd()})
		syncStore(t, s)
		_, s = openStore(t, fs.CrashClone(nil), Extent{End: current.getEnd()})
		current.requireReads(t, s, Extent{End: current.getEnd()})
	}
}

func TestTrimRemovesFiles(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(1, 120)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 100)
	syncStore(t, s)
	fileCount := len(listFiles(t, fs))

	start := s.PlanTrim(m.positions[60].Offset)
	require.LessOrEqual(t, start.Offset, m.positions[60].Offset)
	require.NoError(t, s.RemoveBefore(start))
	require.Less(t, len(listFiles(t, fs)), fileCount)
	m.requireReads(t, s, s.Extent())
	_, err := s.Read(Query{Until: 5}, m.positions[100])
	require.ErrorIs(t, err, ErrTrimmed)
	chunk, err := s.Export(Position{}, m.positions[100], nil)
	require.NoError(t, err)
	require.Equal(t, start, chunk.Start)

	require.NoError(t, s.RemoveBefore(s.PlanTrim(m.positions[100].Offset)))
	require.Empty(t, listFiles(t, fs))
	chunk, err = s.Export(Position{}, m.positions[100], nil)
	require.NoError(t, err)
	require.Equal(t, Chunk{Start: m.positions[100], End: m.positions[100], SourceEnd: m.positions[100].Byte}, chunk)

	_, s = openStore(t, fs, Extent{Start: m.positions[100], End: m.positions[100]})
	m.writeFrames(t, s, 100, 120)
	m.requireReads(t, s, Extent{Start: m.positions[100], End: m.getEnd()})
}

func TestFailedFlushCanBeRepeated(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(1, 100)
	_, s := openStore(t, fs, Extent{})
	var operationCount int
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpWrite || operation == vfs.OpCreate {
			operationCount++
			if operationCount%5 == 0 {
				return vfs.ErrNoSpace
			}
		}
		return nil
	})
	for i := range 100 {
		m.writeFrames(t, s, i, i+1)
		if err := s.Flush(); err != nil {
			require.ErrorIs(t, err, vfs.ErrNoSpace)
		}
		require.Equal(t, m.positions[i+1], s.Extent().End)
	}
	m.requireReads(t, s, s.Extent())
	fs.SetHook(nil)
	syncStore(t, s)
	_, s = openStore(t, fs.CrashClone(nil), s.Extent())
	m.requireReads(t, s, s.Extent())
}

func TestOpenDoesNotReadHistory(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(1, 600)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 600)
	syncStore(t, s)
	activeName := strings.TrimSuffix(s.getActive().data.path, dataSuffix)
	s.Close()
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRead {
			assert.Equal(t, activeName, strings.TrimSuffix(path, filepath.Ext(path)))
		}
		return nil
	})
	openStore(t, fs, Extent{End: m.getEnd()})
}

func TestHungSyncBlocksNeitherWritesNorReads(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(1, 100)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 10)
	entered := make(chan struct{})
	released := make(chan struct{})
	block := sync.OnceFunc(func() {
		close(entered)
		<-released
	})
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpSync {
			block()
		}
		return nil
	})
	result := make(chan error)
	go func() { result <- syncFrames(s) }()
	<-entered
	m.writeFrames(t, s, 10, 100)
	s.PlanTrim(m.positions[99].Offset)
	m.requireReads(t, s, s.Extent())
	close(released)
	require.NoError(t, <-result)
}

func TestConcurrentWriteSyncTrimAndRead(t *testing.T) {
	m := newModel(1, 600)
	directory, err := OpenDirectory(Options{
		FS: vfs.OS, Path: t.TempDir(), SegmentBytes: 4096, BlockBytes: 400, MaxOpenFiles: 3,
	})
	require.NoError(t, err)
	s, err := directory.Open(testName, Extent{})
	require.NoError(t, err)
	defer s.Close()
	var isDone atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isDone.Load() {
			assert.NoError(t, syncFrames(s))
			assert.NoError(t, s.RemoveBefore(s.PlanTrim(s.Extent().End.Offset/2)))
		}
	})
	group.Go(func() {
		defer isDone.Store(true)
		for i := range 600 {
			_, err := s.Write(m.getChunk(i, i+1))
			assert.NoError(t, err)
			if i%10 == 0 {
				assert.NoError(t, syncFrames(s))
			}
		}
	})
	defer group.Wait()
	for !isDone.Load() {
		extent := s.Extent()
		m.checkReads(t, s, extent, func(err error) {
			require.NotEqual(t, extent.Start, s.Extent().Start, "failure without a trim: %v", err)
		})
	}
}
