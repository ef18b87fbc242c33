package store

import (
	"math"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// writeSegments writes segmentCount segments, each of which has keyCount records with distinct keys.
func writeSegments(t *testing.T, s *Store, segmentCount, keyCount int) {
	writeSegmentsFrom(t, s, 0, segmentCount, keyCount)
}

// writeSegmentsFrom is writeSegments for the keys from firstNumber on.
func writeSegmentsFrom(t *testing.T, s *Store, firstNumber, segmentCount, keyCount int) {
	for segmentIndex := range segmentCount {
		var records []byte
		for keyIndex := range keyCount {
			records = record.Append(records, record.Record{Key: getTestKey(firstNumber + segmentIndex*keyCount + keyIndex)})
		}
		start := s.Extent().End
		frames, _ := appendSegmentFrames(nil, start, start, Batch{RecordCount: uint32(keyCount), Records: records}, 1)
		_, err := s.Write(Chunk{Start: start, Frames: frames})
		require.NoError(t, err)
	}
}

// countedOpenFS counts the attempts to open a sealed index.
type countedOpenFS struct {
	vfs.FS
	openCount atomic.Int64
}

func (f *countedOpenFS) Open(path string, flags vfs.Flags) (vfs.File, error) {
	if filepath.Ext(path) == sealedSuffix {
		f.openCount.Add(1)
	}
	return f.FS.Open(path, flags)
}

func TestLookupOpensEachRetiredIndexOnce(t *testing.T) {
	// The filter of keyCount keys is too large for the prefix, so the lookup also reads a bucket.
	const segmentCount, keyCount = 40, 3000
	fs := &countedOpenFS{FS: vfs.NewMemFS()}
	_, s := openStore(t, fs, Extent{})
	writeSegments(t, s, segmentCount, keyCount)
	settleStore(t, s)
	fs.openCount.Store(0)
	lookUpAbsentKey(t, s)
	require.LessOrEqual(t, fs.openCount.Load(), int64(segmentCount+2*residentSegmentCount))
	for segmentIndex := range segmentCount {
		query := Query{Until: math.MaxUint64, MaxRecords: 2, MaxBytes: math.MaxInt}
		records, err := s.LookupKey(getTestKey(segmentIndex*keyCount), query, s.Extent().End)
		require.NoError(t, err)
		require.Len(t, records, 1)
		require.EqualValues(t, segmentIndex*keyCount, records[0].Offset)
	}
}

func TestRecoveryOfUnindexedSegmentsAllocatesLinearly(t *testing.T) {
	measureBytesPerSegment := func(segmentCount int) float64 {
		fs := vfs.NewMemFS()
		_, s := openStore(t, fs, Extent{})
		writeSegments(t, s, segmentCount, 1)
		require.NoError(t, syncFrames(s))
		end := s.Extent().End
		s.Close()
		names, err := fs.List(testPath)
		require.NoError(t, err)
		for _, name := range names {
			if filepath.Ext(name) != dataSuffix {
				require.NoError(t, fs.Remove(filepath.Join(testPath, name)))
			}
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, s = openStore(t, fs, Extent{})
		runtime.ReadMemStats(&after)
		require.Equal(t, end, s.Extent().End)
		s.Close()
		return float64(after.TotalAlloc-before.TotalAlloc) / float64(segmentCount)
	}
	smallBytes, largeBytes := measureBytesPerSegment(500), measureBytesPerSegment(8000)
	t.Logf("bytes per segment: %.0f and %.0f", smallBytes, largeBytes)
	require.Less(t, largeBytes, 1.5*smallBytes)
}
