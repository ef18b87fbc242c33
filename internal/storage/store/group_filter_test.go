package store

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// testGroupBytes holds about 16 segments of writeSegments with one key each.
	testGroupBytes      = 16 * 330
	groupedSegmentCount = 400
	// maxUngroupedReads bounds the indexes that a lookup reads beside the filters: those of the last two groups.
	maxUngroupedReads = 40
)

func openGroupedStore(t *testing.T, fs vfs.FS, groupBytes uint64, extent Extent) *Store {
	_, stores := openStores(t, Options{FS: fs, GroupBytes: groupBytes, BlockBytes: 100, BufferBytes: 64 << 20}, 1, extent)
	return stores[0]
}

// buildGroupFilters returns the number of failures.
func buildGroupFilters(t *testing.T, s *Store) (errorCount int) {
	for s.MayNeedGroupFilter() {
		if s.BuildGroupFilter(t.Context(), iosched.Maintenance) != nil {
			errorCount++
		}
	}
	return errorCount
}

// createGroupedHistory returns a store with filters, whose segment i has the key i.
func createGroupedHistory(t *testing.T) (*vfs.MemFS, *countedOpenFS, *Store) {
	files := vfs.NewMemFS()
	fs := &countedOpenFS{FS: files}
	s := openGroupedStore(t, fs, testGroupBytes, Extent{})
	writeSegments(t, s, groupedSegmentCount, 1)
	settleStore(t, s)
	require.Zero(t, buildGroupFilters(t, s))
	require.Greater(t, len(listFilterPaths(t, fs)), 15)
	return files, fs, s
}

func listFilterPaths(t *testing.T, fs vfs.FS) (paths []string) {
	for _, fileName := range listFiles(t, fs) {
		if filepath.Ext(fileName) == groupFilterSuffix {
			paths = append(paths, filepath.Join(testPath, fileName))
		}
	}
	return paths
}

// requireKeys looks up every step-th key of writeSegments from firstNumber to before endNumber.
func requireKeys(t *testing.T, s *Store, firstNumber, endNumber, step int) {
	t.Helper()
	query := Query{From: s.Extent().Start.Offset, Until: math.MaxUint64, MaxRecords: 2, MaxBytes: math.MaxInt}
	for number := firstNumber; number < endNumber; number += step {
		records, err := s.LookupKey(getTestKey(number), query, s.Extent().End)
		require.NoError(t, err)
		require.Len(t, records, 1, "number=%d", number)
		require.EqualValues(t, number, records[0].Offset)
	}
}

func countIndexReads(t *testing.T, fs *countedOpenFS, s *Store) int {
	fs.openCount.Store(0)
	lookUpAbsentKey(t, s)
	return int(fs.openCount.Load())
}

func TestLookupPassesAGroupWithoutReadingItsIndexes(t *testing.T) {
	_, fs, s := createGroupedHistory(t)
	require.Less(t, countIndexReads(t, fs, s), maxUngroupedReads)
	requireKeys(t, s, 0, groupedSegmentCount, 1)
	require.False(t, s.MayNeedGroupFilter())

	s.Close()
	s = openGroupedStore(t, fs, testGroupBytes, s.Extent())
	require.Less(t, countIndexReads(t, fs, s), maxUngroupedReads)
	fs.openCount.Store(0)
	require.Zero(t, buildGroupFilters(t, s))
	require.Zero(t, fs.openCount.Load(), "a restart has rebuilt valid filters")
}

func TestGroupFilterOfSeveralPassesHasEveryKey(t *testing.T) {
	const segmentCount, keyCount = 28, 100_000
	fs := vfs.NewMemFS()
	s := openGroupedStore(t, fs, math.MaxInt64, Extent{})
	for range segmentCount {
		writeSegmentsFrom(t, s, int(s.Extent().End.Offset), 1, keyCount)
		syncStore(t, s)
	}
	settleStore(t, s)
	s.directory.options.GroupBytes = s.segments[0].start.Byte
	require.Zero(t, buildGroupFilters(t, s))
	data, err := vfs.ReadFile(fs, s.directory.getGroupFilterPath(s.name, 1))
	require.NoError(t, err)
	filter := groupFilter{s.name, uint64(len(data) / filterPageSize)}
	require.Greater(t, filter.pageCount, uint64(maxBufferedFilterPages))
	coveredCount := int(s.segments[0].start.Offset)
	for number := range coveredCount {
		keyHash := hashKey(getTestKey(number))
		if !filterPage(data[filter.findPage(keyHash)*filterPageSize:]).mayContainKey(keyHash) {
			require.Fail(t, "the filter lacks a key", "number=%d", number)
		}
	}
	var acceptedCount int
	for number := range 10_000 {
		if !s.queryGroupFilter(1, hashKey(getTestKey(coveredCount+number))).isKeyAbsent {
			acceptedCount++
		}
	}
	require.Less(t, acceptedCount, 30)
}

