package snapshot

import (
	"bytes"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const largeValueBytes = 64 << 10

func TestReceiverPullsOnlyMissingBytesFromFollower(t *testing.T) {
	leader, follower, receiver := startCluster(t, nodeSetup{})
	writer := newLogWriter(testLog)
	writer.appendRecords(100, 1024, leader, follower, receiver)
	presentBytes := receiver.getStoredBytes(t, testLog)
	writer.appendRecords(100, largeValueBytes, leader, follower)
	writer.appendRecords(1, 2*transfer.ChunkBytes, leader, follower)

	receiver.requestRecovery(testLog, writer.index)
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, writer.index)
	require.Equal(t, Stats{
		ReceivedBytes: leader.getStoredBytes(t, testLog) - presentBytes, InstalledCount: 1,
	}, receiver.Stats())
	require.Zero(t, leader.Stats().SentBytes)
}

func TestLeaderCompletesWhatTrailingFollowerLacks(t *testing.T) {
	leader, follower, receiver := startCluster(t, nodeSetup{})
	writer := newLogWriter(testLog)
	writer.appendRecords(50, 1024, leader, follower)
	writer.appendRecords(50, 1024, leader)

	receiver.requestRecovery(testLog, writer.index)
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, writer.index)
	require.Equal(t, leader.getStoredBytes(t, testLog), receiver.Stats().ReceivedBytes)
	require.Equal(t, follower.getStoredBytes(t, testLog), follower.Stats().SentBytes)
}

func TestRecoveryWaitsForTargetAndFollowsItsChange(t *testing.T) {
	leader, follower, receiver := startCluster(t, nodeSetup{})
	writer := newLogWriter(testLog)
	writer.appendRecords(10, 100, leader, follower)
	receiver.requestRecovery(testLog, 15)
	waitUntil(t, "the sources are reported as behind", func() bool {
		progress, _ := receiver.Progress(testLog)
		return progress.LastError != ""
	})
	receiver.requestRecovery(testLog, 20)
	writer.appendRecords(6, 100, leader, follower)
	writer.appendRecords(4, 100, leader, follower)
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, 20)
}

// The receiver is cancelled, restarted and cut off from its source, and loses the other source, while the
// log keeps growing. No byte may be received twice.
func TestTransferKeepsProgressAcrossFaultsUnderLoad(t *testing.T) {
	setup := nodeSetup{fileSystem: vfs.NewMemFS(), options: []func(*Config){withRateLimit(16 << 20)}}
	leader, follower, receiver := startCluster(t, setup)
	writer := newLogWriter(testLog)
	writer.appendRecords(512, largeValueBytes, leader, follower)
	targetIndex := writer.index
	stopWriter := repeatInBackground(t, 50*time.Millisecond, func() { writer.appendRecords(1, largeValueBytes, leader, follower) })

	receiver.requestRecovery(testLog, targetIndex)
	receiver.waitUntilReceived(t, 3<<20)
	receiver.CancelRecovery(testLog)
	receiver.waitUntilRecovered(t)
	receiver.requestRecovery(testLog, targetIndex)
	receiver.waitUntilReceived(t, 7<<20)
	receiver.closeNode()
	bytesBeforeRestart := receiver.Stats().ReceivedBytes

	receiver = startNode(t, receiverID, setup)
	connectNodes(leader, follower, receiver)
	receiver.requestRecovery(testLog, targetIndex)
	receiver.waitUntilReceived(t, 4<<20)
	receiver.transport.DropFrom(followerID)
	waitUntil(t, "the leader takes over", func() bool { return leader.Stats().SentBytes > 0 })
	receiver.transport.ClearFaults()
	leader.transport.Close()
	receiver.waitUntilRecovered(t)
	stopWriter()

	receiver.requireCopyOf(t, follower, testLog, targetIndex)
	require.Equal(t, receiver.getStoredBytes(t, testLog), bytesBeforeRestart+receiver.Stats().ReceivedBytes)
}

