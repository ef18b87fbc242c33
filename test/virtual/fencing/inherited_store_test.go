package fencing

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/vfs"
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
	t.Parallel()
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

func TestRecoveryRefusesASoleStoreWithoutItsFirstSegment(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, f fixture, isUnconverted bool) {
		holder := f.createUnreplicatedLog()
		for index := range segmentRecordCount {
			f.appendValues(holder, unreplicatedLog, fmt.Sprint(index, strings.Repeat("x", 1_000_000)))
		}
		time.Sleep(checkpointTime)
		holder.Stop()
		for _, path := range holder.Disk.ListFiles(virtual.DataDirectory) {
			if info, _ := holder.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > 32<<20 {
				require.NoError(t, holder.Disk.RemoveFile(path))
			}
		}
		holder.Start()
		f.restartWithoutFiles(holder, "/wal/")
		require.ErrorContains(t, f.tryRecovery(holder, unreplicatedLog), "lacks offsets 0 to")
		request := &weirv1.RecoverLogRequest{Log: unreplicatedLog, FromNode: holder.Name, Confirm: true}
		response, err := holder.Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		require.Zero(t, response.NextOffset, "the first offset that may be lost")
		f.appendValues(holder, unreplicatedLog, "later")

		service := weirv1.NewLogServiceClient(holder.Connect(virtual.OperatorHost))
		_, err = service.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: unreplicatedLog, From: new(uint64(1))})
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, weirv1.ExtractError(err).GetCode())
		requireLoss := func(t require.TestingT) { require.ErrorContains(t, err, "offset=1 was lost") }
		if isUnconverted {
			knownbug.ExpectFailure(t, "lost-first-records", requireLoss)
			return
		}
		requireLoss(t)

		// A later trim changes the cause only for the records that the recovery has kept.
		firstOffset := weirv1.ExtractError(err).GetFirstOffset()
		update := &weirv1.UpdateLogRequest{Name: unreplicatedLog, RetentionMs: new(uint64(1000)), Confirm: true}
		_, err = holder.Admin.UpdateLog(f.newContext(time.Minute), update)
		require.NoError(t, err)
		time.Sleep(5 * time.Minute) // Live idempotency keys delay the trim.
		for offset, expected := range map[uint64]string{firstOffset - 1: "was lost", firstOffset: "was removed by retention"} {
			_, err = service.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: unreplicatedLog, From: &offset})
			require.ErrorContains(t, err, expected)
		}
	})
}

// previewAfterDamage stores two appends, removes the WAL, flips a bit at each of fileOffsets of the segment, and
// returns the end of the unverified records in the preview of a recovery.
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
	require.Zero(f.t, preview.GetNextOffset())
	return preview.GetUnverifiedNextOffset()
}

func TestRecoveryCountsTheRecordsAfterAnUnindexedDamagedHeader(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		require.EqualValues(t, 2, f.previewAfterDamage(20))
		require.ErrorContains(t, f.tryRecovery(f.Nodes[0], unreplicatedLog), "--from")
	})
}

func TestRecoveryCountsTheRecordsAfterAnUnindexedDestroyedFrame(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		require.EqualValues(t, 2, f.previewAfterDamage(4, 20, 44))
		require.ErrorContains(t, f.tryRecovery(f.Nodes[0], unreplicatedLog), "--from")
	})
}

// destroyBlocks zeroes 4 KiB at each of fileOffsets of the segments of node that exceed them.
func (f fixture) destroyBlocks(node *virtual.Node, fileOffsets ...int64) {
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		if info, _ := node.Disk.Files().Stat(path); filepath.Ext(path) != ".seg" || info.Size <= slices.Max(fileOffsets) {
			continue
		}
		file, err := node.Disk.Files().Open(path, vfs.ReadWrite)
		require.NoError(f.t, err)
		for _, fileOffset := range fileOffsets {
			_, err = file.WriteAt(make([]byte, vfs.BlockBytes), fileOffset)
			require.NoError(f.t, err)
		}
		require.NoError(f.t, errors.Join(file.Sync(), file.Close()))
	}
}

// The blocks at these file offsets hold the frame boundaries after the first and the fourth of createLargeValues.
const firstBoundaryBlock, fourthBoundaryBlock = 24 * vfs.BlockBytes, 97 * vfs.BlockBytes

func createLargeValues() (values []string) {
	for _, letter := range "abcdefg" {
		values = append(values, strings.Repeat(string(letter), 100_000))
	}
	return values
}

