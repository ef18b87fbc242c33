package keyindex

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const crashWindow = 4000 * time.Second

// runWorkload writes, imports, merges and expires. It passes each error to handleError, and repeats the step if that returns.
// live is the range whose keys must survive at any moment.
func runWorkload(t *testing.T, s *Set, h *history, live *Range, segmentCount int, handleError func(error)) {
	runStep := func(step func() error) {
		for err := step(); err != nil; err = step() {
			handleError(err)
		}
	}
	peer := openSet(t, newOptions(vfs.NewMemFS()))
	for index := range segmentCount {
		offsets, keys := h.appendSegment()
		if index%3 == 1 {
			require.NoError(t, writeKeys(peer, offsets, keys))
			runStep(func() error { return copyFile(s, peer, offsets) })
		} else {
			runStep(func() error { return writeKeys(s, offsets, keys) })
		}
		live.End = offsets.End
		runStep(func() error { return compactFully(s, crashWindow) })
		if index == segmentCount-2 {
			live.Start = s.ListRanges()[0].End
			runStep(func() error { return s.RemoveExpiredFiles(t.Context(), testClass, live.Start) })
		}
	}
}

// TestPowerLossBeforeEveryOperation keeps none, or a random part, of the unsynced data.
func TestPowerLossBeforeEveryOperation(t *testing.T) {
	t.Parallel()
	type crash struct {
		fileSystem *vfs.MemFS
		live       Range
	}
	fileSystem := vfs.NewMemFS()
	h := &history{random: rand.New(rand.NewPCG(1, 0))}
	random := rand.New(rand.NewPCG(1, 1))
	var live Range
	var crashes []crash
	fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OpRead {
			crashes = append(crashes, crash{fileSystem.CrashClone(nil), live}, crash{fileSystem.CrashCloneGarbled(random), live})
		}
		return nil
	})
	runWorkload(t, openSet(t, newOptions(fileSystem)), h, &live, 18, func(err error) { t.Fatal(err) })
	require.Greater(t, len(crashes), 200)

	for index, c := range crashes {
		t.Run(fmt.Sprint("crash=", index), func(t *testing.T) {
			t.Parallel()
			s := openSet(t, newOptions(c.fileSystem))
			require.NoError(t, s.Verify(t.Context(), testClass))
			require.NoError(t, compactFully(s, crashWindow))
			if c.live.End > 0 {
				require.Len(t, listNames(t, c.fileSystem), len(s.ListRanges()))
			}
			h.requireAllKeys(t, openSet(t, newOptions(c.fileSystem.CrashClone(nil))), c.live)
		})
	}
}

// TestFailureOfEveryOperation fails one call of the file system with a full disk. After a failed sync of the directory, only a
// restart helps.
func TestFailureOfEveryOperation(t *testing.T) {
	t.Parallel()
	for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
		hasFailed = false
		fileSystem := vfs.NewMemFS()
		s := openSet(t, newOptions(fileSystem))
		h := &history{random: rand.New(rand.NewPCG(2, 0))}
		operationCount := 0
		fileSystem.SetHook(func(vfs.Operation, string) error {
			operationCount++
			if operationCount-1 == failingIndex {
				return vfs.ErrNoSpace
			}
			return nil
		})
		var live Range
		runWorkload(t, s, h, &live, 6, func(err error) {
			require.ErrorIs(t, err, vfs.ErrNoSpace)
			require.False(t, hasFailed, "failingIndex=%d", failingIndex)
			hasFailed = true
			require.GreaterOrEqual(t, s.GetCoveredEnd(live.Start), live.End)
			if s.syncErr != nil {
				require.ErrorIs(t, writeKeys(s, Range{live.End, live.End + 1}, nil), vfs.ErrNoSpace)
				require.NoError(t, s.removeGarbage(t.Context(), testClass))
				s.syncErr = nil
			}
		})
		require.Equal(t, failingIndex < operationCount, hasFailed, "the error of failingIndex=%d was dropped", failingIndex)
		fileSystem.SetHook(nil)
		require.Len(t, listNames(t, fileSystem), len(s.ListRanges()))
		h.requireAllKeys(t, openSet(t, newOptions(fileSystem.CrashClone(nil))), live)
	}
}

// openAfterKill returns a set whose file of offsets was renamed by a process that ended before the sync of the directory.
func openAfterKill(t *testing.T, fileSystem *vfs.MemFS, offsets Range) *Set {
	fileSystem.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpSync && path == testPath {
			return vfs.ErrPowerLoss
		}
		return nil
	})
	require.Error(t, writeKeys(openSet(t, newOptions(fileSystem)), offsets, makeKeys(offsets)))
	fileSystem.SetHook(nil)
	return openSet(t, newOptions(fileSystem))
}

func TestSyncCoveredEndIncludesFilesOfKilledProcess(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	end, err := openAfterKill(t, fileSystem, Range{0, 10}).SyncCoveredEnd(t.Context(), testClass, 0)
	require.NoError(t, err)
	require.EqualValues(t, 10, end)
	requireRange(t, openSet(t, newOptions(fileSystem.CrashClone(nil))), Range{0, 10})
}

// A file system may persist a removal before an earlier rename, which MemFS does not simulate.
func TestInputsOfKilledMergeStayUntilItsOutputIsDurable(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	writeRanges(t, openSet(t, newOptions(fileSystem)), Range{0, 10}, Range{10, 20})
	s := openAfterKill(t, fileSystem, Range{0, 20})
	fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpRemove {
			require.Contains(t, openSet(t, newOptions(fileSystem.CrashClone(nil))).ListRanges(), Range{0, 20})
		}
		return nil
	})
	require.NoError(t, compactFully(s, testWindow))
	require.Len(t, listNames(t, fileSystem), 1)
}