func TestManySmallRecoveriesConvergeUnderLoadAndShareFsyncs(t *testing.T) {
	const logCount = 2000
	memory := vfs.NewMemFS()
	fileSystem := vfs.NewFaultFS(memory)
	leader, follower, receiver := startCluster(t, nodeSetup{fileSystem: fileSystem, logCount: logCount})
	writers := make([]*logWriter, logCount)
	for i := range writers {
		writers[i] = newLogWriter(testLog + ids.LogID(i))
		writers[i].appendRecords(4, 256, leader, follower)
	}
	writeCount := 0
	stopWriter := repeatInBackground(t, time.Millisecond, func() {
		writeCount++
		writers[writeCount%logCount].appendRecords(1, 256, leader, follower)
	})
	var syncCount atomic.Int64
	memory.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpSync {
			syncCount.Add(1)
		}
		return nil
	})
	// One fsync after another would take logCount times this delay, which exceeds testTimeout.
	fileSystem.SetFaults(vfs.Faults{FsyncDelay: 50 * time.Millisecond})
	for _, writer := range writers {
		receiver.requestRecovery(writer.log, 4)
	}
	receiver.waitUntilRecovered(t)
	stopWriter()
	fileSystem.SetFaults(vfs.Faults{})
	require.EqualValues(t, logCount, receiver.Stats().InstalledCount)
	require.Less(t, syncCount.Load(), int64(logCount/2))
	for _, writer := range writers {
		receiver.requireCopyOf(t, leader, writer.log, 4)
	}
}

// gatedStore lets Export pass for position zero, and for later positions only once gate is closed.
type gatedStore struct {
	Store
	ctx  context.Context
	gate chan struct{}
}

func (s *gatedStore) Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	if from.Byte > 0 {
		select {
		case <-s.gate:
		case <-s.ctx.Done():
		}
	}
	return s.Store.Export(log, from, buffer)
}

func TestReceiverSkipsWhatRetentionRemovesDuringTransfer(t *testing.T) {
	gated := &gatedStore{ctx: t.Context(), gate: make(chan struct{})}
	leader := startNode(t, leaderID, nodeSetup{
		options: []func(*Config){func(c *Config) { gated.Store, c.Store = c.Store, gated }},
	})
	receiver := startNode(t, receiverID, nodeSetup{progressTimeout: time.Hour})
	connectNodes(leader, receiver)
	writer := newLogWriter(testLog)
	writer.appendRecords(200, largeValueBytes, leader)
	receiver.StartRecovery(Request{Log: testLog, TargetIndex: 1, Leader: leaderID, Sources: []ids.NodeID{leaderID}})
	receiver.waitUntilReceived(t, 1)
	firstChunkBytes := receiver.Stats().ReceivedBytes

	// Retention removes whole segments, after a checkpoint. The first trim ends the active segment, and the
	// second removes it.
	writer.applyPayloads([][]byte{sequencer.EncodeTrim(100)}, leader)
	writer.appendRecords(60, largeValueBytes, leader)
	writer.applyPayloads([][]byte{sequencer.EncodeTrim(250)}, leader)
	waitUntil(t, "the source has removed its first segment", func() bool {
		chunk, err := leader.engine.Export(testLog, store.Position{}, make([]byte, 0, transfer.ChunkBytes))
		return err == nil && chunk.Start.Byte > 0
	})
	close(gated.gate)

	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, writer.index)
	status, err := receiver.engine.Status(testLog)
	require.NoError(t, err)
	require.Equal(t, writer.state.FirstOffset(), status.FirstOffset)
	require.Equal(t, firstChunkBytes+leader.getStoredBytes(t, testLog), receiver.Stats().ReceivedBytes)
}

func TestReceiverRemovesImportsThatExpireBeforeTheInstallation(t *testing.T) {
	leader, _, receiver := startCluster(t, nodeSetup{})
	writer := newLogWriter(testLog)
	// The source has not applied the target, so the receiver imports all and installs nothing.
	receiver.StartRecovery(Request{Log: testLog, TargetIndex: 1000, Leader: leaderID, Sources: []ids.NodeID{leaderID}})
	const roundCount, roundRecordCount = 5, 10
	for range roundCount {
		trimOffset := writer.state.NextOffset()
		writer.applyPayloads([][]byte{sequencer.EncodeTrim(trimOffset)}, leader)
		writer.appendRecords(roundRecordCount, largeValueBytes, leader)
		receiver.waitUntilReceived(t, writer.state.TotalBytes())
	}
	status, err := receiver.engine.Status(testLog)
	require.NoError(t, err)
	require.Zero(t, status.AppliedIndex)
	require.Less(t, status.UnappliedBytes, writer.state.TotalBytes()/2)

	receiver.StartRecovery(Request{Log: testLog, TargetIndex: 1, Leader: leaderID, Sources: []ids.NodeID{leaderID}})
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, writer.index)
}

