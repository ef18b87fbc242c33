package keyindex

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	modelWindowSeconds = 4000
	modelBudgetBytes   = 6000
)

// modelRun drives a set under faults. peer has the same keys on a disk without faults, and merges at other times.
type modelRun struct {
	history
	t          *testing.T
	fileSystem *vfs.MemFS
	budget     *semaphore.Weighted
	set, peer  *Set
	floor      uint64
	// mayLackKeys is true from a fault until its repair.
	mayLackKeys               bool
	answerCount, refusalCount int
}

// TestSeededOperationsMatchAMap allows a refusal only after a fault, and a wrong answer never.
func TestSeededOperationsMatchAMap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &modelRun{history: history{random: rand.New(rand.NewPCG(seed, 0))}, t: t, peer: openSet(t, newOptions(vfs.NewMemFS()))}
			m.restart(vfs.NewMemFS())
			operations := []func(){
				m.sealSegment, m.sealSegment, m.sealSegment, m.compactSet, m.compactPeer, m.expireKeys, m.changeResidency,
				m.damageFile, m.repairSet, m.repairSet, m.cutPowerDuringCompaction, func() { m.restart(m.fileSystem) },
			}
			for range 250 {
				operations[m.random.IntN(len(operations))]()
				m.checkLookup()
			}
			m.repairSet()
			m.requireAllKeys(t, m.set, Range{m.floor, m.end})
			require.Greater(t, m.answerCount, 100)
			require.Positive(t, m.refusalCount)
			require.Positive(t, m.floor)
		})
	}
}

func (m *modelRun) restart(fileSystem *vfs.MemFS) {
	if m.set != nil {
		m.set.SetResidency(NothingResident)
		require.True(m.t, m.budget.TryAcquire(modelBudgetBytes), "a part of the budget was not released")
	}
	m.fileSystem = fileSystem
	m.budget = semaphore.NewWeighted(modelBudgetBytes)
	options := newOptions(fileSystem)
	options.MemoryBudget = m.budget
	m.set = openSet(m.t, options)
	// A power loss can bring back a damaged file that was removed.
	m.mayLackKeys = m.mayLackKeys || openSet(m.t, newOptions(fileSystem)).Verify(m.t.Context(), testClass) != nil
}

func (m *modelRun) requireExpectedError(err error) {
	if !m.mayLackKeys || !errors.Is(err, ErrCorrupt) {
		require.NoError(m.t, err)
	}
}

func (m *modelRun) sealSegment() {
	offsets, keys := m.appendSegment()
	require.NoError(m.t, writeKeys(m.set, offsets, keys))
	require.NoError(m.t, writeKeys(m.peer, offsets, keys))
}

func (m *modelRun) compactSet() {
	m.requireExpectedError(compactFully(m.set, modelWindowSeconds*time.Second))
}

func (m *modelRun) compactPeer() {
	require.NoError(m.t, compactFully(m.peer, time.Duration(1+m.random.IntN(2*modelWindowSeconds))*time.Second))
}

func (m *modelRun) expireKeys() {
	floor := m.end
	for _, key := range m.keys {
		if uint64(key.TimeSeconds)+modelWindowSeconds >= m.end {
			floor = min(floor, key.Offset)
		}
	}
	floor = max(floor, m.floor)
	m.floor = floor
	require.NoError(m.t, m.set.RemoveExpiredFiles(m.t.Context(), testClass, floor))
	require.NoError(m.t, m.peer.RemoveExpiredFiles(m.t.Context(), testClass, floor))
}

func (m *modelRun) changeResidency() {
	m.set.SetResidency(Residency(min(m.random.IntN(5), int(FiltersResident))))
	_, err := m.set.LoadResidentSections(m.t.Context(), testClass)
	m.requireExpectedError(err)
	require.LessOrEqual(m.t, m.set.GetResidentBytes(), int64(modelBudgetBytes))
}

func (m *modelRun) damageFile() {
	files := m.set.getFiles()
	if len(files) == 0 {
		return
	}
	path := files[m.random.IntN(len(files))].path
	info, err := m.fileSystem.Stat(path)
	if err != nil || info.Size == 0 {
		return
	}
	m.mayLackKeys = true
	offset := m.random.Int64N(info.Size)
	switch m.random.IntN(6) {
	case 0:
		require.NoError(m.t, m.fileSystem.Remove(path))
	case 1:
		require.NoError(m.t, m.fileSystem.SetUnreadable(path, offset, 1))
	case 2:
		handle, err := m.fileSystem.Open(path, vfs.ReadWrite)
		require.NoError(m.t, err)
		require.NoError(m.t, errors.Join(handle.Truncate(vfs.AlignDown(offset)), handle.Sync(), handle.Close()))
	default:
		require.NoError(m.t, m.fileSystem.FlipBit(path, offset))
	}
}

// repairSet imports the peer's file at each gap.
func (m *modelRun) repairSet() {
	m.requireExpectedError(m.set.Verify(m.t.Context(), testClass))
	for _, offsets := range m.peer.ListRanges() {
		if offsets.containsOffset(m.set.GetCoveredEnd(m.floor)) {
			require.True(m.t, m.mayLackKeys, "a gap without a fault at range=%v", offsets)
			require.NoError(m.t, copyFile(m.set, m.peer, offsets))
		}
	}
	require.Equal(m.t, m.end, m.set.GetCoveredEnd(m.floor))
	require.NoError(m.t, compactFully(m.set, modelWindowSeconds*time.Second))
	// A damaged file stays if its expired part has no replacement.
	m.mayLackKeys = len(m.set.listUndamagedFiles()) < len(m.set.getFiles())
}

func (m *modelRun) cutPowerDuringCompaction() {
	survivor := m.fileSystem.CrashCloneGarbled(m.random)
	m.fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OpRead && m.random.IntN(3) == 0 {
			survivor = m.fileSystem.CrashCloneGarbled(m.random)
		}
		return nil
	})
	m.compactSet()
	m.restart(survivor)
}

func (m *modelRun) checkLookup() {
	required := Range{m.floor + m.random.Uint64N(2)*m.random.Uint64N(m.end-m.floor+1), m.end}
	hashes := make([]sequencer.KeyHash, 1+m.random.IntN(60))
	for index := range hashes {
		hashes[index] = m.pickHash()
	}
	var absentHashes []sequencer.KeyHash
	for _, hash := range hashes {
		if searchedEnd, isAbsent := m.set.ProveAbsent(required, hash); isAbsent {
			require.Equal(m.t, m.end, searchedEnd)
			absentHashes = append(absentHashes, hash)
		}
	}
	m.requireAnswers(m.t, required, absentHashes, make([]sequencer.Key, len(absentHashes)))

	actual, searchedEnd, err := m.set.Lookup(m.t.Context(), required, hashes)
	if m.mayLackKeys && errors.Is(err, ErrNotCovered) {
		m.refusalCount++
		return
	}
	require.NoError(m.t, err)
	require.Equal(m.t, m.end, searchedEnd)
	m.requireAnswers(m.t, required, hashes, actual)
	m.answerCount++
}
