package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestNoNodeRelaysToMoreThanTheFanout(t *testing.T) {
	var delta catalog.Delta
	for i := range ids.NodeID(1000) {
		delta.PutNodes = append(delta.PutNodes, catalog.Node{ID: 100 + 3*i})
	}
	state := catalog.NewState("cluster", catalog.Node{Name: "n1"}).Apply(&delta)
	childCounts := map[ids.NodeID]int{}
	for _, id := range state.NodeIDs() {
		relays := listRelays(state, id)
		require.LessOrEqual(t, len(relays), 2)
		parent := append(relays, 0)[0]
		require.Less(t, parent, id)
		childCounts[parent]++
		require.LessOrEqual(t, childCounts[parent], relayFanout)
	}
}
