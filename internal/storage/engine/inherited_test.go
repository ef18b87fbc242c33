package engine

import (
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// listSegments returns the paths of the segment files in stream order.
func listSegments(t *testing.T, fs vfs.FS) (paths []string) {
	for _, name := range listFiles(t, fs) {
		if filepath.Ext(name) == ".seg" {
			paths = append(paths, filepath.Join(storePath, name))
		}
	}
	parseStartByte := func(path string) int {
		startByte, err := strconv.ParseInt(strings.Split(path, "-")[2], 16, 32)
		require.NoError(t, err)
		return int(startByte)
	}
	slices.SortFunc(paths, func(a, b string) int { return parseStartByte(a) - parseStartByte(b) })
	return paths
}

func readStoreFiles(t *testing.T, fs vfs.FS) map[string][]byte {
	contents := map[string][]byte{}
	for _, name := range listFiles(t, fs) {
		var err error
		contents[name], err = vfs.ReadFile(fs, filepath.Join(storePath, name))
		require.NoError(t, err)
	}
	return contents
}

// createStoreWithGap returns the files of a replica of h that has lost its WAL and its second segment.
func createStoreWithGap(t *testing.T, h *history) *vfs.MemFS {
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, h, h.getLastIndex())
	n.waitForTrim()
	n.close()
	require.NoError(t, fs.RemoveAll("/wal"))
	require.NoError(t, fs.Remove(listSegments(t, fs)[1]))
	return fs
}

func TestFindStoredExtentChangesNoFileAndCountsTheSegmentsAfterAGap(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := createStoreWithGap(t, h)
	n := startNode(t, fs)
	expected := readStoreFiles(t, fs)
	extent, err := n.FindStoredExtent(testLog)
	require.NoError(t, err)
	require.EqualValues(t, len(h.records), extent.End.Offset)
	require.Equal(t, expected, readStoreFiles(t, fs))
}

func TestExtractRecordsKeepsTheSegmentsAfterAGap(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := createStoreWithGap(t, h)
	expected := listSegments(t, fs)
	destination, err := store.OpenDirectory(store.Options{FS: fs, Path: "/archive"})
	require.NoError(t, err)
	defer destination.Close()
	extents, _, _, err := startNode(t, fs).ExtractRecords(testLog, destination)
	require.NoError(t, err)
	require.Equal(t, expected, listSegments(t, fs))
	require.EqualValues(t, len(h.records), extents[0].End.Offset)
}

func TestNewReplicaKeepsTheSegmentsAfterAGapDuringAnImport(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := createStoreWithGap(t, h)
	expected := listSegments(t, fs)
	n := startReplica(t, fs, h, 0)
	require.Equal(t, expected, listSegments(t, fs))

	source := startReplica(t, vfs.NewMemFS(), h, 300)
	from, err := n.ImportPosition(testLog)
	require.NoError(t, err)
	chunk, err := source.Export(testLog, from, nil)
	require.NoError(t, err)
	_, err = n.Import(t.Context(), testLog, chunk)
	require.NoError(t, err)
	require.NoError(t, n.TrimImport(t.Context(), testLog, from.Offset))
	require.Subset(t, listSegments(t, fs), expected)
	n.requireLastFrame(h)

	n.pull(source, math.MaxInt)
	require.NoError(t, n.install(source))
	n.close()
	startReplica(t, fs.CrashClone(nil), h, 300).requireHistory(testLog, h)
}

func TestNewReplicaCatchesUpOnAStoreWithoutItsFirstSegment(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, h, 300)
	n.waitForTrim()
	n.close()
	require.NoError(t, fs.RemoveAll("/wal"))
	require.NoError(t, fs.Remove(listSegments(t, fs)[0]))
	expected := listSegments(t, fs)
	n = startReplica(t, fs, h, 0)

	source := startReplica(t, vfs.NewMemFS(), h, 200)
	err := n.install(source)
	require.ErrorIs(t, err, ErrIncompleteSnapshot)
	require.NotErrorAs(t, err, new(*UnusableImportError))
	require.Equal(t, expected, listSegments(t, fs), "the source lacks the last records")

	source.applyUpTo(testLog, h, 300)
	require.ErrorAs(t, n.install(source), new(*UnusableImportError))
	require.Equal(t, expected, listSegments(t, fs), "the records of the source may be damaged")
	require.NoError(t, n.DiscardImport(testLog))
	n.pull(source, math.MaxInt)
	require.NoError(t, n.install(source))
	n.requireHistory(testLog, h)
}

func TestRestartKeepsAnImportThatThePrimaryStoreOverlaps(t *testing.T) {
	h := newHistory(t, 1, 300)
	h.addTrim(t)
	source := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	source.waitForTrim()
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, h, 10)
	n.pull(source, math.MaxInt)
	n.applyUpTo(testLog, h, 290)
	n.waitForTrim()
	n.close()
	extent, err := startReplica(t, fs, h, 290).FindStoredExtent(testLog)
	require.NoError(t, err)
	require.Equal(t, source.getEnd(), extent.End)
}

// A former store of the node begins later than the present one, whose start a refill has moved back.
func TestNewReplicaInheritsTheStoreThatEndsLast(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, h, 300)
	n.waitForTrim()
	n.close()
	require.NoError(t, fs.RemoveAll("/wal"))
	require.NoError(t, fs.Remove(listSegments(t, fs)[0]))

	source := startReplica(t, vfs.NewMemFS(), h, 300)
	former, err := source.FindRetainedSegment(testLog, 0, source.getEnd().Byte/2)
	require.NoError(t, err)
	stores, err := store.OpenDirectory(store.Options{FS: fs, Path: storePath})
	require.NoError(t, err)
	require.NoError(t, stores.CopyExtent(store.Name{Log: testLog, Generation: 7}, former, func(from store.Position) (store.Chunk, error) {
		return source.Export(testLog, from, nil)
	}))
	stores.Close()

	extent, err := startReplica(t, fs, h, 0).FindStoredExtent(testLog)
	require.NoError(t, err)
	require.Equal(t, source.getEnd(), extent.End)
}
