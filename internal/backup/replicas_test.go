package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestKeyReadersAreSpreadOverARotatingPlacement(t *testing.T) {
	const logCount = 900
	nodeOrders := [][]ids.NodeID{{1, 2, 3}, {2, 1, 3}, {3, 1, 2}}
	logCounts := map[ids.NodeID]int{}
	for index := range logCount {
		log := &catalog.Log{ID: ids.LogID(index), Name: fmt.Sprint("log-", index), Origin: &catalog.Origin{}}
		for _, node := range nodeOrders[index%len(nodeOrders)] {
			log.Origin.Voters = append(log.Origin.Voters, ids.NewReplicaID(node, 1))
		}
		logCounts[selectKeyReader(log)]++
	}
	for _, node := range nodeOrders[0] {
		require.InEpsilon(t, logCount/3, logCounts[node], 0.2, "node=%d", node)
	}
}