func TestInvalidGroupFilterHidesNoRecordAndIsRebuilt(t *testing.T) {
	copyFile := func(t *testing.T, source vfs.FS, sourcePath string, fs vfs.FS, path string) {
		data, err := vfs.ReadFile(source, sourcePath)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(fs, path, data))
	}
	otherFS := vfs.NewMemFS()
	other := openGroupedStore(t, otherFS, testGroupBytes, Extent{})
	// These keys have the same lengths, so the other history has the same stream bytes and offsets.
	for number := range groupedSegmentCount {
		writeSegmentsFrom(t, other, number^1, 1, 1)
	}
	settleStore(t, other)
	require.Zero(t, buildGroupFilters(t, other))

	for name, damage := range map[string]func(t *testing.T, fs *vfs.MemFS, path, previousPath string){
		"absent": func(t *testing.T, fs *vfs.MemFS, path, _ string) { require.NoError(t, fs.Remove(path)) },
		"empty":  func(t *testing.T, fs *vfs.MemFS, path, _ string) { require.NoError(t, vfs.WriteFile(fs, path, nil)) },
		"cleared bits": func(t *testing.T, fs *vfs.MemFS, path, _ string) {
			data, err := vfs.ReadFile(fs, path)
			require.NoError(t, err)
			clear(data[2*PositionSize : filterPageSize-checksumSize])
			require.NoError(t, vfs.WriteFile(fs, path, data))
		},
		"unreadable":      func(t *testing.T, fs *vfs.MemFS, path, _ string) { require.NoError(t, fs.SetUnreadable(path, 0, 1)) },
		"another group":   func(t *testing.T, fs *vfs.MemFS, path, previousPath string) { copyFile(t, fs, previousPath, fs, path) },
		"another history": func(t *testing.T, fs *vfs.MemFS, path, _ string) { copyFile(t, otherFS, path, fs, path) },
	} {
		t.Run(name, func(t *testing.T) {
			files, fs, s := createGroupedHistory(t)
			for number := uint64(len(listFilterPaths(t, fs))); number > 1; number-- {
				damage(t, files, s.directory.getGroupFilterPath(s.name, number), s.directory.getGroupFilterPath(s.name, number-1))
			}
			require.Greater(t, countIndexReads(t, fs, s), groupedSegmentCount/2)
			requireKeys(t, s, 0, groupedSegmentCount, 3)
			require.Zero(t, buildGroupFilters(t, s))
			require.Less(t, countIndexReads(t, fs, s), maxUngroupedReads)
			requireKeys(t, s, 0, groupedSegmentCount, 3)
		})
	}
}

