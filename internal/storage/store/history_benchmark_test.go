package store

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func measureLiveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLongHistory measures what grows with the number of segments, each of which has one record. TMPDIR should be a tmpfs.
func BenchmarkLongHistory(b *testing.B) {
	const segmentCount = 50_000
	options := Options{FS: vfs.OS, Path: b.TempDir(), BufferBytes: 1 << 20, SegmentBytes: 1}
	open := func(extent Extent) *Store {
		directory, err := OpenDirectory(options)
		require.NoError(b, err)
		s, err := directory.Open(testName, extent)
		require.NoError(b, err)
		return s
	}
	s := open(Extent{})
	var end Position
	for index := range segmentCount {
		start := end
		var frames []byte
		batch := Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Key: getTestKey(index)})}
		frames, end = appendSegmentFrames(nil, start, start, batch, 1)
		_, err := s.Write(Chunk{Start: start, Frames: frames})
		require.NoError(b, err)
		if index%100 == 0 || index > segmentCount-3 {
			syncStore(b, s)
		}
	}
	syncStore(b, s)
	s.Close()
	heapBytes := measureLiveHeap()
	opened := open(Extent{End: end})
	defer opened.Close()
	lookUpOldestKey := func(b *testing.B) {
		records, err := opened.LookupKey(getTestKey(0), Query{Until: math.MaxUint64, MaxRecords: 1, MaxBytes: 100}, end)
		require.NoError(b, err)
		require.Len(b, records, 1)
	}
	lookUpOldestKey(b)
	heapBytes = measureLiveHeap() - heapBytes
	runtime.KeepAlive(s)

	b.Run("sync", func(b *testing.B) {
		for b.Loop() {
			syncStore(b, opened)
		}
		b.ReportMetric(heapBytes/segmentCount, "heap-bytes/segment")
	})
	b.Run("oldest key", func(b *testing.B) {
		for b.Loop() {
			lookUpOldestKey(b)
		}
	})
	b.Run("random record", func(b *testing.B) {
		for b.Loop() {
			records, err := opened.Read(Query{From: rand.Uint64N(segmentCount), Until: segmentCount, MaxRecords: 1, MaxBytes: 100}, end)
			require.NoError(b, err)
			require.Len(b, records, 1)
		}
	})
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			open(Extent{End: end}).Close()
		}
	})
}

// BenchmarkSealedIndex encodes the index of a segment with the most keys.
func BenchmarkSealedIndex(b *testing.B) {
	x := &index{starts: []Position{{}}}
	for number := range maxSegmentKeys {
		x.keys = append(x.keys, keyEntry(hashKey(getTestKey(number)))<<32)
	}
	for name, fileSalt := range map[string]salt{"without filter": noSalt, "with filter": originHeader} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encoded, err := segmentName{salt: fileSalt}.encodeSealedIndex(x)
				require.NoError(b, err)
				b.ReportMetric(float64(len(encoded)), "bytes")
			}
		})
	}
}
