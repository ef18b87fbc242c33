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

// computeMaxLoad returns the load of the busiest node as a multiple of the mean.
func computeMaxLoad(nodeCount int, logs [][]ids.NodeID, loads []float64) float64 {
	nodeLoads := make([]float64, nodeCount)
	total := 0.0
	for index, members := range logs {
		for _, id := range members {
			nodeLoads[id-1] += loads[index]
			total += loads[index]
		}
	}
	return slices.Max(nodeLoads) * float64(nodeCount) / total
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
	}{{5, 1, 1.1}, {12, 3, 1.1}, {30, 3, 1.2}, {60, 1, 1.5}, {60, 3, 1.5}} {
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
			require.InEpsilon(t, 6000/len(nodes), slices.Min(actual.replicaCounts), 0.15)
			require.InEpsilon(t, 6000/len(nodes), slices.Max(actual.replicaCounts), 0.15)
			require.Zero(t, balanceLogs(t, nodes, logs, make([]float64, len(logs))),
				"the end of the load moves replicas")
		})
	}
}

func TestLightLoadMovesNothing(t *testing.T) {
	nodes := newRotatingNodes(60, 3)
	require.Zero(t, balanceLogs(t, nodes, placeLogs(t, NewPlacer(nodes), 2000, 3), drawZipfLoads(2000, 1000, 0.8)))
}