func TestDamageToALaterPageOfAGroupFilterIsRepaired(t *testing.T) {
	const segmentCount, keyCount, groupBytes = 40, 1000, 128 << 10
	files := vfs.NewMemFS()
	fs := &countedOpenFS{FS: files}
	s := openGroupedStore(t, fs, groupBytes, Extent{})
	writeSegments(t, s, segmentCount, keyCount)
	settleStore(t, s)
	require.Zero(t, buildGroupFilters(t, s))
	path := s.directory.getGroupFilterPath(s.name, 1)
	expected, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	require.Greater(t, len(expected), 2*filterPageSize)
	// Each page is intact, but belongs to other hashes.
	require.NoError(t, vfs.WriteFile(fs, path, slices.Concat(expected[:filterPageSize], expected[:len(expected)-filterPageSize])))
	requireKeys(t, s, 0, 4*keyCount, 97)
	require.Zero(t, buildGroupFilters(t, s))
	actual, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestDamagedIndexKeepsOnlyItsOwnGroupFromAFilter(t *testing.T) {
	files, fs, s := createGroupedHistory(t)
	paths := listFilterPaths(t, fs)
	for _, path := range paths {
		require.NoError(t, fs.Remove(path))
	}
	first, err := s.getViewAt(Position{}, s.Extent().End)
	require.NoError(t, err)
	data, err := vfs.ReadFile(fs, first.sealed.path)
	require.NoError(t, err)
	bucketStart, _ := first.findSection(data, getBucket(hashKey(getTestKey(0))))
	require.NoError(t, files.FlipBit(first.sealed.path, int64(bucketStart)+7))
	lookUpAbsentKey(t, s)
	require.Equal(t, 1, buildGroupFilters(t, s))
	require.Len(t, listFilterPaths(t, fs), len(paths)-1)

	// This lookup has the index rebuilt.
	requireKeys(t, s, 0, 1, 1)
	settleStore(t, s)
	require.Zero(t, buildGroupFilters(t, s))
	require.Equal(t, paths, listFilterPaths(t, fs))
	requireKeys(t, s, 0, 20, 1)
}

func TestGroupFiltersAreRemovedWithTheirSegments(t *testing.T) {
	files, fs, s := createGroupedHistory(t)
	require.NoError(t, files.SyncAll(testPath))
	end, untrimmed := s.Extent().End, files.CrashClone(nil)
	countGroups := func() int {
		return int(s.directory.getFilterNumber(s.segments[0].start) - s.directory.getFilterNumber(s.Extent().Start))
	}
	start := s.PlanTrim(150)
	require.NoError(t, s.RemoveBefore(start))
	require.Len(t, listFilterPaths(t, fs), countGroups())
	requireKeys(t, s, 150, groupedSegmentCount, 1)
	require.False(t, s.MayNeedGroupFilter())

	// The trim was durable only in the checkpoint.
	reopened := openGroupedStore(t, untrimmed, testGroupBytes, Extent{Start: start, End: end})
	require.Equal(t, listFilterPaths(t, fs), listFilterPaths(t, untrimmed))
	reopened.Close()
	openGroupedStore(t, untrimmed, 100*testGroupBytes, Extent{Start: start, End: end})
	require.Empty(t, listFilterPaths(t, untrimmed))

	require.NoError(t, s.Truncate(s.PlanTrim(250)))
	require.Len(t, listFilterPaths(t, fs), countGroups())
	require.NoError(t, s.Remove())
	require.Empty(t, listFiles(t, fs))
}

func TestGroupFiltersMatchTheModelAcrossHistoriesAndPowerLosses(t *testing.T) {
	const commonCount = 100
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The smallest groups are shorter than a segment.
		groupBytes := uint64(shortSegmentBytes/2) << (seed % 4)
		fs := vfs.NewMemFS()
		old, current := newUpgradedModel(seed, commonCount, 0, shortSegmentBytes), newUpgradedModel(seed, commonCount, 0, shortSegmentBytes)
		old.extend(20, 100)
		current.extend(30, 150)
		s := openGroupedStore(t, fs, groupBytes, Extent{})
		old.writeFrames(t, s, 0, commonCount+100)
		settleStore(t, s)
		require.Zero(t, buildGroupFilters(t, s))
		require.NoError(t, fs.SyncAll(testPath))
		require.NoError(t, s.Truncate(current.positions[commonCount]))
		current.writeFrames(t, s, commonCount, commonCount+150)
		settleStore(t, s)
		require.Zero(t, buildGroupFilters(t, s))
		current.requireReads(t, s, s.Extent())
		require.False(t, s.MayNeedGroupFilter())
		s = openGroupedStore(t, fs.CrashClone(random), groupBytes, s.Extent())
		current.requireReads(t, s, s.Extent())
		settleStore(t, s)
		require.Zero(t, buildGroupFilters(t, s))
		current.requireReads(t, s, s.Extent())
	}
}

func TestFilledRangeGetsGroupFilters(t *testing.T) {
	const frameCount = 600
	m := newUpgradedModel(1, frameCount, 0, shortSegmentBytes)
	fs := &countedOpenFS{FS: vfs.NewMemFS()}
	s, source := createTail(t, m, fs, frameCount)
	s.directory.options.GroupBytes = 8 * shortSegmentBytes
	require.Zero(t, buildGroupFilters(t, s))
	_, err := s.LookupKey([]byte("absent"), Query{Until: s.Extent().End.Offset, MaxRecords: 1}, s.Extent().End)
	require.ErrorIs(t, err, ErrNotLocal)
	fillFrom(t, s, source, func() { require.Zero(t, buildGroupFilters(t, s)) })
	require.Less(t, countIndexReads(t, fs, s), maxUngroupedReads)
	m.requireReads(t, s, source.Extent())
}

func TestGroupFiltersAreBuiltBesideTrimsAndLookups(t *testing.T) {
	fs := vfs.NewMemFS()
	s := openGroupedStore(t, fs, testGroupBytes, Extent{})
	writeSegments(t, s, groupedSegmentCount, 1)
	settleStore(t, s)
	var workers sync.WaitGroup
	workers.Go(func() { buildGroupFilters(t, s) })
	workers.Go(func() {
		for firstOffset := range uint64(200) {
			assert.NoError(t, s.RemoveBefore(s.PlanTrim(firstOffset)))
		}
	})
	for number := 200; number < groupedSegmentCount; number++ {
		records, err := s.LookupKey(getTestKey(number), Query{From: 200, Until: math.MaxUint64, MaxRecords: 1}, s.Extent().End)
		assert.NoError(t, err)
		assert.Len(t, records, 1)
	}
	workers.Wait()
	require.NoError(t, s.Remove())
	require.Empty(t, listFiles(t, fs))
}
