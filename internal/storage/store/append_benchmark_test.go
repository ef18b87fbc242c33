package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// BenchmarkAppend builds and writes frames of one record of 1 KiB with an idempotency key, as apply does, and syncs and trims
// at the end of each segment. With TMPDIR on a tmpfs it measures CPU time.
func BenchmarkAppend(b *testing.B) {
	for version := frameVersion1; version <= formatVersion; version++ {
		for _, frameCount := range []int{1, 16} {
			b.Run(fmt.Sprintf("version=%d/framesPerWrite=%d", version, frameCount), func(b *testing.B) {
				runAppendBenchmark(b, version, frameCount)
			})
		}
	}
}

func runAppendBenchmark(b *testing.B, version, frameCount int) {
	directory, err := OpenDirectory(Options{FS: vfs.OS, Path: b.TempDir()})
	require.NoError(b, err)
	defer directory.Close()
	s, err := directory.Open(testName, Extent{})
	require.NoError(b, err)
	defer s.Close()
	batch := Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Value: make([]byte, 1024)}), Annotation: make([]byte, 36)}
	var frames []byte
	var start, end, segmentStart Position
	for index := 1; b.Loop(); index++ {
		if version == frameVersion1 {
			frames, end = AppendFrame(frames, end, batch)
		} else {
			frames, end = appendSegmentFrames(frames, segmentStart, end, batch, defaultSegmentBytes)
		}
		isFull := end.Byte-segmentStart.Byte >= defaultSegmentBytes
		if index%frameCount != 0 && !isFull {
			continue
		}
		if err := s.WaitForSpace(); err != nil {
			b.Fatal(err)
		} else if err := s.WriteVerified(Chunk{Start: start, Frames: frames}, end); err != nil {
			b.Fatal(err)
		}
		frames, start = frames[:0], end
		if isFull {
			syncStore(b, s)
			require.NoError(b, s.RemoveBefore(s.PlanTrim(segmentStart.Offset)))
			segmentStart = end
		}
	}
}

// appendSegmentFrames appends batch in version 2, with the header or the seal of a segment that begins at segmentStart.
func appendSegmentFrames(frames []byte, segmentStart, end Position, batch Batch, segmentBytes uint64) ([]byte, Position) {
	id := SegmentID{Log: testName.Log, Start: segmentStart}
	if end == segmentStart {
		frames, end = AppendHeaderFrame(frames, id, Progress{TotalBytes: end.Byte})
	}
	frames, end = AppendRecordsFrame(frames, end, batch, Progress{TotalBytes: end.Byte})
	if end.Byte-segmentStart.Byte >= segmentBytes {
		return AppendSealFrame(frames, end, Seal{Segment: id}, Progress{TotalBytes: end.Byte})
	}
	return frames, end
}
