package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

// newRotatingNodes assigns the zones in rotation.
func newRotatingNodes(nodeCount, zoneCount int) []Node {
	nodes := newNodes(nodeCount, 1)
	for i := range nodes {
		nodes[i].Zone = fmt.Sprint(i % zoneCount)
	}
	return nodes
}

// drawZipfLoads returns loads that add up to totalLoad, in random order.
func drawZipfLoads(logCount int, totalLoad, exponent float64) []float64 {
	loads := make([]float64, logCount)
	sum := 0.0
	for rank, index := range rand.New(rand.NewPCG(1, 2)).Perm(logCount) {
		loads[index] = math.Pow(float64(rank+1), -exponent)
		sum += loads[index]
	}
	for index := range loads {
		loads[index] *= totalLoad / sum
	}
	return loads
}

func countLogs(nodes []Node, logs [][]ids.NodeID, loads []float64) *Placer {
	placer := NewPlacer(nodes)
	for index, members := range logs {
		placer.AddLog(members, loads[index])
	}
	return placer
}

// balanceLogs applies moves until none is left, and returns the number of replicas that they copied.
func balanceLogs(t testing.TB, nodes []Node, logs [][]ids.NodeID, loads []float64) (copyCount int) {
	t.Helper()
	placer := countLogs(nodes, logs, loads)
	random := rand.New(rand.NewPCG(3, 4))
	for previousCount := -1; copyCount != previousCount; {
		previousCount = copyCount
		require.Less(t, copyCount, 3*len(logs), "more moves than replicas")
		balancer := NewBalancer(placer, copyCount > 0)
		for _, index := range random.Perm(len(logs)) {
			if target, reason := balancer.ChooseMove(logs[index], loads[index]); reason != ReasonNone {
				copyCount += len(slices.DeleteFunc(slices.Clone(target), func(id ids.NodeID) bool { return slices.Contains(logs[index], id) }))
				placer.RemoveLog(logs[index], loads[index])
				placer.AddLog(target, loads[index])
				logs[index] = target
			}
		}
	}
	return copyCount
}

// computeNodeLoads returns the load of each node as a multiple of the mean.
func computeNodeLoads(nodeCount int, logs [][]ids.NodeID, loads []float64) []float64 {
	total := 0.0
	for index, members := range logs {
		total += loads[index] * float64(len(members))
	}
	nodeLoads := make([]float64, nodeCount)
	for index, members := range logs {
		for _, id := range members {
			nodeLoads[id-1] += loads[index] * float64(nodeCount) / total
		}
	}
	return nodeLoads
}

func computeMaxLoad(nodeCount int, logs [][]ids.NodeID, loads []float64) float64 {
	return slices.Max(computeNodeLoads(nodeCount, logs, loads))
}

// requireEvenCounts allows a node to have few replicas only if it has more than the mean load.
func requireEvenCounts(t *testing.T, meanCount int, replicaCounts []int, nodeLoads []float64) {
	t.Helper()
	for index, count := range replicaCounts {
		require.LessOrEqual(t, count, meanCount*110/100, "node=%d", index+1)
		if nodeLoads[index] <= 1 {
			require.GreaterOrEqual(t, count, meanCount*85/100, "node=%d", index+1)
		}
	}
}

