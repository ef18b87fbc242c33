package snapshot

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

type hookedExportStore struct {
	Store
	beforeExport func()
}

func (s hookedExportStore) Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	s.beforeExport()
	return s.Store.Export(log, from, buffer)
}

func TestUrgentRecoveryLeavesAStalledSourceAndEndsIfEachStallsInTurn(t *testing.T) {
	var stalledNode atomic.Uint32
	var hasLeaderExported atomic.Bool
	startSource := func(id ids.NodeID) *testNode {
		stall := func() {
			stalledNode.Store(uint32(id))
			hasLeaderExported.CompareAndSwap(false, id == leaderID)
			time.Sleep(time.Second)
		}
		return startNode(t, id, nodeSetup{options: []func(*Config){func(c *Config) { c.Store = hookedExportStore{c.Store, stall} }}})
	}
	leader, follower := startSource(leaderID), startSource(followerID)
	receiver := startNode(t, receiverID, nodeSetup{isStalled: func(id ids.NodeID) bool { return uint32(id) == stalledNode.Load() }})
	connectNodes(leader, follower, receiver)
	writer := newLogWriter(testLog)
	writer.appendRecords(10, 1024, leader, follower)
	receiver.StartRecovery(Request{
		Log: testLog, TargetIndex: writer.index, Leader: leaderID, Sources: []ids.NodeID{leaderID, followerID}, Urgent: true,
	})
	require.Eventually(t, func() bool { return receiver.Stats().InstalledCount > 0 }, 20*time.Second, 10*time.Millisecond)
	require.True(t, hasLeaderExported.Load(), "the recovery has stayed with the follower, which it selects first")
}
