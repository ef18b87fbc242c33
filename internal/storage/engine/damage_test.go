package engine

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/repair"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func makeStoreUnreadable(t *testing.T, fs *vfs.MemFS) {
	for _, name := range listFiles(t, fs) {
		require.NoError(t, fs.SetUnreadable(filepath.Join(storePath, name), 0, math.MaxInt32))
	}
}

func TestScrubRepairsUnreadableBlocks(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := vfs.NewMemFS()
	peer := startReplica(t, vfs.NewMemFS(), h, 300)
	n := startReplica(t, fs, h, 300)
	n.waitForTrim()
	makeStoreUnreadable(t, fs)
	_, err := n.Read(testLog, 0, math.MaxUint64, 1, 1<<20)
	require.ErrorIs(t, err, store.ErrCorrupt)
	// Chunks smaller than a block repair it in several steps.
	_, err = n.Scrub(t.Context(), testLog, iosched.Maintenance, func(from store.Position) (store.Chunk, error) {
		return peer.Export(testLog, from, make([]byte, 1500))
	})
	require.NoError(t, err)
	require.Equal(t, peer.requireHistory(testLog, h), n.requireHistory(testLog, h))
}

// Any other error from Open would stop the node at every start.
func TestUnreadableKeysAtOpenAreDamage(t *testing.T) {
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, newHistory(t, 1, 100), 100)
	n.checkpoint(testLog)
	n.close()
	makeStoreUnreadable(t, fs)
	_, _, err := startNode(t, fs).tryOpen(testLog)
	require.ErrorIs(t, err, store.ErrCorrupt)
}

// The power fails during the flush that follows a checkpoint or an installed snapshot, and garbles one of its sectors.
func TestGarbledSectorLosesNoRecordOfASoleReplica(t *testing.T) {
	h := newHistory(t, 1, 24)
	for _, isInstalled := range []bool{false, true} {
		fs := vfs.NewMemFS()
		random := rand.New(rand.NewPCG(1, 1))
		n := startReplica(t, fs, h, 0)
		if isInstalled {
			source := startReplica(t, vfs.NewMemFS(), h, 20)
			n.pull(source, math.MaxInt)
			require.NoError(t, n.install(source))
		} else {
			n.applyUpTo(testLog, h, 20)
			n.checkpoint(testLog)
		}
		var mutex sync.Mutex
		var crashes []*vfs.MemFS
		fs.SetHook(func(operation vfs.Operation, path string) error {
			mutex.Lock()
			defer mutex.Unlock()
			for i := 0; i < 20 && operation == vfs.OpSync && filepath.Ext(path) == ".seg"; i++ {
				crashes = append(crashes, fs.CrashCloneGarbled(random))
			}
			return nil
		})
		n.applyUpTo(testLog, h, 24)
		n.checkpoint(testLog)
		n.close()
		require.NotEmpty(t, crashes)
		for _, crashed := range crashes {
			restarted := startReplica(t, crashed, h, 24)
			restarted.requireHistory(testLog, h)
			restarted.close()
		}
	}
}

// The damage covers the first frame that differs, and is longer than a chunk.
func TestScrubTakesNoFrameOfAnotherHistory(t *testing.T) {
	const sharedCount, ownCount = 10, 40
	own := newHistory(t, 1, ownCount)
	createSource := func(h *history) repair.Source {
		peer := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
		return func(from store.Position) (store.Chunk, error) { return peer.Export(testLog, from, make([]byte, 500)) }
	}
	for _, otherCount := range []int{ownCount / 2, ownCount, 2 * ownCount} {
		other := newHistory(t, 1, sharedCount)
		other.random = rand.New(rand.NewPCG(2, 0))
		other.addAppends(t, otherCount-sharedCount, 100)
		fs := vfs.NewMemFS()
		n := startReplica(t, fs, own, ownCount)
		n.waitForTrim()
		makeStoreUnreadable(t, fs)

		repairedBytes, err := n.Scrub(t.Context(), testLog, iosched.Maintenance, createSource(other))
		require.Zero(t, repairedBytes)
		require.ErrorIs(t, err, store.ErrCorrupt)

		_, err = n.Scrub(t.Context(), testLog, iosched.Maintenance, createSource(other), createSource(own))
		require.NoError(t, err)
		n.requireHistory(testLog, own)
	}
}