func TestRecoveryArchivesTheRecordsAfterDestroyedFrames(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		values := createLargeValues()
		for _, value := range values {
			records := []*weirv1.Record{{Value: []byte(value)}}
			_, err := holder.Logs.Append(t.Context(), &weirv1.AppendRequest{Log: unreplicatedLog, Records: records})
			require.NoError(t, err)
		}
		time.Sleep(checkpointTime)
		f.restartWithoutFiles(holder, "/wal/")
		f.destroyBlocks(holder, firstBoundaryBlock, fourthBoundaryBlock)
		require.ErrorContains(t, f.tryRecovery(holder, unreplicatedLog), "damage at offset 1")

		request := &weirv1.RecoverLogRequest{Log: unreplicatedLog, FromNode: holder.Name, Confirm: true}
		response, err := holder.Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, response.NextOffset)
		f.appendValues(holder, unreplicatedLog, "later")
		time.Sleep(checkpointTime)
		holder.Stop()
		holder.Start()
		time.Sleep(healTime)
		f.requireValues(unreplicatedLog, "only", "later")
		require.Equal(t, [][]string{{values[2], values[5], values[6]}}, f.readArchives(unreplicatedLog, true))
		f.deleteArchives()
	})
}

func TestRecoveryRepairsDestroyedFramesOfAnInheritedStore(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		values := createLargeValues()[:2] // More would be indexed.
		for _, value := range values {
			f.appendWithoutKey(value)
		}
		time.Sleep(checkpointTime)
		replicas[2].Stop()
		f.appendValues(replicas[0], testLog, "last")
		time.Sleep(checkpointTime)
		f.loseWALs(replicas[:2]...)
		for _, node := range replicas[:2] {
			f.destroyBlocks(node, firstBoundaryBlock)
		}
		replicas[2].Start()
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		f.requireValues(testLog, slices.Concat([]string{"shared"}, values, []string{"last"})...)
	})
}

func TestArchiveOfAnInheritedStoreHasTheRecordsAfterDestroyedFrames(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		time.Sleep(checkpointTime)
		replicas[2].Stop()
		values := createLargeValues()
		for _, value := range values {
			f.appendWithoutKey(value)
		}
		time.Sleep(checkpointTime)
		f.loseWALs(replicas[:2]...)
		for _, node := range replicas[:2] {
			f.destroyBlocks(node, firstBoundaryBlock)
		}
		replicas[2].Start()
		time.Sleep(healTime)
		request := &weirv1.RecoverLogRequest{Log: testLog, FromNode: replicas[2].Name, Confirm: true}
		_, err := replicas[2].Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		time.Sleep(healTime)
		archives := f.listArchives()
		require.Len(t, archives, 2)
		for _, archive := range archives {
			request := &weirv1.ReadArchiveRequest{Node: archive.Node, Id: archive.Id, From: 3, IncludeUnverified: true}
			page, err := f.Admin().ReadArchive(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, values[2:], listValues(page.Records))
		}
	})
}

func TestLaterStoreOfARecoveredLogStaysOutOfItsArchive(t *testing.T) {
	t.Parallel()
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

// findSegmentValue returns the segment of node that contains value and its file offset, or an empty path.
func (f fixture) findSegmentValue(node *virtual.Node, value string) (path string, fileOffset int64) {
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		if filepath.Ext(path) != ".seg" {
			continue
		}
		content, err := vfs.ReadFile(node.Disk.Files(), path)
		require.NoError(f.t, err)
		if index := bytes.Index(content, []byte(value)); index >= 0 {
			return path, int64(index)
		}
	}
	return "", 0
}

func TestIncompleteInheritedStoreStaysWhileItHasTheOnlyIntactCopy(t *testing.T) {
	t.Parallel()
	const value = "in the second segment"
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.fillSegment()
		f.appendWithoutKey(value)
		f.appendWithoutKey(strings.Repeat("x", 100_000))
		time.Sleep(checkpointTime)
		inheritor := f.Nodes[2]
		// All replicas have the value at the same file offset.
		_, fileOffset := f.findSegmentValue(inheritor, value)
		flipOtherCopies := func() {
			for _, node := range f.ListOthers(inheritor) {
				path, _ := f.findSegmentValue(node, value[1:])
				require.NoError(t, node.Disk.FlipBit(path, fileOffset))
			}
		}
		flipOtherCopies()
		// The other replicas would repair themselves from the inheritor, whose copy would then not be the only one.
		for _, node := range f.ListOthers(inheritor) {
			damagedPath, _ := f.findSegmentValue(node, value[1:])
			node.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OpWrite && path == damagedPath {
					return vfs.ErrNoSpace
				}
				return nil
			})
		}
		inheritor.Stop()
		firstSegment, _ := f.findSegmentValue(inheritor, "shared")
		require.NoError(t, inheritor.Disk.RemoveFile(firstSegment))
		f.loseWALs(inheritor)
		path, _ := f.findSegmentValue(inheritor, value)
		require.NotEmpty(t, path)

		for _, node := range f.ListOthers(inheritor) {
			node.Disk.Files().SetHook(nil)
		}
		flipOtherCopies()
		f.WaitUntilHealthy()
		f.VerifyReplicas()
	})
}
