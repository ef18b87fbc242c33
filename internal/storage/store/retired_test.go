package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/manifest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	historyFrameCount = 120
	// shortSegmentBytes holds about three appends.
	shortSegmentBytes = 700
)

// settleStore syncs until the indexes are durable and the old segments are retired.
func settleStore(t *testing.T, s *Store) {
	t.Helper()
	for range 3 {
		syncStore(t, s)
	}
	require.LessOrEqual(t, len(s.segments), residentSegmentCount)
	require.Empty(t, s.retired.pinned)
}

// createHistory returns a store whose retired segments are two converted ones and about 20 of version 2.
func createHistory(t *testing.T) (*vfs.MemFS, *model, *Store) {
	fs := vfs.NewMemFS()
	m := newUpgradedModel(1, historyFrameCount, 40, shortSegmentBytes)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, historyFrameCount)
	syncStore(t, s)
	convertAll(t, s)
	settleStore(t, s)
	require.Greater(t, s.manifest.Len(), 15)
	return fs, m, s
}

func repairAll(t *testing.T, m *model, s *Store) {
	t.Helper()
	for from, extent := s.Extent().Start, s.Extent(); from != extent.End; {
		var err error
		from, err = s.Verify(from, extent.End, make([]byte, vfs.BlockBytes))
		if err != nil {
			sizeBytes, err := s.Repair(Chunk{Start: from, Frames: m.stream[from.Byte:]}, extent.End)
			require.NoError(t, err)
			require.Positive(t, sizeBytes)
		}
	}
}

func TestRetiredSegmentsAnswerEveryQuery(t *testing.T) {
	fs, m, s := createHistory(t)
	for _, firstIndex := range []int{0, 30, 31, 70, 118} {
		start := s.PlanTrim(m.positions[firstIndex].Offset)
		require.NoError(t, s.RemoveBefore(start))
		require.Equal(t, start, s.Extent().Start)
		require.Less(t, m.positions[firstIndex].Byte-start.Byte, uint64(testSegmentBytes+shortSegmentBytes))
		for range 2 {
			m.requireReads(t, s, s.Extent())
			m.requireBoundaries(t, s, s.Extent())
			s.Close()
			var err error
			s, err = s.directory.Open(testName, s.Extent())
			require.NoError(t, err)
			require.LessOrEqual(t, len(s.segments), residentSegmentCount)
		}
	}
	require.NoError(t, s.Remove())
	require.Empty(t, listFiles(t, fs))
}

func TestSearchesByTimeAndSizeReadFewIndexes(t *testing.T) {
	fs, m, s := createHistory(t)
	paths := map[string]bool{}
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRead && filepath.Ext(path) == sealedSuffix {
			paths[path] = true
		}
		return nil
	})
	for _, target := range m.boundaries[:len(m.boundaries)/2] {
		clear(paths)
		_, _, err := s.FindBoundary(t.Context(), iosched.Maintenance, m.getEnd(), func(b Boundary) bool { return b.TotalBytes > target.TotalBytes })
		require.NoError(t, err)
		require.LessOrEqual(t, len(paths), 2)
	}
	clear(paths)
	_, err := s.FindEventTime(math.MaxInt64, 0, m.getEnd())
	require.NoError(t, err)
	require.LessOrEqual(t, len(paths), residentSegmentCount)
}

func TestDamagedManifestIsRebuilt(t *testing.T) {
	original, m, created := createHistory(t)
	path, entryCount := created.manifestFile.path, created.manifest.Len()
	for slot := -2; slot < entryCount; slot++ {
		for _, isOpen := range []bool{false, true} {
			fs := original.CrashClone(nil)
			data, err := vfs.ReadFile(original, path)
			require.NoError(t, err)
			require.NoError(t, vfs.WriteFileAtomic(fs, path, data))
			var s *Store
			if isOpen {
				_, s = openStore(t, fs, created.Extent())
			}
			switch slot {
			case -2:
				require.NoError(t, vfs.WriteFile(fs, path, nil))
			case -1:
				require.NoError(t, fs.SetUnreadable(path, vfs.BlockBytes, 1))
			default:
				require.NoError(t, fs.FlipBit(path, int64(vfs.BlockBytes+slot*manifest.EntrySize+slot)))
			}
			if !isOpen {
				_, s = openStore(t, fs, created.Extent())
			}
			m.requireReads(t, s, s.Extent())
			settleStore(t, s)
			require.GreaterOrEqual(t, s.manifest.Len(), entryCount-1)
		}
	}
}

