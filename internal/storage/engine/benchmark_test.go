package engine

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

func startDiskNode(b *testing.B, directory string, logCount int) *testNode {
	n := startNodeWithOptions(b, filepath.Join(directory,
		"wal"), Options{FS: vfs.OS, Directory: filepath.Join(directory, "store")})
	for i := range logCount {
		n.open(testLog + ids.LogID(i))
	}
	return n
}

// probeWAL measures a 4 KiB WAL write every millisecond until the returned function is called.
func probeWAL(b *testing.B, n *testNode) (stop func()) {
	var latencies []time.Duration
	var isDone atomic.Bool
	var group sync.WaitGroup
	value := make([]byte, 4<<10)
	group.Go(func() {
		// Latency counts from the intended send time, so a stall counts for every write that it delays.
		for next := time.Now(); !isDone.Load(); {
			time.Sleep(time.Until(next))
			start := time.Now()
			batch := wal.NewBatch()
			batch.SetValue("probe", value)
			if err := n.wal.Write(batch); err != nil {
				b.Error(err)
			}
			end := time.Now()
			for next = start; next.Before(end); next = next.Add(time.Millisecond) {
				latencies = append(latencies, end.Sub(next))
			}
		}
	})
	return func() {
		isDone.Store(true)
		group.Wait()
		slices.Sort(latencies)
		for name, fraction := range map[string]float64{"wal-p50-ms": 0.5, "wal-p99-ms": 0.99, "wal-max-ms": 1} {
			b.ReportMetric(latencies[int(fraction*float64(len(latencies)-1))].Seconds()*1e3, name)
		}
	}
}

// BenchmarkCheckpointBesideWAL applies 40 MB/s for 4 s, checkpoints every log at once, and reports what that
// does to WAL writes on the same disk. Run it with -benchtime 3x.
func BenchmarkCheckpointBesideWAL(b *testing.B) {
	const entriesPerRound, roundDuration = 160_000, 4 * time.Second
	for name, logCount := range map[string]int{"2000 logs": 2000, "10 logs": 10} {
		b.Run(name, func(b *testing.B) {
			h := newHistory(b, 1, 0)
			h.addAppends(b, b.N*entriesPerRound/logCount, 1024)
			n := startDiskNode(b, b.TempDir(), logCount)
			defer probeWAL(b, n)()
			var checkpointTime time.Duration
			const stepCount = 40
			stepEntries := uint64(entriesPerRound / logCount / stepCount)
			for step := range uint64(b.N * stepCount) {
				for i := range logCount {
					n.Submit(testLog+ids.LogID(i), h.getTask(step*stepEntries, (step+1)*stepEntries))
				}
				time.Sleep(roundDuration / stepCount)
				if (step+1)%stepCount == 0 {
					start := time.Now()
					for i := range logCount {
						n.RequestCheckpoint(testLog + ids.LogID(i))
					}
					for i := range logCount {
						n.checkpoint(testLog + ids.LogID(i))
					}
					checkpointTime += time.Since(start)
				}
			}
			b.ReportMetric(checkpointTime.Seconds()*1e3/float64(b.N), "checkpoint-ms")
		})
	}
}

// BenchmarkApply applies 1 KiB records to 2,000 logs in tasks of 8 entries, and checkpoints them at the end.
func BenchmarkApply(b *testing.B) {
	const logCount, taskEntries = 2000, 8
	h := newHistory(b, 1, 0)
	h.addAppends(b, (b.N/logCount/taskEntries+1)*taskEntries, 1024)
	n := startDiskNode(b, b.TempDir(), logCount)
	b.SetBytes(1024)
	b.ResetTimer()
	for low := uint64(0); low < h.getLastIndex(); low += taskEntries {
		for _, i := range rand.Perm(logCount) {
			n.waitForIndex(n.applied, testLog+ids.LogID(i), low)
			n.Submit(testLog+ids.LogID(i), h.getTask(low, low+taskEntries))
		}
	}
	for i := range logCount {
		n.waitForIndex(n.applied, testLog+ids.LogID(i), h.getLastIndex())
		n.RequestCheckpoint(testLog + ids.LogID(i))
	}
	for i := range logCount {
		n.checkpoint(testLog + ids.LogID(i))
	}
	require.Empty(b, n.failures)
}
