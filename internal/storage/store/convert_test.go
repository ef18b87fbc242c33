package store

import (
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func convertAll(t *testing.T, s *Store) {
	t.Helper()
	for _, extent := range s.ListUnconverted(s.Extent().End) {
		require.NoError(t, s.ConvertSegment(t.Context(), iosched.Maintenance, extent.Start))
	}
	require.Empty(t, s.ListUnconverted(s.Extent().End))
}

func requireOnlyMaskedFiles(t *testing.T, fs vfs.FS) {
	t.Helper()
	for _, fileName := range listFiles(t, fs) {
		_, name, _, isSegmentFile := parseFileName(fileName)
		require.False(t, isSegmentFile && name.salt == noSalt, fileName)
	}
}

func TestConversionSurvivesAPowerLossBeforeEveryOperation(t *testing.T) {
	const version1Count, frameCount = 80, 100
	// The last file of version 1 is active or closed.
	for _, storedCount := range []int{version1Count, frameCount - 5} {
		fs := vfs.NewMemFS()
		m := newUpgradedModel(1, frameCount, version1Count, testSegmentBytes)
		_, s := openStore(t, fs, Extent{})
		m.writeFrames(t, s, 0, storedCount)
		syncStore(t, s)
		checkpoint := s.Extent()
		lastBlock, err := s.ReadLastBlock(checkpoint.End)
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(1, 1))
		var crashes []*vfs.MemFS
		var hookMutex sync.Mutex
		fs.SetHook(func(operation vfs.Operation, _ string) error {
			hookMutex.Lock()
			defer hookMutex.Unlock()
			if operation != vfs.OpRead {
				crashes = append(crashes, fs.CrashClone(nil), fs.CrashClone(random), fs.CrashClone(random))
			}
			return nil
		})
		convertAll(t, s)
		syncStore(t, s)
		m.requireReads(t, s, checkpoint)
		requireOnlyMaskedFiles(t, fs)
		require.Greater(t, len(crashes), 60)

		for _, crashed := range crashes {
			options := s.directory.options
			options.FS = crashed
			directory, _ := openStores(t, options, 0)
			extent, err := directory.FindExtent(testName)
			require.NoError(t, err)
			require.Equal(t, checkpoint, extent)
			recovered, err := directory.OpenCheckpoint(testName, checkpoint, checkpoint.Start.Offset, lastBlock, 0)
			require.NoError(t, err)
			m.requireReads(t, recovered, checkpoint)
			convertAll(t, recovered)
			m.writeFrames(t, recovered, storedCount, frameCount)
			syncStore(t, recovered)
			requireOnlyMaskedFiles(t, crashed)
			_, recovered = openStore(t, crashed.CrashClone(nil), recovered.Extent())
			requireIntactFrames(t, recovered, Extent{End: m.getEnd()})
		}
	}
}

// A file system may make a removal durable before an earlier rename.
func TestConversionRemovesTheOriginalOnceTheNewNameIsDurable(t *testing.T) {
	_, s := createKeyedStore(t, unmaskedFormat, "a")
	fs, originalPath := s.directory.options.FS.(*vfs.MemFS), s.segments[0].data.path
	var durableNames []string
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRemove && path == originalPath {
			durableNames = listFiles(t, fs.CrashClone(nil))
		}
		return nil
	})
	convertAll(t, s)
	require.Contains(t, durableNames, filepath.Base(s.segments[0].data.path))
}

func TestFailedConversionChangesNothing(t *testing.T) {
	m := newVersion1Model(1, 40)
	for failingNumber, isDone := 0, false; !isDone; failingNumber++ {
		fs := vfs.NewMemFS()
		_, s := openStore(t, fs, Extent{})
		m.writeFrames(t, s, 0, 40)
		syncStore(t, s)
		number := -1
		fs.SetHook(func(operation vfs.Operation, path string) error {
			// A failed sync of the directory stops the node.
			if operation != vfs.OpRead && operation != vfs.OpRemove && path != testPath {
				number++
				if number == failingNumber {
					return vfs.ErrNoSpace
				}
			}
			return nil
		})
		isDone = s.ConvertSegment(t.Context(), iosched.Maintenance, Position{}) == nil
		fs.SetHook(nil)
		require.Equal(t, isDone, s.ListUnconverted(m.getEnd())[0].Start.Byte > 0)
		m.requireReads(t, s, s.Extent())
		convertAll(t, s)
		requireOnlyMaskedFiles(t, fs)
	}
}

func TestDamagedFileIsConvertedOnlyAfterItsRepair(t *testing.T) {
	_, other := createKeyedStore(t, unmaskedFormat, "b")
	for low := range keyedFrameCount {
		m, s := createKeyedStore(t, unmaskedFormat, "a")
		writeFile(t, s, readFile(t, other)[m.positions[low].Byte:], m.positions[low].Byte)
		s.firstFrameHash.Store(0)
		require.ErrorIs(t, s.ConvertSegment(t.Context(), iosched.Maintenance, Position{}), ErrCorrupt)
		_, err := s.Repair(m.getChunk(0, keyedFrameCount), m.getEnd())
		require.NoError(t, err)
		_, err = s.Repair(m.getChunk(low, keyedFrameCount), m.getEnd())
		require.NoError(t, err)
		convertAll(t, s)
		requireQueriesAroundDamage(t, m, s, 0)
	}
}

func TestReaderOfAReplacedFileContinues(t *testing.T) {
	m, s := createKeyedStore(t, unmaskedFormat, "a")
	v, err := s.getViewAt(Position{}, m.getEnd())
	require.NoError(t, err)
	convertAll(t, s)
	frames, _, _, err := v.readFramesInBulk(Position{}, v.limit, make([]byte, bulkReadBytes), nil)
	require.NoError(t, err)
	require.Equal(t, m.stream, frames)
}

func TestConversionWithConcurrentReadsTrimsAndImports(t *testing.T) {
	const version1Count, frameCount = 500, 700
	m := newUpgradedModel(1, frameCount, version1Count, testSegmentBytes)
	directory, _ := openStores(t, Options{FS: vfs.NewMemFS(), SegmentBytes: testSegmentBytes, BlockBytes: 400, MaxOpenFiles: 3}, 0)
	s, err := directory.Open(testName, Extent{})
	require.NoError(t, err)
	defer s.Close()
	m.writeFrames(t, s, 0, version1Count)
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	for range 3 {
		group.Go(func() {
			for !isDone.Load() {
				extent := s.Extent()
				m.checkReads(t, s, extent, func(err error) {
					assert.NotEqual(t, extent.Start, s.Extent().Start, "failure without a trim: %v", err)
				})
			}
		})
	}
	var writers sync.WaitGroup
	writers.Go(func() {
		for index := version1Count; index < frameCount; index++ {
			assert.NoError(t, s.Import(m.getChunk(index, index+1), m.positions[index+1]))
			assert.NoError(t, syncFrames(s))
			assert.NoError(t, s.RemoveBefore(s.PlanTrim(m.positions[index-version1Count].Offset)))
		}
	})
	for _, extent := range s.ListUnconverted(m.getEnd()) {
		if err := s.ConvertSegment(t.Context(), iosched.Maintenance, extent.Start); err != nil {
			require.ErrorIs(t, err, ErrTrimmed)
		}
	}
	writers.Wait()
	requireOnlyMaskedFiles(t, directory.options.FS)
	m.requireReads(t, s, s.Extent())
}