func TestImportedBytesOfAnotherHistoryAreDiscarded(t *testing.T) {
	for name, recordCount := range map[string]int{"shorter": 3, "longer": 300} {
		t.Run(name, func(t *testing.T) {
			leader, follower, receiver := startCluster(t, nodeSetup{})
			newLogWriter(testLog).appendRecords(recordCount, 500, follower)
			chunk, err := follower.engine.Export(testLog, store.Position{}, make([]byte, 0, transfer.ChunkBytes))
			require.NoError(t, err)
			_, err = receiver.engine.Import(t.Context(), testLog, chunk)
			require.NoError(t, err)
			writer := newLogWriter(testLog)
			writer.appendRecords(20, 1024, leader)

			receiver.StartRecovery(Request{
				Log: testLog, TargetIndex: writer.index, Leader: leaderID, Sources: []ids.NodeID{leaderID},
			})
			receiver.waitUntilRecovered(t)
			receiver.requireCopyOf(t, leader, testLog, writer.index)
		})
	}
}

// hungStore blocks in Export, for all logs but exemptLog, until the test ends.
type hungStore struct {
	Store
	ctx          context.Context
	exemptLog    ids.LogID
	blockedCount atomic.Int64
}

func (s *hungStore) Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	if log != s.exemptLog {
		s.blockedCount.Add(1)
		<-s.ctx.Done()
	}
	return s.Store.Export(log, from, buffer)
}

func (s *hungStore) wrapStore(c *Config) { s.Store, c.Store = c.Store, s }

func TestHungSourceIsAbandoned(t *testing.T) {
	for name, progressTimeout := range map[string]time.Duration{
		"by timeout": 200 * time.Millisecond, "by suspicion": time.Hour,
	} {
		t.Run(name, func(t *testing.T) {
			hung := &hungStore{ctx: t.Context()}
			leader := startNode(t, leaderID, nodeSetup{})
			follower := startNode(t, followerID, nodeSetup{options: []func(*Config){hung.wrapStore}})
			receiver := startNode(t, receiverID, nodeSetup{progressTimeout: progressTimeout})
			connectNodes(leader, follower, receiver)
			newLogWriter(testLog).appendRecords(10, 1024, leader, follower)

			receiver.requestRecovery(testLog, 10)
			waitUntil(t, "the follower hangs", func() bool { return hung.blockedCount.Load() > 0 })
			if progressTimeout == time.Hour {
				receiver.suspected.Store(uint32(followerID))
			}
			receiver.waitUntilRecovered(t)
			receiver.requireCopyOf(t, leader, testLog, 10)
		})
	}
}

func TestUrgentRecoveryPassesTheQueue(t *testing.T) {
	const logCount = transferSlotCount + 1
	const urgentLog = testLog + transferSlotCount
	hung := &hungStore{ctx: t.Context(), exemptLog: urgentLog}
	leader := startNode(t, leaderID, nodeSetup{logCount: logCount, options: []func(*Config){hung.wrapStore}})
	receiver := startNode(t, receiverID, nodeSetup{logCount: logCount, progressTimeout: time.Hour})
	connectNodes(leader, receiver)
	request := Request{TargetIndex: 1, Leader: leaderID, Sources: []ids.NodeID{leaderID}}
	for request.Log = testLog; request.Log < urgentLog; request.Log++ {
		newLogWriter(request.Log).appendRecords(1, 100, leader)
		receiver.StartRecovery(request)
	}
	waitUntil(t, "all slots are taken", func() bool { return hung.blockedCount.Load() == transferSlotCount })
	newLogWriter(urgentLog).appendRecords(1, 100, leader)
	receiver.StartRecovery(request)
	require.Never(t, func() bool { return receiver.Stats().InstalledCount > 0 }, 50*time.Millisecond, 5*time.Millisecond)

	request.Urgent = true
	receiver.StartRecovery(request)
	waitUntil(t, "the urgent log is installed", func() bool { return len(receiver.ListProgress()) == transferSlotCount })
	receiver.requireCopyOf(t, leader, urgentLog, 1)
}

