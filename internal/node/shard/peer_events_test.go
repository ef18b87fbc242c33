package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestPeerEventsVisitOnlySharedLogsInBoundedSteps(t *testing.T) {
	const logCount, rareNode, commonNode = 3 * maxShards * maxPeerEventVisits, ids.NodeID(2), ids.NodeID(3)
	set, lifecycle := OpenTestNode(t)
	votersByLog := map[ids.LogID][]ids.ReplicaID{}
	for log := testLog; log < testLog+logCount; log++ {
		voters := []ids.ReplicaID{ids.NewReplicaID(commonNode, 1), ids.NewReplicaID(1, 2)}
		if log == testLog {
			voters[0] = ids.NewReplicaID(rareNode, 1)
		}
		votersByLog[log] = voters
	}
	require.NoError(t, lifecycle.CreateLogs(votersByLog))

	s := set.findShard(testLog)
	var rareCounts, commonCounts []int
	var replicaCount int
	// countVisits returns the number of replicas that each iteration touches.
	countVisits := func(events ...ids.NodeID) (counts []int) {
		for s.runDirtyReplicas(); len(events) > 0 || s.peerEvents.isPending(); events = nil {
			s.dispatchPeerEvents(events)
			counts = append(counts, len(s.dirty))
			s.runDirtyReplicas()
		}
		return counts
	}
	require.NoError(t, s.call(func() {
		replicaCount = len(s.replicas)
		rareCounts, commonCounts = countVisits(rareNode), countVisits(commonNode, commonNode, commonNode)
	}))
	require.Equal(t, []int{1}, rareCounts)
	visitCount := 0
	for _, count := range commonCounts {
		require.LessOrEqual(t, count, maxPeerEventVisits)
		visitCount += count
	}
	require.Equal(t, replicaCount-1, visitCount)

	require.NoError(t, lifecycle.DeleteReplica(testLog))
	var rarePeer *peerReplicas
	require.NoError(t, s.call(func() { rarePeer = s.peerEvents.peers[rareNode] }))
	require.Nil(t, rarePeer)
}
