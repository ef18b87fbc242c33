package keyindex

import (
	"bytes"
	"context"
	"flag"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

var isUpdateRequested = flag.Bool("update", false, "write the file of the current format version to testdata")

// TestStoredVersion1FileIsReadable also fails if a new version of the filter's library hashes differently.
func TestStoredVersion1FileIsReadable(t *testing.T) {
	const path = "testdata/version1.keyindex"
	offsets := Range{1000, 1260}
	if *isUpdateRequested {
		source := openSet(t, newOptions(vfs.NewMemFS()))
		writeRanges(t, source, offsets)
		require.NoError(t, os.WriteFile(path, readBytes(t, source, source.getFiles()[0]), 0o644))
	}
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	s := openSet(t, newOptions(vfs.NewMemFS()))
	s.SetResidency(FiltersResident)
	require.NoError(t, s.ImportFile(t.Context(), testClass, offsets, copyFrom(bytes.NewReader(data))))
	requireRange(t, s, offsets)
}

func TestReadCounts(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	all := Range{0, 3000}
	writeRanges(t, openSet(t, newOptions(fileSystem)), Range{0, 1000}, Range{1000, 2000}, Range{2000, 3000})
	var s *Set
	require.Zero(t, countReads(fileSystem, func() { s = openSet(t, newOptions(fileSystem)) }))
	countLookupReads := func(hashes ...sequencer.KeyHash) int {
		return countReads(fileSystem, func() {
			_, _, err := s.Lookup(t.Context(), all, hashes)
			require.NoError(t, err)
		})
	}
	absent := sequencer.KeyHash{0x10}
	require.Equal(t, 3*3, countLookupReads(absent), "footer, index and block")
	require.Equal(t, 3*2, countLookupReads(absent))
	require.True(t, loadResidency(t, s, IndexesResident))
	require.Equal(t, 3, countLookupReads(absent))
	require.Equal(t, 1, countLookupReads(makeHash(2500)), "a key of the last file")
	_, isAbsent := s.ProveAbsent(all, absent)
	require.False(t, isAbsent)

	require.True(t, loadResidency(t, s, FiltersResident))
	_, isAbsent = s.ProveAbsent(all, absent)
	require.True(t, isAbsent)
	require.LessOrEqual(t, countLookupReads(listHashes(makeKeys(Range{3000, 13000}))...), 3)
	require.Equal(t, 1, countLookupReads(makeHash(5), makeHash(5), absent))
	// Each file has four partitions of three blocks, and one of one block.
	require.Equal(t, 3*13, countLookupReads(listHashes(makeKeys(all))...))

	s.SetResidency(NothingResident)
	require.Zero(t, s.GetResidentBytes())
	require.Equal(t, 3*2, countLookupReads(absent))
}

func TestBudgetGoesToIndexesAndThenToSmallFilters(t *testing.T) {
	options := newOptions(vfs.NewMemFS())
	options.MemoryBudget = semaphore.NewWeighted(2000)
	s := openSet(t, options)
	writeRanges(t, s, Range{0, 500}, Range{500, 600}, Range{600, 700})
	require.False(t, loadResidency(t, s, FiltersResident))
	for index, f := range s.getFiles() {
		require.NotNil(t, f.indexes.Load())
		require.Equal(t, index > 0, f.filters.Load() != nil)
	}
	require.False(t, options.MemoryBudget.TryAcquire(2000-s.GetResidentBytes()+1))
	requireRange(t, s, Range{0, 700})
	require.NoError(t, s.RemoveExpiredFiles(t.Context(), testClass, 700))
	require.True(t, options.MemoryBudget.TryAcquire(2000))
}

func TestGapIsNeverAbsent(t *testing.T) {
	s := openSet(t, newOptions(vfs.NewMemFS()))
	s.SetResidency(FiltersResident)
	writeRanges(t, s, Range{10, 20}, Range{21, 30}, Range{30, 40}, Range{40, 50})
	require.NoError(t, compactFully(s, testWindow))
	for _, required := range []Range{{9, 20}, {10, 21}, {20, 30}, {21, 51}} {
		_, _, err := s.Lookup(t.Context(), required, []sequencer.KeyHash{makeHash(99)})
		require.ErrorIs(t, err, ErrNotCovered, "required=%v", required)
		_, isAbsent := s.ProveAbsent(required, makeHash(99))
		require.False(t, isAbsent, "required=%v", required)
	}
	requireRange(t, s, Range{25, 50})
}

func TestFilesOfOtherHistoriesAreIgnoredAndKept(t *testing.T) {
	options := newOptions(vfs.NewMemFS())
	writeRanges(t, openSet(t, options), Range{0, 10})
	require.NoError(t, vfs.WriteFile(options.FS, testPath+"/notes.tmp", nil))
	options.Nonce++
	s := openSet(t, options)
	require.Empty(t, s.ListRanges())
	require.NoError(t, s.RemoveExpiredFiles(t.Context(), testClass, 10))
	require.Len(t, listNames(t, options.FS), 2)
}

func TestInvalidKeysAreRefused(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	for name, keys := range map[string][]sequencer.Key{
		"unsorted":    {{Hash: sequencer.KeyHash{2}, Offset: 5}, {Hash: sequencer.KeyHash{1}, Offset: 6}},
		"zero hash":   {{Offset: 5}},
		"below range": {{Hash: sequencer.KeyHash{1}, Offset: 4}},
		"above range": {{Hash: sequencer.KeyHash{1}, Offset: 10}},
	} {
		require.ErrorIs(t, s.WriteFile(t.Context(), testClass, Range{5, 10}, iterateKeys(keys)), ErrInvalidArgument, name)
	}
	require.ErrorIs(t, writeKeys(s, Range{5, 5}, nil), ErrInvalidArgument)
	require.Empty(t, listNames(t, fileSystem))
}

func TestCanceledCallIsNotDamage(t *testing.T) {
	s := openSet(t, newOptions(vfs.NewMemFS()))
	writeRanges(t, s, Range{0, 10})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := s.Lookup(ctx, Range{0, 10}, []sequencer.KeyHash{makeHash(1)})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, s.Verify(ctx, testClass), context.Canceled)
	requireRange(t, s, Range{0, 10})
}

