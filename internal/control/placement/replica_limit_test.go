package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestNodeAtItsReplicaLimitReceivesNoMove(t *testing.T) {
	for maxReplicaCount, expected := range map[int][]ids.NodeID{1: nil, 2: {2}} {
		placer := NewPlacer([]Node{{ID: 1, Eligible: true}, {ID: 2, Eligible: true, MaxReplicaCount: maxReplicaCount}})
		placer.AddLog([]ids.NodeID{2}, 0)
		for range 100 {
			placer.AddLog([]ids.NodeID{1}, 0)
		}
		target, _ := NewBalancer(placer, false).ChooseMove([]ids.NodeID{1}, 0)
		require.Equal(t, expected, target)
		require.Equal(t, expected == nil, placer.ChooseAddition([]ids.NodeID{1}, nil, 0) == 0)
	}
}
