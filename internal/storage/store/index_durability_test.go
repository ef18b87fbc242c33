package store

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// indexedFrameCount frames fill several index blocks of openCountedStore.
const indexedFrameCount = 200

// writeIndexedFrames returns a synced store with the first indexedFrameCount frames of m.
func writeIndexedFrames(t *testing.T, m *model) (*vfs.MemFS, *Store) {
	fs := vfs.NewMemFS()
	s, _ := openCountedStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, indexedFrameCount)
	syncStore(t, s)
	return fs, s
}

// requireDurableIndex checks that an index file covers the first frame after any power loss. It damages that frame, so
// that no rebuild can supply the annotations, without which a replica does not start.
func requireDurableIndex(t *testing.T, fs *vfs.MemFS, s *Store, extent Extent) {
	t.Helper()
	for seed := range uint64(30) {
		crashed := fs.CrashClone(rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, crashed.FlipBit(s.segments[0].data.path, frameHeaderSize))
		restarted, _ := openCountedStore(t, crashed, extent)
		require.NoError(t, restarted.ScanAnnotations(0, extent.End, func([]byte) bool { return true }), "seed=%d", seed)
		restarted.Close()
	}
}

func TestIndexSurvivesAPowerLossAfterASeal(t *testing.T) {
	fs, s := writeIndexedFrames(t, newUnsealedModel(1, indexedFrameCount))
	extent := s.Extent()
	requireDurableIndex(t, fs, s, extent)
	endSegment(s)
	for range 2 {
		syncStore(t, s)
		requireDurableIndex(t, fs, s, extent)
	}
	require.NotContains(t, strings.Join(listFiles(t, fs), " "), blocksSuffix)
}

func TestIndexSurvivesAFailedSyncOfTheSealedIndex(t *testing.T) {
	fs, s := writeIndexedFrames(t, newUnsealedModel(1, indexedFrameCount))
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpSync && strings.HasSuffix(path, sealedSuffix) {
			return syscall.EIO
		}
		return nil
	})
	endSegment(s)
	for range 3 {
		syncStore(t, s)
	}
	requireDurableIndex(t, fs, s, s.Extent())
}

func TestIndexSurvivesAPowerLossAfterTheFirstBlockSinceARestart(t *testing.T) {
	m := newUnsealedModel(1, 2*indexedFrameCount)
	fs, s := writeIndexedFrames(t, m)
	extent := s.Extent()
	fs = fs.CrashClone(nil)
	s, _ = openCountedStore(t, fs, extent)
	m.writeFrames(t, s, indexedFrameCount, 2*indexedFrameCount)
	requireDurableIndex(t, fs, s, extent)
	require.Equal(t, s.getActive().recentStart, s.getActive().readBlocks(m.getEnd().Byte, nil).end)
	m.requireReads(t, s, s.Extent())
}
