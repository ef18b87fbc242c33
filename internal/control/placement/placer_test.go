package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func newNodes(nodeCount, zoneCount int) []Node {
	nodes := make([]Node, nodeCount)
	for i := range nodes {
		nodes[i] = Node{ID: ids.NodeID(i + 1), Zone: fmt.Sprint(i * zoneCount / nodeCount), Eligible: true}
	}
	return nodes
}

func placeLogs(t testing.TB, placer *Placer, logCount, replicaCount int) [][]ids.NodeID {
	t.Helper()
	logs := make([][]ids.NodeID, logCount)
	for i := range logs {
		var err error
		logs[i], err = placer.PlaceLog(replicaCount)
		require.NoError(t, err)
	}
	return logs
}

type layout struct {
	leaderCounts, replicaCounts []int
	maxPeerCount, maxPerZone    int
}

func measureLayout(t testing.TB, nodes []Node, logs [][]ids.NodeID) layout {
	t.Helper()
	result := layout{leaderCounts: make([]int, len(nodes)), replicaCounts: make([]int, len(nodes))}
	peers := map[ids.NodeID]map[ids.NodeID]bool{}
	for _, members := range logs {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(members))), len(members))
		result.leaderCounts[members[0]-1]++
		zoneCounts := map[string]int{}
		for _, node := range members {
			result.replicaCounts[node-1]++
			zoneCounts[nodes[node-1].Zone]++
			if peers[node] == nil {
				peers[node] = map[ids.NodeID]bool{}
			}
			for _, peer := range members {
				peers[node][peer] = true
			}
			result.maxPeerCount = max(result.maxPeerCount, len(peers[node])-1)
		}
		result.maxPerZone = max(result.maxPerZone, slices.Max(slices.Collect(maps.Values(zoneCounts))))
	}
	return result
}

func TestPlacementIsEvenDiverseAndBounded(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount, replicaCount, logCount int }{
		{3, 1, 3, 2000}, {5, 1, 5, 2000}, {4, 1, 1, 2000}, {9, 3, 3, 2000},
		{60, 1, 3, 2000}, {60, 3, 3, 2000}, {60, 3, 5, 2000}, {999, 3, 3, 10_000},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			nodes := newNodes(test.nodeCount, test.zoneCount)
			actual := measureLayout(t, nodes, placeLogs(t, NewPlacer(nodes), test.logCount, test.replicaCount))
			t.Logf("replicas %d to %d, peers %d",
				slices.Min(actual.replicaCounts), slices.Max(actual.replicaCounts), actual.maxPeerCount)
			require.LessOrEqual(t, slices.Max(actual.leaderCounts)-slices.Min(actual.leaderCounts), 1)
			require.LessOrEqual(t, slices.Max(actual.replicaCounts)-slices.Min(actual.replicaCounts), 6)
			require.LessOrEqual(t, actual.maxPeerCount, targetPeerCount)
			require.Equal(t, (test.replicaCount+test.zoneCount-1)/test.zoneCount, actual.maxPerZone)
		})
	}
}

func TestIneligibleNodesReceiveNothing(t *testing.T) {
	nodes := newNodes(4, 1)
	nodes[0].Eligible = false
	placer := NewPlacer(nodes)
	require.Zero(t, measureLayout(t, nodes, placeLogs(t, placer, 30, 3)).replicaCounts[0])
	require.Equal(t, ids.NodeID(1), placer.ChooseRemoval([]ids.NodeID{2, 1, 3}, 0))
	_, err := placer.PlaceLog(5)
	require.ErrorIs(t, err, ErrTooFewNodes)
}