func TestWaitForSourceDiskIsNotTimeout(t *testing.T) {
	const shortTimeout = 400 * time.Millisecond
	leader := startNode(t, leaderID, nodeSetup{progressTimeout: shortTimeout})
	receiver := startNode(t, receiverID, nodeSetup{progressTimeout: shortTimeout})
	connectNodes(leader, receiver)
	writer := newLogWriter(testLog)
	writer.appendRecords(10, largeValueBytes, leader)
	// One request spends the minimum share, and another fills the window.
	leader.scheduler.Submit(iosched.Snapshot, 128<<20).Finish()
	earlier := leader.scheduler.Submit(iosched.Snapshot, 128<<20)

	receiver.StartRecovery(Request{Log: testLog, TargetIndex: writer.index, Sources: []ids.NodeID{leaderID}})
	require.Never(t, func() bool {
		progress, isRunning := receiver.Progress(testLog)
		return !isRunning || progress.LastError != ""
	}, time.Second, 10*time.Millisecond)
	earlier.Finish()
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, writer.index)
}

func TestFetchChunkFallsBackToNextSource(t *testing.T) {
	leader, _, receiver := startCluster(t, nodeSetup{})
	newLogWriter(testLog).appendRecords(10, 1024, leader)
	expected, err := leader.engine.Export(testLog, store.Position{}, make([]byte, 0, transfer.ChunkBytes))
	require.NoError(t, err)

	sources := []ids.NodeID{followerID, leaderID}
	actual, err := receiver.fetcher.FetchChunk(t.Context(), testLog, sources, store.Position{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = receiver.fetcher.FetchChunk(t.Context(), testLog+1, sources, store.Position{})
	require.ErrorContains(t, err, "not open")
}

// The leader's second frame is damaged. The follower and the receiver have imported it, the receiver without the first.
func TestUnappliedFramesServeARepairButReplaceNoImport(t *testing.T) {
	source := &damagedStore{}
	leader := startNode(t, leaderID, nodeSetup{options: []func(*Config){func(c *Config) { source.Store, c.Store = c.Store, source }}})
	follower, receiver := startNode(t, followerID, nodeSetup{}), startNode(t, receiverID, nodeSetup{})
	connectNodes(leader, follower, receiver)
	writer := newLogWriter(testLog)
	writer.appendRecords(2, transfer.ChunkBytes, leader)
	first, err := leader.engine.Export(testLog, store.Position{}, make([]byte, 0, 3*transfer.ChunkBytes/2))
	require.NoError(t, err)
	second, err := leader.engine.Export(testLog, first.End, make([]byte, 0, transfer.ChunkBytes))
	require.NoError(t, err)
	source.damagedStart.Store(&second.Start)
	for node, chunks := range map[*testNode][]store.Chunk{follower: {first, second}, receiver: {second}} {
		for _, chunk := range chunks {
			_, err := node.engine.Import(t.Context(), testLog, store.Chunk{Start: chunk.Start, Frames: bytes.Clone(chunk.Frames)})
			require.NoError(t, err)
		}
		fetched, err := leader.fetcher.FetchChunk(t.Context(), testLog, []ids.NodeID{node.id}, second.Start)
		require.NoError(t, err)
		require.Equal(t, second.Frames, fetched.Frames)
	}

	receiver.requestRecovery(testLog, writer.index)
	waitUntil(t, "an installation fails", func() bool {
		progress, _ := receiver.Progress(testLog)
		return strings.Contains(progress.LastError, engine.ErrIncompleteSnapshot.Error()) || receiver.getImportEnd(t) != second.End
	})
	require.Equal(t, second.End, receiver.getImportEnd(t))

	source.damagedStart.Store(nil)
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, writer.index)
}

func (n *testNode) getImportEnd(t *testing.T) store.Position {
	extent, err := n.engine.FindStoredExtent(testLog)
	require.NoError(t, err)
	return extent.End
}

// damagedStore fails each Export from damagedStart, unless that is nil.
type damagedStore struct {
	Store
	damagedStart atomic.Pointer[store.Position]
}

func (s *damagedStore) Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	if start := s.damagedStart.Load(); start != nil && *start == from {
		return store.Chunk{}, store.ErrCorrupt
	}
	return s.Store.Export(log, from, buffer)
}

func TestPullEndsAtChunkLimit(t *testing.T) {
	leader, _, receiver := startCluster(t, nodeSetup{})
	newLogWriter(testLog).appendRecords(2*transfer.MaxPullChunks*transfer.MinChunkBytes/largeValueBytes, largeValueBytes, leader)
	chunkCount := 0
	saved, err := receiver.pullChunks(t.Context(), leaderID, transfer.PullRequest{Log: testLog}, nil,
		func(store.Chunk, time.Duration) error {
			chunkCount++
			return nil
		})
	require.NoError(t, err)
	require.Nil(t, saved)
	require.LessOrEqual(t, chunkCount, transfer.MaxPullChunks)
}