func TestGrowthEndsEven(t *testing.T) {
	for _, test := range []struct{ before, after, zoneCount, logCount int }{
		{3, 4, 1, 2000}, {7, 8, 1, 2000}, {6, 9, 3, 2000},
		{6, 12, 1, 2000}, {6, 12, 3, 2000}, {30, 60, 3, 2000}, {30, 60, 1, 2000}, {59, 60, 1, 2000}, {59, 60, 3, 2000},
		{150, 300, 3, 20_000}, {297, 300, 1, 20_000},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			nodes := newRotatingNodes(test.after, test.zoneCount)
			logs := placeLogs(t, NewPlacer(nodes[:test.before]), test.logCount, 3)
			copyCount := balanceLogs(t, nodes, logs, make([]float64, len(logs)))
			actual := measureLayout(t, nodes, logs)
			mean := 3 * len(logs) / test.after
			t.Logf("%d copies, replicas %d to %d, peers %d",
				copyCount, slices.Min(actual.replicaCounts), slices.Max(actual.replicaCounts), actual.maxPeerCount)
			require.InEpsilon(t, mean, slices.Min(actual.replicaCounts), 0.15)
			require.InEpsilon(t, mean, slices.Max(actual.replicaCounts), 0.15)
			require.Equal(t, (2+test.zoneCount)/test.zoneCount, actual.maxPerZone)
			require.LessOrEqual(t, actual.maxPeerCount, maxPeerCount)
			maxCopyCount := mean * (test.after - test.before) * 3 / 2
			if test.after == test.before+1 && test.after%groupSize == 0 {
				// A node that completes a group also takes back the logs for which the group has borrowed nodes.
				maxCopyCount = maxCopyCount * 7 / 4
			}
			require.LessOrEqual(t, copyCount, maxCopyCount)
		})
	}
}

func TestRepeatedGrowthKeepsPeersBounded(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		nodes := newRotatingNodes(50, zoneCount)
		logs := placeLogs(t, NewPlacer(nodes[:20]), 2000, 3)
		for nodeCount := 21; nodeCount <= len(nodes); nodeCount++ {
			balanceLogs(t, nodes[:nodeCount], logs, make([]float64, len(logs)))
		}
		actual := measureLayout(t, nodes, logs)
		t.Logf("zones %d: replicas %d to %d, peers %d",
			zoneCount, slices.Min(actual.replicaCounts), slices.Max(actual.replicaCounts), actual.maxPeerCount)
		require.LessOrEqual(t, actual.maxPeerCount, maxPeerCount)
		require.InEpsilon(t, 3*len(logs)/len(nodes), slices.Min(actual.replicaCounts), 0.15)
	}
}

func TestBalancingEvensOutLoad(t *testing.T) {
	for _, test := range []struct {
		nodeCount, zoneCount int
		// expectedMaxLoad is higher where the busiest log is a large part of a node's share: 1.08 of it at 60 nodes.
		expectedMaxLoad float64
		maxRefillCount  int
	}{{5, 1, 1.05, 0}, {12, 3, 1.1, 0}, {30, 3, 1.15, 200}, {60, 1, 1.35, 250}, {60, 3, 1.35, 250}, {61, 3, 1.4, 250}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			nodes := newRotatingNodes(test.nodeCount, test.zoneCount)
			logs := placeLogs(t, NewPlacer(nodes), 2000, 3)
			loads := drawZipfLoads(2000, 400_000, 0.8)
			initialLoad := computeMaxLoad(len(nodes), logs, loads)
			copyCount := balanceLogs(t, nodes, logs, loads)
			actual := measureLayout(t, nodes, logs)
			finalLoad := computeMaxLoad(len(nodes), logs, loads)
			t.Logf("%d copies, busiest node %.2f, then %.2f of the mean, replicas %d to %d, peers %d", copyCount, initialLoad, finalLoad,
				slices.Min(actual.replicaCounts), slices.Max(actual.replicaCounts), actual.maxPeerCount)
			require.LessOrEqual(t, finalLoad, test.expectedMaxLoad)
			requireEvenCounts(t, 6000/len(nodes), actual.replicaCounts, computeNodeLoads(len(nodes), logs, loads))
			// Only the nodes of the busiest logs need replicas back.
			refillCount := balanceLogs(t, nodes, logs, make([]float64, len(logs)))
			t.Logf("%d copies after the load", refillCount)
			require.LessOrEqual(t, refillCount, test.maxRefillCount)
		})
	}
}

func TestLightLoadMovesNothing(t *testing.T) {
	nodes := newRotatingNodes(60, 3)
	require.Zero(t, balanceLogs(t, nodes, placeLogs(t, NewPlacer(nodes), 2000, 3), drawZipfLoads(2000, 1000, 0.8)))
}
