package store

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// The test garbles a sector of the unsynced writes before every operation. The first checkpoint is one of v0.1.0, which
// has no copy of its last block.
func TestGarbledSectorLeavesCheckpointedFrames(t *testing.T) {
	type checkpoint struct {
		extent    Extent
		lastBlock []byte
	}
	openCheckpoint := func(fs vfs.FS, c checkpoint) *Store {
		directory, err := OpenDirectory(Options{
			FS: fs, Path: testPath, SegmentBytes: 10_000, BlockBytes: 100, BufferBytes: 1 << 20,
		})
		require.NoError(t, err)
		s, err := directory.OpenCheckpoint(testName, c.extent, c.extent.Start.Offset, c.lastBlock, 0)
		require.NoError(t, err)
		return s
	}
	fs := vfs.NewMemFS()
	m := newUnsealedModel(1, 160)
	random := rand.New(rand.NewPCG(1, 3))
	s := openCheckpoint(fs, checkpoint{})
	m.writeFrames(t, s, 0, 20)
	syncStore(t, s)
	durable := checkpoint{extent: s.Extent()}
	s = openCheckpoint(fs, durable)
	// The index files are synced concurrently.
	var hookMutex sync.Mutex
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		hookMutex.Lock()
		defer hookMutex.Unlock()
		for i := 0; i < 3 && operation != vfs.OpRead; i++ {
			m.requireReads(t, openCheckpoint(fs.CrashCloneGarbled(random), durable), durable.extent)
		}
		return nil
	})
	for low := 20; low < 160; low += 7 {
		m.writeFrames(t, s, low, low+7)
		if low%2 == 0 {
			require.NoError(t, s.Flush())
		}
		// The store may be ahead of the checkpoint.
		end := m.positions[low+7-low%3]
		lastBlock, err := s.ReadLastBlock(end)
		require.NoError(t, err)
		syncStore(t, s)
		durable = checkpoint{Extent{End: end}, lastBlock}
	}
}

func TestCheckpointWithADamagedLastBlockDoesNotUndoItsRepair(t *testing.T) {
	m, s := createKeyedStore(t, version2Format, "a")
	lastBlock, err := s.ReadLastBlock(m.getEnd())
	require.NoError(t, err)
	lastBlock[len(lastBlock)-1] ^= 1
	directory, _ := openStores(t, Options{FS: s.directory.options.FS}, 0)
	s, err = directory.OpenCheckpoint(s.name, s.Extent(), s.Extent().Start.Offset, lastBlock, 0)
	require.NoError(t, err)
	requireQueriesAroundDamage(t, m, s, 0)
}
