package fencing

// These tests continue from plain offsets, which name neither a log nor a recovery generation.

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func (f fixture) readPage(node *virtual.Node, from uint64) *weirv1.ReadResponse {
	f.t.Helper()
	page, err := node.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: testLog, From: &from})
	require.NoError(f.t, err)
	return page
}

// requireRefusal passes offset to node in a read, a tail and a cursor update. It returns the read's error.
func (f fixture) requireRefusal(node *virtual.Node, offset uint64, expected weirv1.ErrorCode) *weirv1.Error {
	f.t.Helper()
	ctx := f.newContext(callTimeout)
	_, readErr := node.Logs.Read(ctx, &weirv1.ReadRequest{Log: testLog, From: &offset})
	requireErrorCode(f.t, expected, readErr)
	stream, err := node.Logs.Tail(ctx, &weirv1.TailRequest{Log: testLog, From: &offset})
	require.NoError(f.t, err)
	_, tailErr := stream.Recv()
	_, cursorErr := node.Logs.SetCursor(ctx, &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: offset})
	for _, err := range []error{tailErr, cursorErr} {
		requireErrorCode(f.t, expected, err)
		require.Equal(f.t, weirv1.ExtractError(readErr).RecoveryGeneration, weirv1.ExtractError(err).RecoveryGeneration)
	}
	return weirv1.ExtractError(readErr)
}

// requireSuccessor creates testLog again through node, and returns its first offset, which must be above formerEnd.
func (f fixture) requireSuccessor(node *virtual.Node, formerEnd uint64) uint64 {
	f.t.Helper()
	f.createLog(node, testLog, 1)
	_ = f.requireRefusal(node, formerEnd, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND)
	stream, err := node.Logs.Tail(f.newContext(callTimeout), &weirv1.TailRequest{Log: testLog, From: new(uint64(0))})
	require.NoError(f.t, err)
	_, err = stream.Recv()
	require.NoError(f.t, err)
	f.appendValues(node, testLog, "new 1", "new 2")

	page := f.readPage(node, 0)
	require.Equal(f.t, []string{"new 1", "new 2"}, listValues(page.Records))
	require.Greater(f.t, page.FirstOffset, formerEnd)
	require.Equal(f.t, page.FirstOffset, f.requireRefusal(node, formerEnd, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND).FirstOffset)
	var tailed *weirv1.TailResponse
	for len(tailed.GetRecords()) == 0 {
		tailed, err = stream.Recv()
		require.NoError(f.t, err)
	}
	require.Equal(f.t, page.FirstOffset, tailed.Records[0].Offset)
	return page.FirstOffset
}

func (f fixture) removeLog(node *virtual.Node, isForced bool) {
	f.t.Helper()
	_, err := node.Admin.DeleteLog(f.newContext(time.Minute), &weirv1.DeleteLogRequest{Name: testLog, Force: isForced})
	require.NoError(f.t, err)
}

func TestRecreatedNameContinuesAfterTheDeletedLog(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.removeLog(f.Nodes[0], false)
		require.EqualValues(t, 2, f.requireSuccessor(f.Nodes[0], 1))
		time.Sleep(checkpointTime)
		for _, node := range f.Nodes {
			node.Kill()
			node.Start()
		}
		f.WaitUntilHealthy()
		for _, node := range f.Nodes {
			require.Equal(t, []string{"new 1", "new 2"}, listValues(f.readPage(node, 0).Records))
			_ = f.requireRefusal(node, 1, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND)
		}
		_, err := f.NewClient("consumer").LookupKeyBefore(t.Context(), testLog, []byte("key"), 1, 0)
		require.ErrorIs(t, err, client.ErrNotFound)
		response, err := f.NewHTTPClient("consumer").Get(
			fmt.Sprintf("http://%s/v1/logs/%s/records?from=1", f.Nodes[0].Settings.HTTPAddress, testLog))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotFound, response.StatusCode)

		f.removeLog(f.Nodes[0], true)
		require.EqualValues(t, 5, f.requireSuccessor(f.Nodes[0], 4), "a forced deletion finds the end if it can")
	})
}

