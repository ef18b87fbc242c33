package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

// countSpreadLogs returns the number of logs that are not within one group.
func countSpreadLogs(nodes []Node, logs [][]ids.NodeID) (count int) {
	placer := countLogs(nodes, logs, make([]float64, len(logs)))
	placer.formGroups()
	for _, members := range logs {
		if computeSpread(placer.appendNodes(nil, members)) > 0 {
			count++
		}
	}
	return count
}

// placeMixedLogs places 2,000 logs, a fifth of them with five replicas.
func placeMixedLogs(t testing.TB, nodes []Node) [][]ids.NodeID {
	placer := NewPlacer(nodes)
	return append(placeLogs(t, placer, 1600, 3), placeLogs(t, placer, 400, 5)...)
}

func TestLogsStayWithinGroups(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount, maxSpreadCount int }{
		{60, 1, 0}, {60, 2, 0}, {60, 3, 0}, {60, 6, 0}, {18, 3, 0}, {61, 3, 300}, {59, 3, 300}, {64, 4, 600},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			nodes := newRotatingNodes(test.nodeCount, test.zoneCount)
			logs := placeMixedLogs(t, nodes)
			copyCount := balanceLogs(t, nodes, logs, drawZipfLoads(len(logs), 400_000, 0.8))
			actual := measureLayout(t, nodes, logs)
			t.Logf("%d copies, %d logs cross groups, %d peers",
				copyCount, countSpreadLogs(nodes, logs), actual.maxPeerCount)
			require.LessOrEqual(t, countSpreadLogs(nodes, logs), test.maxSpreadCount)
			require.InEpsilon(t, 6800/test.nodeCount, slices.Min(actual.replicaCounts), 0.15)
			require.InEpsilon(t, 6800/test.nodeCount, slices.Max(actual.replicaCounts), 0.15)
		})
	}
}

func TestRingOfTheFirstReleaseConvergesToGroups(t *testing.T) {
	nodes := newRotatingNodes(60, 3)
	random := rand.New(rand.NewPCG(1, 2))
	logs := make([][]ids.NodeID, 2000)
	for index := range logs {
		for _, distance := range []int{0, 1 + 3*random.IntN(3), 2 + 3*random.IntN(3)} {
			logs[index] = append(logs[index], nodes[(index+distance)%len(nodes)].ID)
		}
	}
	// The controller derives the groups again for each search.
	totalCount := 0
	for copyCount := -1; copyCount != 0; {
		copyCount = balanceLogs(t, nodes, logs, make([]float64, len(logs)))
		totalCount += copyCount
		require.Less(t, totalCount, 2*len(logs))
	}
	t.Logf("%d copies, %d logs cross groups", totalCount, countSpreadLogs(nodes, logs))
	require.Less(t, countSpreadLogs(nodes, logs), len(logs)/20)
}