func TestRepairRestoresMissingFilesUnderTheirNames(t *testing.T) {
	original, m, created := createHistory(t)
	require.NoError(t, original.SyncAll(testPath))
	listSegmentFiles := func(fs vfs.FS) []string {
		return slices.DeleteFunc(listFiles(t, fs), func(name string) bool { return filepath.Ext(name) != dataSuffix })
	}
	expected := listSegmentFiles(original)
	for _, hasManifest := range []bool{true, false} {
		for index, fileName := range expected[1:] {
			fs := original.CrashClone(nil)
			isConverted := false
			for _, missing := range []string{fileName, expected[index]} {
				_, name, _, _ := parseFileName(missing)
				isConverted = isConverted || name.salt.isConverted()
				require.NoError(t, fs.Remove(filepath.Join(testPath, missing)))
			}
			if !hasManifest {
				require.NoError(t, fs.Remove(created.manifestFile.path))
			}
			_, s := openStore(t, fs, created.Extent())
			m.checkReads(t, s, s.Extent(), func(err error) { require.ErrorIs(t, err, ErrCorrupt) })
			repairAll(t, m, s)
			syncStore(t, s)
			_, s = openStore(t, fs.CrashClone(nil), created.Extent())
			m.requireReads(t, s, s.Extent())
			// Only the manifest has the names of converted files.
			if hasManifest || !isConverted {
				require.Equal(t, expected, listSegmentFiles(fs))
				for _, fileName := range expected {
					before, _ := vfs.ReadFile(original, filepath.Join(testPath, fileName))
					after, _ := vfs.ReadFile(fs, filepath.Join(testPath, fileName))
					require.Equal(t, bytes.TrimRight(before, "\x00"), bytes.TrimRight(after, "\x00"), fileName)
				}
			}
		}
	}
}

func TestRepairOfARetiredSegmentIsSynced(t *testing.T) {
	fs, m, s := createHistory(t)
	damaged, err := s.getViewAt(m.positions[60], m.getEnd())
	require.NoError(t, err)
	require.NoError(t, errors.Join(fs.FlipBit(damaged.data.path, 200), fs.SyncAll(testPath)))
	repairAll(t, m, s)
	settleStore(t, s)
	_, s = openStore(t, fs.CrashClone(nil), s.Extent())
	m.requireReads(t, s, s.Extent())
}

func TestLostIndexesOfRetiredSegmentsAreWrittenAgain(t *testing.T) {
	fs, m, s := createHistory(t)
	readIndexes := func() map[string][]byte {
		indexes := map[string][]byte{}
		for _, fileName := range listFiles(t, fs) {
			if _, name, suffix, _ := parseFileName(fileName); suffix == sealedSuffix && name.salt.hasVersion2() {
				indexes[fileName], _ = vfs.ReadFile(fs, filepath.Join(testPath, fileName))
			}
		}
		return indexes
	}
	expected := readIndexes()
	for fileName := range expected {
		require.NoError(t, fs.Remove(filepath.Join(testPath, fileName)))
	}
	_, s = openStore(t, fs, s.Extent())
	m.requireReads(t, s, s.Extent())
	settleStore(t, s)
	require.Equal(t, expected, readIndexes())
}

func TestRetiredSegmentsOfATruncatedHistoryAreForgotten(t *testing.T) {
	const commonCount = 20
	for seed := range uint64(10) {
		fs := vfs.NewMemFS()
		old, current := newUpgradedModel(1, commonCount, 0, shortSegmentBytes), newUpgradedModel(1, commonCount, 0, shortSegmentBytes)
		old.extend(2, 60)
		current.extend(3, 80)
		_, s := openStore(t, fs, Extent{})
		old.writeFrames(t, s, 0, commonCount+60)
		settleStore(t, s)
		require.NoError(t, fs.SyncAll(testPath))
		require.NoError(t, s.Truncate(current.positions[commonCount]))
		current.writeFrames(t, s, commonCount, commonCount+80)
		settleStore(t, s)
		current.requireReads(t, s, s.Extent())
		// The entries were not synced, so the power loss can bring back the old ones.
		_, s = openStore(t, fs.CrashClone(rand.New(rand.NewPCG(seed, 0))), s.Extent())
		current.requireReads(t, s, s.Extent())
	}
}