func TestDeletionUnderLoadLeavesNoOffsetToItsSuccessor(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runFixture(t, virtual.Options{Seed: seed + 1}, func(t *testing.T, f fixture) {
				publisher := f.NewClient("publisher")
				endOffsets := make([]uint64, 8)
				var appends sync.WaitGroup
				for index := range endOffsets {
					appends.Go(func() {
						for {
							result, err := publisher.Append(t.Context(), testLog, make([]client.Record, 100)...)
							if err != nil {
								return
							}
							endOffsets[index] = result.Offset + 100
						}
					})
				}
				time.Sleep(50 * time.Millisecond)
				f.removeLog(f.Nodes[seed%3], false)
				appends.Wait()
				require.Less(t, f.requireSuccessor(f.Nodes[0], slices.Max(endOffsets)), uint64(1e9))
			})
		})
	}
}

func (f fixture) appendManyRecords(node *virtual.Node) (endOffset uint64) {
	records := slices.Repeat([]*weirv1.Record{{Value: []byte("x")}}, 5000)
	response, err := node.Logs.Append(f.newContext(callTimeout), &weirv1.AppendRequest{Log: testLog, Records: records})
	require.NoError(f.t, err)
	return response.Offset + uint64(len(records))
}

func TestDeletionCountsAnAppendWhoseCommitOnlyItsLeaderKnew(t *testing.T) {
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		leader := f.FindLeader(testLog)
		replicas := f.FindReplicas(testLog)
		followers := slices.DeleteFunc(slices.Clone(replicas), func(node *virtual.Node) bool { return node == leader })
		// The followers cannot elect a leader, which would commit the append again.
		f.Network.SetLink(followers[0].Name, followers[1].Name, network.Conditions{IsDropping: true})
		f.Network.SetLink(followers[1].Name, followers[0].Name, network.Conditions{IsDropping: true})
		endOffset := f.appendManyRecords(leader)
		f.Isolate(leader)
		time.Sleep(5 * time.Second)
		other := f.ListOthers(replicas...)[0]
		f.removeLog(other, false)
		f.healPartition()
		require.Less(t, f.requireSuccessor(other, endOffset), uint64(1e9))
	})
}

func TestForcedDeletionSkipsTheOffsetsOfAnAbsentMajority(t *testing.T) {
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		replicas[0].Kill()
		f.appendValues(replicas[1], testLog, "lost")
		endOffset := f.appendManyRecords(replicas[1])
		replicas[1].Kill()
		replicas[2].Kill()
		replicas[0].Start()
		time.Sleep(5 * time.Second)
		f.removeLog(replicas[0], true)
		f.requireSuccessor(replicas[0], endOffset)
	})
}

func TestRecoveredCatalogSkipsTheOffsetsOfALogThatItNeverKnew(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.removeLog(f.Nodes[0], false)
		f.Nodes[0].Stop()
		f.createLog(f.Nodes[1], testLog, 1)
		f.appendValues(f.Nodes[1], testLog, "lost 1", "lost 2")
		formerEnd := f.readPage(f.Nodes[1], 0).EndOffset
		f.Nodes[1].Kill()
		f.Nodes[2].Kill()
		f.Nodes[0].Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.tryRecovery(f.Nodes[0], catalogLog))
		f.requireSuccessor(f.Nodes[0], formerEnd)
	})
}

func TestRecoveredLogSkipsTheOffsetsOfItsLostRecords(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		survivor := f.Nodes[0]
		f.Isolate(survivor)
		f.appendValues(f.Nodes[1], testLog, "lost 1", "lost 2")
		f.isolateAndRecover(survivor, catalogLog, testLog)
		require.EqualValues(t, 1, f.requireRefusal(survivor, 3, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE).RecoveryOffset)
		f.appendValues(survivor, testLog, "new 1", "new 2", "new 3")
		_, err := survivor.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: "audit", Offset: 1})
		require.NoError(t, err)
		checkLog := func() {
			for _, offset := range []uint64{2, 3} {
				refusal := f.requireRefusal(survivor, offset, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE)
				require.EqualValues(t, 1, refusal.RecoveryOffset)
			}
			require.Equal(t, []string{"shared", "new 1", "new 2", "new 3"}, listValues(f.readPage(survivor, 0).Records))
			require.Equal(t, []string{"new 1", "new 2", "new 3"}, listValues(f.readPage(survivor, 1).Records))
			cursor, err := survivor.Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: testLog, Name: "audit"})
			require.NoError(t, err)
			require.EqualValues(t, 3, cursor.Cursor.LagRecords)
		}
		checkLog()
		f.healPartition()
		time.Sleep(checkpointTime)
		f.deleteArchives()
		checkLog()

		formerEnd := f.readPage(survivor, 0).EndOffset
		f.removeLog(survivor, false)
		f.requireSuccessor(survivor, formerEnd)
	})
}

