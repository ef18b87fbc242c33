package snapshot

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

type hookedExportStore struct {
	Store
	beforeExport func() error
}

func (s hookedExportStore) Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	if err := s.beforeExport(); err != nil {
		return store.Chunk{}, err
	}
	return s.Store.Export(log, from, buffer)
}

func startHookedNode(t *testing.T, id ids.NodeID, beforeExport func() error) *testNode {
	return startNode(t, id, nodeSetup{options: []func(*Config){func(c *Config) { c.Store = hookedExportStore{c.Store, beforeExport} }}})
}

// requireRecovery gives the leader and the follower ten records, and requires that the receiver installs them.
func requireRecovery(t *testing.T, leader, follower, receiver *testNode, isUrgent bool) {
	connectNodes(leader, follower, receiver)
	writer := newLogWriter(testLog)
	writer.appendRecords(10, 1024, leader, follower)
	receiver.StartRecovery(Request{
		Log: testLog, TargetIndex: writer.index, Leader: leaderID, Sources: []ids.NodeID{leaderID, followerID}, Urgent: isUrgent,
	})
	require.Eventually(t, func() bool { return receiver.Stats().InstalledCount > 0 }, 20*time.Second, 10*time.Millisecond)
}

func isFollower(id ids.NodeID) bool { return id == followerID }

func TestUrgentRecoveryLeavesAStalledSourceAndEndsIfEachStallsInTurn(t *testing.T) {
	var stalledNode atomic.Uint32
	var hasLeaderExported atomic.Bool
	startSource := func(id ids.NodeID) *testNode {
		return startHookedNode(t, id, func() error {
			stalledNode.Store(uint32(id))
			hasLeaderExported.CompareAndSwap(false, id == leaderID)
			time.Sleep(time.Second)
			return nil
		})
	}
	receiver := startNode(t, receiverID, nodeSetup{isStalled: func(id ids.NodeID) bool { return uint32(id) == stalledNode.Load() }})
	requireRecovery(t, startSource(leaderID), startSource(followerID), receiver, true)
	require.True(t, hasLeaderExported.Load(), "the recovery has stayed with the follower, which it selects first")
}

func TestUrgentRecoveryReturnsFromAHungSourceToOneThatHasFailed(t *testing.T) {
	var exportCount atomic.Int64
	leader := startHookedNode(t, leaderID, func() error {
		if exportCount.Add(1) <= 2 {
			return errors.New("injected failure")
		}
		return nil
	})
	hung := &hungStore{ctx: t.Context()}
	follower := startNode(t, followerID, nodeSetup{options: []func(*Config){hung.wrapStore}})
	requireRecovery(t, leader, follower, startNode(t, receiverID, nodeSetup{isStalled: isFollower, progressTimeout: time.Hour}), true)
	require.Positive(t, hung.blockedCount.Load())
}

// A source that waits for its disk scheduler sends notices, so its stream never times out.
func TestRecoveryLeavesAStalledSourceThatSendsOnlyNotices(t *testing.T) {
	leader, follower := startNode(t, leaderID, nodeSetup{}), startNode(t, followerID, nodeSetup{})
	// One request spends the minimum share, and another fills the window.
	follower.scheduler.Submit(iosched.Snapshot, 128<<20).Finish()
	defer follower.scheduler.Submit(iosched.Snapshot, 128<<20).Finish()
	// The stall shows only after the selection, which prefers the follower.
	stallTime := time.Now().Add(2 * time.Second)
	isStalled := func(id ids.NodeID) bool { return isFollower(id) && time.Now().After(stallTime) }
	requireRecovery(t, leader, follower, startNode(t, receiverID, nodeSetup{isStalled: isStalled}), false)
}