func TestExportOutlivesItsFile(t *testing.T) {
	offsets := Range{0, 9000}
	source, destination := openSet(t, newOptions(vfs.NewMemFS())), openSet(t, newOptions(vfs.NewMemFS()))
	writeRanges(t, source, offsets)
	export, err := source.ExportFile(t.Context(), testClass, offsets)
	require.NoError(t, err)
	defer export.Close()
	require.Greater(t, export.SizeBytes(), int64(transferBytes))
	require.NoError(t, source.RemoveExpiredFiles(t.Context(), testClass, offsets.End))
	require.NoError(t, destination.ImportFile(t.Context(), testClass, offsets, copyFrom(export)))
	requireRange(t, destination, offsets)
	require.ErrorIs(t, copyFile(destination, source, offsets), ErrNotCovered)
}

// TestLargeFileIsWrittenInBoundedMemory uses the operating system's files and full partitions, so it is not parallel.
func TestLargeFileIsWrittenInBoundedMemory(t *testing.T) {
	const keyCount = 4 * maxPartitionKeyCount
	options := Options{FS: vfs.OS, Path: t.TempDir(), Scheduler: iosched.New()}
	s := openSet(t, options)
	var heapBytes []int64
	keys := func(yield func(sequencer.Key, error) bool) {
		for index := range uint64(keyCount) {
			if index%maxPartitionKeyCount == maxPartitionKeyCount-1 {
				heapBytes = append(heapBytes, measureHeapBytes())
			}
			if !yield(makeSortedKey(index, keyCount, 0), nil) {
				return
			}
		}
	}
	require.NoError(t, s.WriteFile(t.Context(), testClass, Range{0, keyCount}, keys))
	require.Less(t, heapBytes[3]-heapBytes[1], int64(100<<10))
	require.Greater(t, options.Scheduler.Stats().Classes[testClass].SizeBytes, int64(2*keyCount*keyBytes), "the write and the verification")

	require.True(t, loadResidency(t, s, FiltersResident))
	require.InDelta(t, 2.5, float64(s.GetResidentBytes())/keyCount, 0.05)
	for index := uint64(0); index < keyCount; index += maxPartitionKeyCount / 64 {
		expected := []sequencer.Key{makeSortedKey(index, keyCount, 0), makeSortedKey(keyCount-1-index, keyCount, 0)}
		actual, _, err := s.Lookup(t.Context(), Range{0, keyCount}, listHashes(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func measureHeapBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// TestLookupDuringMerge performs the whole merge between a lookup's reads of two files.
func TestLookupDuringMerge(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	writeRanges(t, s, Range{0, 10}, Range{10, 20}, Range{20, 30}, Range{30, 40})
	fileSystem.SetHook(func(vfs.Operation, string) error {
		fileSystem.SetHook(nil)
		return compactFully(s, testWindow)
	})
	requireRange(t, s, Range{0, 40})
	require.Equal(t, []Range{{0, 40}}, s.ListRanges())
}

func TestConcurrentCalls(t *testing.T) {
	t.Parallel()
	const budgetBytes, segmentKeyCount, segmentCount = 4000, 30, 120
	options := newOptions(vfs.NewMemFS())
	options.MemoryBudget = semaphore.NewWeighted(budgetBytes)
	s := openSet(t, options)
	var end, floor atomic.Uint64
	// floorMutex keeps a lookup from beginning below a floor whose files are being removed.
	var floorMutex sync.RWMutex
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	repeatCall := func(call func(iteration uint64) error) {
		group.Go(func() {
			for iteration := uint64(0); ctx.Err() == nil && assert.NoError(t, call(iteration)); iteration++ {
				runtime.Gosched()
			}
		})
	}
	repeatCall(func(uint64) error { return compactFully(s, testWindow) })
	repeatCall(func(uint64) error { return s.Verify(t.Context(), testClass) })
	repeatCall(func(uint64) error { return s.RemoveExpiredFiles(t.Context(), testClass, floor.Load()) })
	for range 2 {
		repeatCall(func(iteration uint64) error {
			s.SetResidency(Residency(iteration % 3))
			_, err := s.LoadResidentSections(t.Context(), testClass)
			return err
		})
		repeatCall(func(uint64) error {
			floorMutex.RLock()
			defer floorMutex.RUnlock()
			required := Range{floor.Load(), end.Load()}
			expected := makeKeys(required)
			actual, _, err := s.Lookup(t.Context(), required, listHashes(expected))
			assert.True(t, slices.Equal(expected, actual), "required=%v", required)
			return err
		})
	}
	for index := range uint64(segmentCount) {
		offsets := Range{index * segmentKeyCount, (index + 1) * segmentKeyCount}
		assert.NoError(t, writeKeys(s, offsets, makeKeys(offsets)))
		end.Store(offsets.End)
		floorMutex.Lock()
		floor.Store(max(offsets.End, 500) - 500)
		floorMutex.Unlock()
	}
	cancel()
	group.Wait()
	require.True(t, options.MemoryBudget.TryAcquire(budgetBytes-s.GetResidentBytes()))
	require.False(t, options.MemoryBudget.TryAcquire(1))
}
