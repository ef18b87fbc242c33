package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestPeerEventsVisitOnlySharedLogsInBoundedSteps(t *testing.T) {
	const logCount, rareNode, commonNode = 3 * maxShards * maxPeerEventVisits, ids.NodeID(2), ids.NodeID(3)
	n, err := Open(Config{NodeID: 1, Directory: t.TempDir(), PeerAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, n.Close()) }()
	var specs []ReplicaSpec
	for log := testLog; log < testLog+logCount; log++ {
		voters := []ids.ReplicaID{ids.NewReplicaID(commonNode, 1), ids.NewReplicaID(1, 2)}
		if log == testLog {
			voters[0] = ids.NewReplicaID(rareNode, 1)
		}
		specs = append(specs, ReplicaSpec{Log: log, Replica: voters[1], InitialVoters: voters})
	}
	require.NoError(t, n.CreateReplicas(specs))

	s := n.findShard(testLog)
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

	require.NoError(t, n.DeleteReplica(testLog))
	var rarePeer *peerReplicas
	require.NoError(t, s.call(func() { rarePeer = s.peerEvents.peers[rareNode] }))
	require.Nil(t, rarePeer)
}
