package store

import (
	"math"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// restartFrameCount frames fill one segment of many scan buffers.
const restartFrameCount = 20_000

// openCountedStore opens a store with one large segment, and counts the reads of that file.
func openCountedStore(t *testing.T, fs *vfs.MemFS, extent Extent) (s *Store, readCount *atomic.Int64) {
	readCount = new(atomic.Int64)
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRead && strings.HasSuffix(path, dataSuffix) {
			readCount.Add(1)
		}
		return nil
	})
	directory, err := OpenDirectory(Options{FS: fs, Path: testPath, BlockBytes: 4096, BufferBytes: 16 << 20})
	require.NoError(t, err)
	t.Cleanup(directory.Close)
	s, err = directory.Open(testName, extent)
	require.NoError(t, err)
	return s, readCount
}

// importWithSyncs imports all frames of m and returns the files after a power loss.
func importWithSyncs(t *testing.T, m *model) *vfs.MemFS {
	const framesPerSync = restartFrameCount / 20
	fs := vfs.NewMemFS()
	s, _ := openCountedStore(t, fs, Extent{})
	for low := 0; low < restartFrameCount; low += framesPerSync {
		chunk := m.getChunk(low, low+framesPerSync)
		chunk.Frames = chunk.Frames[:len(chunk.Frames):len(chunk.Frames)]
		require.NoError(t, s.Import(chunk, m.positions[low+framesPerSync]))
		syncStore(t, s)
	}
	return fs.CrashClone(nil)
}

// countScanReads returns the least number of reads that covers the stream of m.
func (m *model) countScanReads() int64 { return int64(len(m.stream) / scanBufferSize) }

func lookUpAbsentKey(t *testing.T, s *Store) {
	query := Query{Until: math.MaxUint64, MaxRecords: 1, MaxBytes: 1}
	records, err := s.LookupKey([]byte("absent"), query, s.Extent().End)
	assert.NoError(t, err)
	assert.Empty(t, records)
}

func TestPowerLossLeavesLittleToReadAgain(t *testing.T) {
	m := newUnsealedModel(1, restartFrameCount)
	s, readCount := openCountedStore(t, importWithSyncs(t, m), Extent{})
	require.Equal(t, m.getEnd(), s.Extent().End)
	require.Less(t, readCount.Swap(0), m.countScanReads()/4, "Open")
	lookUpAbsentKey(t, s)
	require.Less(t, readCount.Load(), m.countScanReads()/4, "LookupKey")

	query := Query{Until: math.MaxUint64, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt}
	records, err := s.LookupKey(getTestKey(0), query, m.getEnd())
	require.NoError(t, err)
	require.Equal(t, m.findKey(getTestKey(0), 0, m.getEnd().Offset), records)
}

func TestLookupsRebuildLostIndexOnce(t *testing.T) {
	m := newUnsealedModel(1, restartFrameCount)
	fs := importWithSyncs(t, m)
	for _, name := range listFiles(t, fs) {
		if !strings.HasSuffix(name, dataSuffix) {
			require.NoError(t, fs.Remove(filepath.Join(testPath, name)))
		}
	}
	s, readCount := openCountedStore(t, fs, Extent{End: m.getEnd()})
	var lookups sync.WaitGroup
	for range 20 {
		lookups.Go(func() { lookUpAbsentKey(t, s) })
	}
	lookups.Wait()
	require.InEpsilon(t, m.countScanReads(), readCount.Load(), 0.5)
}

func TestImportMarkOfAnotherHistoryIsIgnored(t *testing.T) {
	fs := importWithSyncs(t, newVersion1Model(1, restartFrameCount))
	other := newVersion1Model(2, 2*restartFrameCount)
	for _, name := range listFiles(t, fs) {
		if strings.HasSuffix(name, dataSuffix) {
			segmentFile, err := fs.Open(filepath.Join(testPath, name), vfs.ReadWrite)
			require.NoError(t, err)
			_, err = segmentFile.WriteAt(other.stream, 0)
			require.NoError(t, err)
			require.NoError(t, segmentFile.Close())
		}
	}
	s, _ := openCountedStore(t, fs, Extent{})
	require.Equal(t, other.getEnd(), s.Extent().End)
}

func TestAnnotationsAfterAPowerLossNeedLittleOfTheFrames(t *testing.T) {
	const blockBytes = 4096
	m := newUnsealedModel(1, 1000)
	fs := vfs.NewMemFS()
	s, _ := openCountedStore(t, fs, Extent{})
	for frameCount := 100; frameCount <= 1000; frameCount += 100 {
		m.writeFrames(t, s, frameCount-100, frameCount)
		syncStore(t, s)
		end := m.positions[frameCount]
		restarted, _ := openCountedStore(t, fs.CrashClone(nil), Extent{End: end})
		indexed := restarted.getActive().readBlocks(end.Byte, nil)
		require.Less(t, end.Byte-indexed.end.Byte, uint64(2*blockBytes), "frameCount=%d", frameCount)
	}
}
