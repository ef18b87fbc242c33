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

func placeLogs(t *testing.T, placer *Placer, logCount, replicaCount int) [][]ids.NodeID {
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

func measureLayout(t *testing.T, nodes []Node, logs [][]ids.NodeID) layout {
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
			t.Logf("replicas %d to %d, peers %d", slices.Min(actual.replicaCounts), slices.Max(actual.replicaCounts), actual.maxPeerCount)
			require.LessOrEqual(t, slices.Max(actual.leaderCounts)-slices.Min(actual.leaderCounts), 1)
			require.LessOrEqual(t, slices.Max(actual.replicaCounts)-slices.Min(actual.replicaCounts), 6)
			require.LessOrEqual(t, actual.maxPeerCount, 2*copysetSpan)
			require.Equal(t, (test.replicaCount+test.zoneCount-1)/test.zoneCount, actual.maxPerZone)
		})
	}
}

func TestIneligibleNodesReceiveNothing(t *testing.T) {
	nodes := newNodes(4, 1)
	nodes[0].Eligible = false
	placer := NewPlacer(nodes)
	require.Zero(t, measureLayout(t, nodes, placeLogs(t, placer, 30, 3)).replicaCounts[0])
	require.Equal(t, ids.NodeID(1), placer.ChooseRemoval([]ids.NodeID{2, 1, 3}))
	_, err := placer.PlaceLog(5)
	require.ErrorIs(t, err, ErrTooFewNodes)
}

func TestRebalancingEndsEven(t *testing.T) {
	for _, test := range []struct{ before, after, zoneCount int }{{3, 4, 1}, {6, 12, 1}, {6, 12, 3}, {30, 60, 3}, {30, 60, 1}, {59, 60, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			nodes := newNodes(test.after, 1)
			for i := range nodes {
				nodes[i].Zone = fmt.Sprint(i % test.zoneCount)
			}
			logs := placeLogs(t, NewPlacer(nodes[:test.before]), 2000, 3)
			placer := NewPlacer(nodes)
			for _, members := range logs {
				placer.AddLog(members)
			}
			moveCount := 0
			for previousCount := -1; moveCount != previousCount; {
				previousCount = moveCount
				require.Less(t, moveCount, 3*len(logs), "more moves than replicas")
				for _, members := range logs {
					if move, found := placer.ChooseRebalance(members); found {
						placer.RemoveLog(members)
						members[slices.Index(members, move.From)] = move.To
						placer.AddLog(members)
						moveCount++
					}
				}
			}
			actual, mean := measureLayout(t, nodes, logs), 3*len(logs)/test.after
			t.Logf("%d moves, replicas %d to %d, peers %d", moveCount, slices.Min(actual.replicaCounts), slices.Max(actual.replicaCounts), actual.maxPeerCount)
			require.InEpsilon(t, mean, slices.Min(actual.replicaCounts), 0.15)
			require.InEpsilon(t, mean, slices.Max(actual.replicaCounts), 0.15)
			require.Equal(t, (2+test.zoneCount)/test.zoneCount, actual.maxPerZone)
		})
	}
}
