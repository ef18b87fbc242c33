package fencing

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

const receiverOutageTime = 10 * time.Minute

// startSnapshotWithoutSpace returns a follower that cannot write segments, and all of whose records have expired on the
// other replicas. Unless keepsLimit is set, the size limit is removed before it starts. Writes also fail for the paths that
// contain any of failingPathParts.
func (f fixture) startSnapshotWithoutSpace(t *testing.T, keepsLimit bool, failingPathParts ...string) *virtual.Node {
	follower := f.ListOthers(f.FindLeader(testLog))[1]
	follower.Stop()
	require.True(t, f.hasFirstSegment(follower))
	f.lowerSizeLimit(testLog)
	f.appendRepeatedly(testLog, 100, largeValueBytes/2)
	time.Sleep(receiverOutageTime)
	if !keepsLimit {
		request := &weirv1.UpdateLogRequest{Name: testLog, RetentionBytes: new(uint64(0))}
		_, err := f.Admin().UpdateLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
	}
	follower.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
		isSegment := filepath.Ext(path) == ".seg" && !strings.Contains(path, "/wal/")
		isListed := slices.ContainsFunc(failingPathParts, func(part string) bool { return strings.Contains(path, part) })
		if operation == vfs.OpWrite && (isSegment || isListed) {
			return vfs.ErrNoSpace
		}
		return nil
	})
	follower.Start()
	time.Sleep(checkpointTime)
	return follower
}

func (f fixture) hasFirstSegment(node *virtual.Node) bool {
	path, _ := f.findSegmentValue(node, "shared")
	return strings.Contains(path, "-0-0-0-0-") // A later segment may reuse the file with its content.
}

func TestSnapshotFreesExpiredRecordsBeforeItNeedsSpace(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.appendLargeValue(t)
		follower := f.startSnapshotWithoutSpace(t, true)
		require.False(t, f.hasFirstSegment(follower))
		follower.LosePower()
		follower.Disk.Files().SetHook(nil)
		follower.Start()
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
		require.Empty(t, f.listArchives())
	})
}

func TestSnapshotKeepsTheAppliedRecordsOfALogWithoutARetention(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.appendLargeValue(t)
		require.True(t, f.hasFirstSegment(f.startSnapshotWithoutSpace(t, false)))
	})
}

// recoverFromSnapshotReceiver recovers testLog from a follower that has freed its first segment, and appends "later".
func (f fixture) recoverFromSnapshotReceiver(t *testing.T, failingPathParts ...string) {
	follower := f.startSnapshotWithoutSpace(t, true, failingPathParts...)
	require.False(t, f.hasFirstSegment(follower))
	f.Isolate(follower)
	follower.LosePower()
	follower.Disk.Files().SetHook(nil)
	follower.Start()
	f.isolateAndRecover(follower, "_catalog", testLog)
	f.appendValues(follower, testLog, "later")
	f.healPartition()
	f.waitForReplicas(follower, f.Nodes...)
	f.VerifyReplicas()
}

func TestRecoveryFromAReplicaThatFreedExpiredRecordsGetsNewReplicas(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.appendLargeValue(t)
		f.recoverFromSnapshotReceiver(t)
		for _, node := range f.Nodes {
			page, err := node.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
			require.NoError(t, err)
			require.Equal(t, []string{"later"}, listValues(page.Records))
			require.Equal(t, []string{"later"}, listValues(f.readPage(node, 2).Records), "only offsets below 2 have expired")
			_, err = node.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog, From: new(uint64(1))})
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, err)
		}
	})
}

func TestRecoveryFromAReplicaThatFreedSomeSegmentsKeepsTheOthers(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		const secondSegmentOffset = 70 // 69 values of 980,000 bytes fill a segment.
		f.appendRepeatedly(testLog, secondSegmentOffset-1, 980_000)
		time.Sleep(checkpointTime)                              // The key of "shared" moves to a file.
		f.appendValues(f.FindLeader(testLog), testLog, "keyed") // Without the file .keys, its recent key keeps the second segment.
		time.Sleep(checkpointTime)
		f.recoverFromSnapshotReceiver(t, ".keys")
		for _, node := range f.Nodes {
			page, err := node.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
			require.NoError(t, err)
			require.EqualValues(t, secondSegmentOffset, page.FirstOffset)
			require.Equal(t, []string{"keyed", "later"}, listValues(page.Records))
		}
	})
}

// The key of "shared" is live in the follower's checkpoint, so only its key file has it after the power loss.
func TestSnapshotFreesExpiredRecordsWithLiveKeys(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		time.Sleep(checkpointTime)
		follower := f.startSnapshotWithoutSpace(t, true)
		require.False(t, f.hasFirstSegment(follower))
		follower.LosePower()
		follower.Disk.Files().SetHook(nil)
		follower.Start()
		f.WaitUntil("the replicas are equal", f.CompareReplicas)
		require.Empty(t, f.listArchives())
	})
}

// No snapshot could supply the key of "shared", so new replicas would otherwise wait for its window.
func TestRecoveryFromAReplicaThatFreedRecordsWithLiveKeysExpiresThem(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		time.Sleep(checkpointTime)
		startTime := time.Now()
		f.recoverFromSnapshotReceiver(t)
		require.Less(t, time.Since(startTime), receiverOutageTime+replica.DefaultKeyWindow)
		for _, node := range f.Nodes {
			page, err := node.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog})
			require.NoError(t, err)
			require.Equal(t, []string{"later"}, listValues(page.Records))
			require.Equal(t, page.Records[0].Offset, page.FirstOffset)
			require.Equal(t, []string{"later"}, listValues(f.readPage(node, 1).Records), "only offset 0 has expired")
			_, err = node.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog, From: new(uint64(0))})
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, err)
		}
	})
}
