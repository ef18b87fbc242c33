package store

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// TestCrashAtEveryOperation cuts the power before each write, sync, creation and removal, both losing all
// unsynced data and keeping a random part. The store must cover its checkpoint, hold a prefix of the stream,
// keep what was synced beyond the checkpoint, and accept the rest.
func TestCrashAtEveryOperation(t *testing.T) {
	const frameCount = 130
	type crash struct {
		fs         *vfs.MemFS
		checkpoint Extent
		synced     Position
	}
	for seed := range uint64(2) {
		fs := vfs.NewMemFS()
		m := newModel(seed, frameCount)
		random := rand.New(rand.NewPCG(seed, 1))
		_, s := openStore(t, fs, Extent{})
		var crashes []crash
		var checkpoint Extent
		var synced Position
		// The index files are synced concurrently.
		var hookMutex sync.Mutex
		fs.SetHook(func(operation vfs.Operation, _ string) error {
			hookMutex.Lock()
			defer hookMutex.Unlock()
			if operation != vfs.OpRead {
				crashes = append(crashes, crash{fs.CrashClone(nil), checkpoint, synced}, crash{fs.CrashClone(random), checkpoint, synced})
			}
			return nil
		})
		for low := 0; low < frameCount; low += 10 {
			for i := low; i < low+10; i += 2 {
				m.writeFrames(t, s, i, i+2)
				require.NoError(t, s.Flush())
			}
			next := Extent{Start: s.PlanTrim(m.positions[max(low-45, 0)].Offset), End: m.positions[low+10]}
			syncStore(t, s)
			// Rounds without a checkpoint are those of a snapshot transfer.
			synced = next.End
			if low < 20 || low > 50 {
				checkpoint = next
				require.NoError(t, s.RemoveBefore(checkpoint.Start))
			}
		}
		require.Greater(t, len(crashes), 200)

		for i, c := range crashes {
			_, recovered := openStore(t, c.fs, c.checkpoint)
			extent := recovered.Extent()
			recoveredCount := slices.Index(m.positions, extent.End)
			require.GreaterOrEqual(t, recoveredCount, slices.Index(m.positions, c.synced), "seed=%d crash=%d", seed, i)
			require.Equal(t, c.checkpoint.Start, extent.Start)

			// A sync must also cover the frames that Open found, because the next checkpoint does.
			m.writeFrames(t, recovered, slices.Index(m.positions, c.checkpoint.End), frameCount)
			syncStore(t, recovered)
			extent.End = m.getEnd()
			_, recovered = openStore(t, c.fs.CrashClone(nil), extent)
			m.requireReads(t, recovered, extent)
		}
	}
}

// TestSyncCoversFramesOfKilledProcess restarts without a power loss, so that Open finds frames which are not
// durable, and cuts the power after the next checkpoint.
func TestSyncCoversFramesOfKilledProcess(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(1, 70)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 70)
	require.NoError(t, s.Flush())

	_, s = openStore(t, fs, Extent{})
	require.Equal(t, m.getEnd(), s.Extent().End)
	syncStore(t, s)

	_, s = openStore(t, fs.CrashClone(nil), Extent{End: m.getEnd()})
	m.requireReads(t, s, Extent{End: m.getEnd()})
}

// TestBlocksOfLostHistoryAreIgnored loses frames whose index blocks survive, and then writes other frames there.
func TestBlocksOfLostHistoryAreIgnored(t *testing.T) {
	fs := vfs.NewMemFS()
	lost := newUnsealedModel(1, 2)
	current := newUnsealedModel(1, 2)
	lost.extend(2, 18)
	current.extend(3, 100)
	options := Options{FS: fs, BlockBytes: 100, BufferBytes: 1 << 20}
	_, stores := openStores(t, options, 1)
	lost.writeFrames(t, stores[0], 0, 2)
	syncStores(t, stores...)
	lost.writeFrames(t, stores[0], 2, 20)
	stores[0].Close()
	require.Len(t, listFiles(t, fs), 2)

	// Each run is too short to write a block of its own.
	for low := 2; low < 102; low += 10 {
		_, stores = openStores(t, options, 1, Extent{End: current.positions[low]})
		current.writeFrames(t, stores[0], low, low+10)
		current.requireReads(t, stores[0], stores[0].Extent())
		syncStores(t, stores...)
		stores[0].Close()
	}
}

func TestOpenReadsOnlyTheEndOfTheActiveSegment(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newUnsealedModel(1, 20_000)
	options := Options{FS: fs, BufferBytes: 64 << 20}
	_, stores := openStores(t, options, 1)
	m.writeFrames(t, stores[0], 0, 20_000)
	syncStores(t, stores...)
	readCount := 0
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpRead {
			readCount++
		}
		return nil
	})
	openStores(t, options, 1, Extent{End: m.getEnd()})
	require.LessOrEqual(t, readCount, 2)
}
