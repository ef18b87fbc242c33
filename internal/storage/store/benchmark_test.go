package store

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// BenchmarkReads reads a log of 10 million records, each with its own key and a 100-byte value, from the
// page cache. The log takes 1.7 GB of temporary disk space.
func BenchmarkReads(b *testing.B) {
	const recordCount = 10_000_000
	directory, err := OpenDirectory(Options{FS: vfs.OS, Path: b.TempDir()})
	require.NoError(b, err)
	s, err := directory.Open(testName, Extent{})
	require.NoError(b, err)
	defer s.Close()
	var end Position
	var frames, encoded []byte
	for value := make([]byte, 100); end.Offset < recordCount; {
		start := end
		for frames = frames[:0]; len(frames) < 1<<20; {
			encoded = record.Append(encoded[:0], record.Record{Key: getTestKey(int(end.Offset)), Value: value})
			frames, end = AppendFrame(frames, end, Batch{
				Timestamp: int64(end.Offset), RecordCount: 1, Records: encoded,
			})
		}
		require.NoError(b, s.WaitForSpace())
		require.NoError(b, s.WriteVerified(Chunk{Start: start, Frames: frames}, end))
	}
	syncStore(b, s)

	read := func(b *testing.B, from uint64, maxRecords int) {
		records, err := s.Read(Query{From: from, Until: math.MaxUint64, MaxRecords: maxRecords, MaxBytes: 1 << 20}, end)
		require.NoError(b, err)
		require.Equal(b, from, records[0].Offset)
	}
	b.Run("last record", func(b *testing.B) {
		for b.Loop() {
			read(b, end.Offset-1, 1)
		}
	})
	b.Run("random record", func(b *testing.B) {
		for b.Loop() {
			read(b, rand.Uint64N(recordCount), 1)
		}
	})
	b.Run("1 MiB", func(b *testing.B) {
		b.SetBytes(1 << 20)
		for b.Loop() {
			read(b, rand.Uint64N(recordCount-20_000), math.MaxInt)
		}
	})
	b.Run("key", func(b *testing.B) {
		for b.Loop() {
			records, err := s.LookupKey(getTestKey(rand.IntN(recordCount)), Query{
				Until: math.MaxUint64, MaxRecords: 100, MaxBytes: 1 << 20,
			}, end)
			require.NoError(b, err)
			require.Len(b, records, 1)
		}
	})
	b.Run("export", func(b *testing.B) {
		b.SetBytes(1 << 20)
		var from Position
		for buffer := make([]byte, 1<<20); b.Loop(); {
			chunk, err := s.Export(from, end, buffer)
			require.NoError(b, err)
			from, _ = chunk.Verify()
			if from == end {
				from = Position{}
			}
		}
	})
}
