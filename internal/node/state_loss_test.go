package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func (c *testCluster) stopAllNodes() {
	for id := range c.nodes {
		c.stopNode(id)
	}
}

// writeCheckpoint waits until node id has a checkpoint of all that is committed.
func (c *testCluster) writeCheckpoint(id ids.NodeID) {
	n := c.nodes[id]
	require.Eventually(c.t, func() bool {
		n.requestCheckpoints([]ids.LogID{testLog})
		status := n.ReplicaStatuses(testLog)[0]
		return status.CheckpointIndex == status.CommitIndex
	}, testTimeout, 10*time.Millisecond)
}

func (c *testCluster) listStoreFiles(id ids.NodeID) []string {
	paths, err := filepath.Glob(filepath.Join(c.configs[id].Directory, "store", "*"))
	require.NoError(c.t, err)
	return paths
}

// No peer runs, so no witness reports the loss.
func TestMissingWALIsStateLoss(t *testing.T) {
	c := startTestCluster(t)
	id := c.appendRecords(0, 5, 10)
	c.stopAllNodes()
	require.NoError(t, os.RemoveAll(filepath.Join(c.configs[id].Directory, "wal")))
	for range 2 { // The first attempt must not create a WAL that the second accepts.
		n, err := Open(c.configs[id])
		if err == nil {
			c.nodes[id] = n
		}
		require.ErrorIs(t, err, ErrStateLost)
	}
}

func TestUnreadableIdempotencyKeysStopOnlyTheirReplica(t *testing.T) {
	c := startTestCluster(t)
	id := c.appendRecords(0, 5, 10)
	c.writeCheckpoint(id)
	c.stopAllNodes()
	for _, path := range c.listStoreFiles(id) {
		require.NoError(t, os.Truncate(path, 0))
	}
	n, err := Open(c.configs[id])
	require.NoError(t, err)
	c.nodes[id] = n
	require.NoError(t, n.CreateReplicas([]ReplicaSpec{
		{Log: testLog, Replica: c.voters[id-1], InitialVoters: c.voters},
	}))
	require.Equal(t, []ids.LogID{testLog}, n.ListDamagedLogs())
	require.Empty(t, n.ReplicaStatuses())
	require.NoError(t, n.RemoveOrphans())
	require.NotEmpty(t, c.listStoreFiles(id))
	require.NoError(t, n.DeleteReplica(testLog))
	require.Empty(t, n.ListDamagedLogs())
	require.Empty(t, n.Failed())
}

// The copy may be older than the replica, which may since have voted and acknowledged entries.
func TestReplicaWithoutStateInOldCopyIsSuspect(t *testing.T) {
	c := startTestCluster(t)
	c.stopAllNodes()
	config := c.configs[1]
	config.IsRollbackPossible = true
	n, err := Open(config)
	require.NoError(t, err)
	c.nodes[1] = n
	require.NoError(t, n.DeleteReplica(testLog))
	require.NoError(t, n.CreateReplicas(nil))
	n.maybeClearRollbackMark()
	require.True(t, n.IsRollbackPossible(), "the newest catalog may name more replicas")

	require.NoError(t, n.CreateReplicas([]ReplicaSpec{{Log: testLog + 1, Replica: ids.NewReplicaID(1, 4)}}))
	require.True(t, n.ReplicaStatuses(testLog + 1)[0].IsRollbackPossible)
	require.NoError(t, n.CreateReplicas([]ReplicaSpec{
		{Log: testLog + 1, Replica: ids.NewReplicaID(1, 5), IsNew: true},
	}))
	n.ConfirmReplicas()
	n.maybeClearRollbackMark()
	require.False(t, n.IsRollbackPossible())
}

// After a forced recovery the files hold another history. If it is longer, no source ever reaches its end.
func TestReplacedReplicaLeavesNoFiles(t *testing.T) {
	c := startTestCluster(t)
	id := c.appendRecords(0, 5, 10)
	c.writeCheckpoint(id)
	c.stopAllNodes()
	require.NotEmpty(t, c.listStoreFiles(id))
	n, err := Open(c.configs[id])
	require.NoError(t, err)
	c.nodes[id] = n
	require.NoError(t, n.CreateReplicas([]ReplicaSpec{{Log: testLog, Replica: ids.NewReplicaID(id, 9)}}))
	position, err := n.engine.ImportPosition(testLog)
	require.NoError(t, err)
	require.Zero(t, position.Byte)
}
