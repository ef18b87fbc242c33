package wal

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const benchmarkLogCount = 2000

// entryGenerator produces 1 KiB entries for 2,000 logs in turn, one record each.
type entryGenerator struct{ count uint64 }

func (g *entryGenerator) generateBatch(entryCount int) *Batch {
	batch := NewBatch()
	entries := makeEntries(1, 1, 1024)
	for range entryCount {
		entries[0].Index = g.count/benchmarkLogCount + 1
		batch.AddEntries(ids.LogID(g.count%benchmarkLogCount+1), testReplica, entries)
		g.count++
	}
	return batch
}

// BenchmarkGroupCommit writes one group at a time, with checkpoints so that segments are recycled.
func BenchmarkGroupCommit(b *testing.B) {
	for _, entryCount := range []int{1, 16, 1000} {
		for name, fileSystem := range map[string]vfs.FS{"os": vfs.OS, "fault": vfs.NewFaultFS(vfs.OS)} {
			b.Run(fmt.Sprintf("entries=%d/fs=%s", entryCount, name), func(b *testing.B) {
				w, _ := openWAL(b, Options{FS: fileSystem, Directory: b.TempDir()})
				var generator entryGenerator
				var durations []time.Duration
				var checkpointIndex uint64
				b.SetBytes(int64(entryCount) << 10)
				for b.Loop() {
					batch := generator.generateBatch(entryCount)
					if index := generator.count / benchmarkLogCount; index >= checkpointIndex+100 {
						checkpointIndex = index
						for log := range ids.LogID(benchmarkLogCount) {
							batch.AddSnapshot(log+1, testReplica, index, nil, true)
						}
					}
					start := time.Now()
					require.NoError(b, w.Write(batch))
					durations = append(durations, time.Since(start))
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-us")
				b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us")
				b.ReportMetric(float64(w.SizeBytes()>>20), "size-MiB")
			})
		}
	}
}

// BenchmarkFullBacklog opens and reads a WAL with 2 GiB of live entries.
func BenchmarkFullBacklog(b *testing.B) {
	options := Options{Directory: b.TempDir()}
	w, _ := openWAL(b, options)
	var generator entryGenerator
	for generator.count < 2<<20 {
		require.NoError(b, w.Write(generator.generateBatch(2000)))
	}
	b.Run("ReadInterleavedLog", func(b *testing.B) {
		b.SetBytes(1 << 20)
		for b.Loop() {
			_, err := w.ReadEntries(1, 1, 1025, math.MaxInt64)
			require.NoError(b, err)
		}
	})
	require.NoError(b, w.Close())
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			w, recovered, err := Open(options)
			require.NoError(b, err)
			require.Len(b, recovered.Logs, benchmarkLogCount)
			require.NoError(b, w.Close())
		}
	})
}