// createLogWithGaps returns the only holder of a recreated and recovered testLog with the records "a" and "b".
func (f fixture) createLogWithGaps() (holder *virtual.Node) {
	f.removeLog(f.Nodes[0], false)
	f.createLog(f.Nodes[0], testLog, 1)
	holder = f.FindLeader(testLog)
	for _, value := range []string{"a", "b"} {
		f.appendValues(holder, testLog, value)
		time.Sleep(checkpointTime)
		f.restartWithoutFiles(holder, "/wal/")
		f.recoverLogs(holder, testLog)
	}
	return holder
}

func TestGapsSurviveTheLossOfTheWAL(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createLogWithGaps()
		page := f.readPage(holder, 0)
		require.Equal(t, []string{"a", "b"}, listValues(page.Records))
		require.EqualValues(t, 2, page.FirstOffset)
		require.EqualValues(t, 3, f.requireRefusal(holder, 4, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE).RecoveryOffset)
	})
}

func TestRecordCountsLeaveOutGaps(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createLogWithGaps()
		time.Sleep(time.Minute)
		_, err := holder.Admin.UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(1000))})
		require.ErrorContains(t, err, "about 2 of its 2 records")
		f.removeLog(holder, true)
		require.Contains(t, f.fetchStatus().String(), "has archived 2 records")
		require.EqualValues(t, 2, f.listArchives()[0].FirstOffset)
	})
}

func TestRetentionPassesGaps(t *testing.T) {
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createLogWithGaps()
		endOffset := f.readPage(holder, 0).EndOffset
		_, err := holder.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: "audit"})
		require.NoError(t, err)
		request := &weirv1.UpdateLogRequest{
			Name: testLog, RetentionMs: new(uint64(1000)), IdempotencyWindowMs: new(uint64(1000)), Confirm: true,
		}
		_, err = holder.Admin.UpdateLog(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(5 * time.Minute)
		_, err = holder.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: testLog, From: new(uint64(0))})
		require.Equal(t, endOffset, weirv1.ExtractError(err).GetFirstOffset(), "err=%v", err)
		cursor, err := holder.Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: testLog, Name: "audit"})
		require.NoError(t, err)
		require.EqualValues(t, 2, cursor.Cursor.LagRecords)
		require.EqualValues(t, 3, f.requireRefusal(holder, 4, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE).RecoveryOffset)

		// A consumer at the end has missed nothing, although the next record is now the log's first.
		f.appendValues(holder, testLog, "c")
		require.Equal(t, []string{"c"}, listValues(f.readPage(holder, endOffset).Records))
		require.Greater(t, f.readPage(holder, endOffset).FirstOffset, endOffset)
	})
}

func TestNameThatIsDeletedDuringAnUpgradeIsFreeOnlyAfterIt(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		f.lowerClusterVersion(ids.ClusterVersion3)
		// The third node keeps the cluster version from rising.
		f.Nodes[0].Start()
		f.Nodes[1].Start()
		time.Sleep(healTime)
		f.createLog(f.Nodes[0], testLog, 1)
		f.appendValues(f.Nodes[0], testLog, "former")
		f.removeLog(f.Nodes[0], false)
		_, err := f.Nodes[0].Admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{testLog}})
		require.ErrorContains(t, err, "would repeat the offsets")
		require.Empty(t, f.listArchives())

		f.Nodes[2].Start()
		f.requireSuccessor(f.Nodes[0], 1)
	})
}
