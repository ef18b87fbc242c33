package fencing

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// segmentRecordCount records of fillSegment exceed one segment.
const segmentRecordCount = 70

func (f fixture) fillSegment() {
	for range segmentRecordCount {
		f.appendWithoutKey(strings.Repeat("x", 1_000_000))
	}
	time.Sleep(checkpointTime)
}

func TestRecoveryRefusesAnInheritedStoreWithoutItsFirstSegment(t *testing.T) {
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		time.Sleep(checkpointTime)
		replicas[2].Stop()
		f.fillSegment()
		f.loseWALs(replicas[:2]...)
		for _, node := range replicas[:2] {
			for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
				if info, _ := node.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > 32<<20 {
					require.NoError(t, node.Disk.RemoveFile(path))
				}
			}
			node.Stop()
			node.Start()
		}
		replicas[2].Start()
		time.Sleep(healTime)
		require.ErrorContains(t, f.tryRecovery(replicas[2], testLog), "lacks offsets 0 to")
		request := &weirv1.RecoverLogRequest{Log: testLog, FromNode: replicas[0].Name, Confirm: true}
		response, err := replicas[2].Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		require.Zero(t, response.NextOffset)
		time.Sleep(healTime)
		require.Contains(t, f.exportArchives(testLog), []string{"shared"})
	})
}

// previewAfterDamage stores two appends, removes the WAL, flips a bit at each of fileOffsets of the segment, and
// returns the next offset of a recovery.
func (f fixture) previewAfterDamage(fileOffsets ...int64) uint64 {
	holder := f.createUnreplicatedLog()
	f.appendValues(holder, unreplicatedLog, "later")
	time.Sleep(checkpointTime)
	description, err := holder.Admin.DescribeLog(f.t.Context(), &weirv1.DescribeLogRequest{Name: unreplicatedLog})
	require.NoError(f.t, err)
	f.restartWithoutFiles(holder, "/wal/")
	for _, path := range holder.Disk.ListFiles(virtual.DataDirectory) {
		if isSegment, _ := filepath.Match(fmt.Sprintf("%x-*.seg", description.Id), filepath.Base(path)); isSegment {
			for _, fileOffset := range fileOffsets {
				require.NoError(f.t, holder.Disk.FlipBit(path, fileOffset))
			}
		}
	}
	preview, _ := holder.Admin.RecoverLog(f.t.Context(), &weirv1.RecoverLogRequest{Log: unreplicatedLog})
	return preview.GetNextOffset()
}

func TestRecoveryCountsTheRecordsAfterAnUnindexedDamagedHeader(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		require.EqualValues(t, 2, f.previewAfterDamage(20))
		require.ErrorContains(t, f.tryRecovery(f.Nodes[0], unreplicatedLog), "--from")
	})
}

func TestRecoveryCountsTheRecordsAfterAnUnindexedDestroyedFrame(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		nextOffset := f.previewAfterDamage(4, 20, 44)
		knownbug.ExpectFailure(t, "design-review", func(t require.TestingT) { require.EqualValues(t, 2, nextOffset) })
	})
}

func TestLaterStoreOfARecoveredLogStaysOutOfItsArchive(t *testing.T) {
	const repairAfter = 20 * time.Second
	options := virtual.Options{NodeCount: 5, Configure: func(node *config.Node) { node.RepairAfter = repairAfter }}
	runFixture(t, options, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		holder := replicas[0]
		f.Isolate(replicas[:2]...)
		f.appendValues(holder, testLog, "former")
		time.Sleep(5 * time.Second)
		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		f.healPartition()
		time.Sleep(repairAfter)
		f.moveReplicas(replicas)
		f.fillSegment()
		listArchiveFiles := func() []string {
			return slices.DeleteFunc(holder.Disk.ListFiles(virtual.DataDirectory), func(path string) bool {
				return !strings.Contains(path, "/archives/")
			})
		}
		expectedFiles := listArchiveFiles()
		require.Contains(t, fmt.Sprint(expectedFiles), ".seg")
		holder.Stop()
		time.Sleep(4 * repairAfter)
		require.NotContains(t, f.FindReplicas(testLog), holder)
		f.restartWithoutFiles(holder, "/wal/")
		require.ElementsMatch(t, expectedFiles, listArchiveFiles())
		require.Equal(t, [][]string{{"former"}, {"former"}}, f.exportArchives(testLog))
	})
}
