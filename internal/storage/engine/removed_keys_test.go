package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	keyFilePath = storePath + "/2.keys"
	// outageIndex is the last entry that the receiver of startLaggingReceiver has applied.
	outageIndex = 100
)

// startLaggingReceiver returns a replica whose live keys span several segments, and whose records h has all trimmed.
func startLaggingReceiver(t *testing.T) (*history, *vfs.MemFS, *testNode) {
	h := newHistory(t, 1, 0)
	h.addAppends(t, 3*outageIndex, 1000)
	h.addTrim(t)
	fs := vfs.NewMemFS()
	receiver := startReplica(t, fs, h, outageIndex)
	receiver.waitForTrim()
	return h, fs, receiver
}

// restartAndSequence opens testLog on fs, and checks that its state decides all later entries as h did.
func restartAndSequence(t *testing.T, fs vfs.FS, h *history) *testNode {
	n := startNode(t, fs)
	saved, keys := n.open(testLog)
	require.Len(t, keys, h.liveKeyCounts[saved.Index-1])
	state, err := sequencer.RestoreState(saved.Sequencer, keys)
	require.NoError(t, err)
	for _, entry := range h.entries[saved.Index:] {
		require.Equal(t, entry.Result, state.Sequence(entry.Index, entry.Term, entry.Data), "index=%d", entry.Index)
	}
	return n
}

func failKeyFileWrites(fs *vfs.MemFS) {
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpWrite && strings.HasPrefix(path, keyFilePath) {
			return vfs.ErrNoSpace
		}
		return nil
	})
}

func listKeyFiles(t *testing.T, fs vfs.FS) []string {
	return slices.DeleteFunc(listFiles(t, fs), func(name string) bool { return !strings.Contains(name, ".keys") })
}

func TestKeysOfRemovedSegmentsSurviveEveryPowerLoss(t *testing.T) {
	h, fs, receiver := startLaggingReceiver(t)
	clones := make(chan *vfs.MemFS, 10_000)
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OpRead {
			clones <- fs.CrashClone(rand.New(rand.NewPCG(1, uint64(len(clones)))))
		}
		return nil
	})
	// Entries expire some keys between the trims, each of which leaves the last segment.
	for index := uint64(outageIndex); index < outageIndex+30; index += 10 {
		receiver.applyUpTo(testLog, h, index)
		receiver.waitForTrim()
		receiver.announceTrim(h, func(trim *SourceTrim) { trim.FirstOffset = receiver.getEnd().Offset - 1 })
		require.NotEmpty(t, listKeyFiles(t, fs))
	}
	receiver.applyUpTo(testLog, h, h.getLastIndex())
	receiver.waitForTrim()
	fs.SetHook(nil)
	require.Empty(t, listKeyFiles(t, fs))
	for range len(clones) {
		restartAndSequence(t, <-clones, h).close()
	}
}

func TestKeyFileIsRemovedWithItsCheckpoint(t *testing.T) {
	for name, replaceCheckpoint := range map[string]func(*testing.T, *history, vfs.FS, *testNode){
		"snapshot": func(t *testing.T, h *history, _ vfs.FS, receiver *testNode) {
			source := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
			receiver.pull(source, math.MaxInt)
			require.NoError(t, receiver.install(source))
		},
		"deletion": func(_ *testing.T, _ *history, _ vfs.FS, receiver *testNode) { receiver.delete(testLog) },
		"orphan": func(t *testing.T, _ *history, fs vfs.FS, receiver *testNode) {
			receiver.close()
			require.NoError(t, startNode(t, fs).RemoveOrphans())
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, fs, receiver := startLaggingReceiver(t)
			receiver.announceTrim(h, func(*SourceTrim) {})
			require.NotEmpty(t, listKeyFiles(t, fs))
			replaceCheckpoint(t, h, fs, receiver)
			require.Empty(t, listKeyFiles(t, fs))
		})
	}
}

func TestUnusableKeyFileIsDamage(t *testing.T) {
	for name, damageFile := range map[string]func(fs vfs.FS, earlier, current []byte) error{
		"missing":  func(fs vfs.FS, _, _ []byte) error { return fs.Remove(keyFilePath) },
		"empty":    func(fs vfs.FS, _, _ []byte) error { return vfs.WriteFile(fs, keyFilePath, nil) },
		"outdated": func(fs vfs.FS, earlier, _ []byte) error { return vfs.WriteFile(fs, keyFilePath, earlier) },
		"flipped bit": func(fs vfs.FS, _, current []byte) error {
			current[len(current)/2] ^= 1
			return vfs.WriteFile(fs, keyFilePath, current)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, fs, receiver := startLaggingReceiver(t)
			var versions [][]byte
			for _, keptCount := range []uint64{1, 0} {
				receiver.announceTrim(h, func(trim *SourceTrim) { trim.FirstOffset = receiver.getEnd().Offset - keptCount })
				data, err := vfs.ReadFile(fs, keyFilePath)
				require.NoError(t, err)
				versions = append(versions, data)
			}
			receiver.close()
			require.NoError(t, damageFile(fs, versions[0], versions[1]))
			restarted := startNode(t, fs)
			saved, _, err := restarted.tryOpen(testLog)
			require.ErrorIs(t, err, store.ErrCorrupt)

			// A forced recovery can still start the replica.
			_, err = restarted.DropUnreadableKeys(testLog, testReplica, saved)
			require.NoError(t, err)
			restarted.close()
			_, keys := startNode(t, fs).open(testLog)
			require.Empty(t, keys)
			require.Empty(t, listKeyFiles(t, fs))
		})
	}
}

func TestSegmentsWithLiveKeysStayUntilTheKeyFileFits(t *testing.T) {
	h, fs, receiver := startLaggingReceiver(t)
	failKeyFileWrites(fs)
	receiver.announceTrim(h, func(*SourceTrim) {})
	require.Positive(t, receiver.GetFirstOffset(testLog))
	require.Less(t, receiver.GetFirstOffset(testLog), receiver.getEnd().Offset)
	require.Empty(t, listKeyFiles(t, fs))
	restartAndSequence(t, fs.CrashClone(nil), h)

	fs.SetHook(nil)
	receiver.announceTrim(h, func(*SourceTrim) {})
	require.Equal(t, receiver.getEnd().Offset, receiver.GetFirstOffset(testLog))
	restartAndSequence(t, fs.CrashClone(nil), h)
}

func TestLaterCheckpointNeedsNoKeyFileIfNoLiveKeyWasRemoved(t *testing.T) {
	h, fs, receiver := startLaggingReceiver(t)
	receiver.announceTrim(h, func(trim *SourceTrim) { trim.FirstOffset = outageIndex / 2 })
	require.Positive(t, receiver.GetFirstOffset(testLog))
	require.Empty(t, listKeyFiles(t, fs))
	receiver.applyUpTo(testLog, h, outageIndex+1)
	receiver.waitForTrim()
	restartAndSequence(t, fs.CrashClone(nil), h)
}
