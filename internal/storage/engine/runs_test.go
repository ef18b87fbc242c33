package engine

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// findIndexInGap returns the first entry in the second segment, which createStoreWithGap removes.
func findIndexInGap(t *testing.T, h *history) uint64 {
	extent, err := startReplica(t, createStoreWithGap(t, h), h, 0).FindStoredExtent(testLog)
	require.NoError(t, err)
	n := startReplica(t, vfs.NewMemFS(), h, 0)
	for index := uint64(1); ; index++ {
		n.applyUpTo(testLog, h, index)
		if n.getEnd().Byte > extent.End.Byte {
			return index
		}
	}
}

// requireLastFrame checks that n can supply the last frame of h to a repair.
func (n *testNode) requireLastFrame(h *history) {
	n.t.Helper()
	source := startReplica(n.t, vfs.NewMemFS(), h, h.getLastIndex()-1)
	from := source.getEnd()
	source.applyUpTo(testLog, h, h.getLastIndex())
	expected, err := source.Export(testLog, from, make([]byte, 0, 1<<20))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, expected.Frames)
	actual, err := n.ExportUnapplied(testLog, from, make([]byte, 0, 1<<20))
	require.NoError(n.t, err)
	require.Equal(n.t, expected.Frames, actual.Frames)

	from.Hash++
	_, err = n.ExportUnapplied(testLog, from, make([]byte, 0, 1<<20))
	require.Error(n.t, err, "the frame must not follow another history")
}

// createInterruptedCatchUp returns the files, after a power loss, of a replica whose entries have continued its store into
// a gap.
func createInterruptedCatchUp(t *testing.T, h *history) *vfs.MemFS {
	fs := createStoreWithGap(t, h)
	n := startReplica(t, fs, h, findIndexInGap(t, h))
	n.waitForTrim()
	n.close()
	return fs.CrashClone(nil)
}

func TestSegmentsAfterAGapServeRepairsUntilTheStreamReachesThem(t *testing.T) {
	h := newHistory(t, 1, 300)
	for name, catchUp := range map[string]func(*testNode){
		"entries": func(n *testNode) {
			n.applyUpTo(testLog, h, h.getLastIndex())
			n.waitForTrim()
		},
		"snapshot": func(n *testNode) {
			source := startReplica(n.t, vfs.NewMemFS(), h, h.getLastIndex())
			n.pull(source, math.MaxInt)
			require.NoError(n.t, n.install(source))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := createInterruptedCatchUp(t, h)
			n := startReplica(t, fs, h, h.getLastIndex()-2)
			n.waitForTrim()
			n.requireLastFrame(h)
			catchUp(n)
			n.requireHistory(testLog, h)
		})
	}
}

func TestCheckpointBeforeAGapDoesNotEndTheProtectionOfLaterSegments(t *testing.T) {
	h := newHistory(t, 1, 300)
	for name, advance := range map[string]func(*testNode){
		"entries": func(n *testNode) {
			n.applyUpTo(testLog, h, 1)
			n.waitForTrim()
		},
		"snapshot": func(n *testNode) { require.NoError(n.t, n.install(startReplica(n.t, vfs.NewMemFS(), h, 1))) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := createStoreWithGap(t, h)
			n := startReplica(t, fs, h, 0)
			advance(n)
			n.close()
			n = startReplica(t, fs.CrashClone(nil), h, 0)
			n.pull(startReplica(t, vfs.NewMemFS(), h, findIndexInGap(t, h)), math.MaxInt)
			n.requireLastFrame(h)
		})
	}
}

func TestEntriesOnAFullDiskKeepTheSegmentsAfterAGap(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := vfs.NewFaultFS(createStoreWithGap(t, h))
	n := startReplica(t, fs, h, 0)
	expected := listSegments(t, fs)
	fs.SetFaults(vfs.Faults{DiskFull: true})
	index := findIndexInGap(t, h)
	n.Submit(testLog, h.getTask(0, index))
	n.waitForIndex(n.applied, testLog, index)
	require.Subset(t, listSegments(t, fs), expected)

	fs.SetFaults(vfs.Faults{})
	n.waitForTrim()
	n.requireLastFrame(h)
}

func TestArchivesHaveTheRecordsAfterAGap(t *testing.T) {
	h := newHistory(t, 1, 300)
	origin := archive.Origin{Log: testLog, Replica: testReplica}
	for name, createArchive := range map[string]func(*testNode, *archive.Directory) string{
		"removed replica": func(n *testNode, archives *archive.Directory) string {
			require.NoError(n.t, archives.Create(origin, n.Engine))
			return archive.FormatID(testLog, testReplica)
		},
		"survivor": func(n *testNode, archives *archive.Directory) string {
			runs, err := n.FindRunsAfterDamage(testLog, n.getEnd().Offset)
			require.NoError(n.t, err)
			id, err := archives.CopyRuns(origin, runs)
			require.NoError(n.t, err)
			require.NoError(n.t, n.DiscardRunsAfterDamage(testLog))
			runs, err = n.FindRunsAfterDamage(testLog, 0)
			require.NoError(n.t, err)
			require.Empty(n.t, runs)
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := createInterruptedCatchUp(t, h)
			archives, err := archive.OpenDirectory(fs, "/archives")
			require.NoError(t, err)
			id := createArchive(startReplica(t, fs, h, 0), archives)
			lastOffset := uint64(len(h.records) - 1)
			records, err := archives.ReadUnverifiedRecords(id, lastOffset)
			require.NoError(t, err)
			require.Equal(t, h.records[lastOffset:], records)
		})
	}
}

func TestSegmentsAfterAGapAreRemovedWithTheirLog(t *testing.T) {
	h := newHistory(t, 1, 300)
	fs := createInterruptedCatchUp(t, h)
	orphaned := fs.CrashClone(nil)
	startReplica(t, fs, h, 0).delete(testLog)
	require.Empty(t, listFiles(t, fs))
	require.NoError(t, startNode(t, orphaned).RemoveOrphans())
	require.Empty(t, listFiles(t, orphaned))
}