func TestFirstOffsetTellsATrimmedSegmentFromALostOne(t *testing.T) {
	fs, m, s := createHistory(t)
	_, isKnown := s.directory.ReadFirstOffset(testName)
	require.False(t, isKnown)
	start := s.PlanTrim(m.positions[60].Offset)
	require.NoError(t, s.RemoveBefore(start))
	syncStore(t, s)
	first, err := s.getViewAt(start, m.getEnd())
	require.NoError(t, err)
	require.NoError(t, errors.Join(fs.Remove(first.data.path), fs.SyncDirectory(testPath)))

	fs = fs.CrashClone(nil)
	const archivePath = "/archive"
	directory, _ := openStores(t, Options{FS: fs}, 0)
	require.NoError(t, errors.Join(vfs.CreateDirectory(fs, archivePath), directory.MoveLog(testName.Log, archivePath)))
	require.Empty(t, listFiles(t, fs))
	archive, err := OpenDirectory(Options{FS: fs, Path: archivePath})
	require.NoError(t, err)
	defer archive.Close()
	firstOffset, isKnown := archive.ReadFirstOffset(testName)
	require.True(t, isKnown)
	require.Equal(t, start.Offset, firstOffset)
	require.Equal(t, first.end, archive.ListStores(testName.Log)[0])
}

func TestFirstOffsetOfAnEmptiedStoreIsRecordedWithItsNextFile(t *testing.T) {
	fs, m, s := createHistory(t)
	require.NoError(t, s.RemoveBefore(s.PlanTrim(m.getEnd().Offset)))
	require.Empty(t, listFiles(t, fs))
	s = restartStore(t, s)
	m.extend(2, 1)
	m.writeFrames(t, s, historyFrameCount, historyFrameCount+1)
	syncStore(t, s)
	firstOffset, _ := s.directory.ReadFirstOffset(testName)
	require.Equal(t, m.positions[historyFrameCount].Offset, firstOffset)
}

func TestStoreWithUnmaskedFilesHasNoManifest(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newVersion1Model(1, 300)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 300)
	require.NoError(t, s.RemoveBefore(s.PlanTrim(m.positions[50].Offset)))
	for range 3 {
		syncStore(t, s)
	}
	require.NotContains(t, strings.Join(listFiles(t, fs), " "), manifestSuffix)
}

func TestKeyFilterSavesTheReadOfABucket(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newUpgradedModel(1, 1, 0, 1)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 1)
	syncStore(t, s)
	sealed := s.segments[0]
	data, err := vfs.ReadFile(fs, sealed.sealed.path)
	require.NoError(t, err)
	_, filterEnd := sealed.findSection(data, filterSection)
	require.NoError(t, sealed.sealed.writeAt(make([]byte, uint64(len(data))-filterEnd), filterEnd))
	var errorCount int
	for number := range 1000 {
		if _, err := sealed.findKeys(sealed.end, hashKey(getTestKey(testKeyCount+number))); err != nil {
			errorCount++
		}
	}
	require.Less(t, errorCount, 15)
}

func TestLookupInPartsEqualsTheWholeLookup(t *testing.T) {
	_, _, s := createHistory(t)
	end := s.Extent().End
	for keyIndex := range 40 {
		query := Query{Until: end.Offset, MaxRecords: math.MaxInt32, MaxBytes: math.MaxInt32}
		expected, err := s.LookupKey(getTestKey(keyIndex), query, end)
		require.NoError(t, err)
		var actual []record.Stored
		partCount := 0
		for ; query.Until > 0; partCount++ {
			found, searchedOffset, err := s.LookupKeyInPart(getTestKey(keyIndex), query, end, 7)
			require.NoError(t, err)
			require.Less(t, searchedOffset, query.Until)
			actual, query.Until = append(actual, found...), searchedOffset
		}
		require.Equal(t, expected, actual)
		require.Greater(t, partCount, 2)
	}
}
