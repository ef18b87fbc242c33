package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func (m *model) listMovingLogs() (moving []*catalog.Log) {
	for _, log := range m.state.AllLogs() {
		if log.Moving {
			moving = append(moving, log)
		}
	}
	return moving
}

func TestBalancingMovesHaveAClusterWideLimit(t *testing.T) {
	for name, trigger := range map[string]func(*model){
		"load":   func(m *model) { m.setZipfLoads(400_000, 1) },
		"growth": func(m *model) { m.addNodes(18, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 42, 3, 1000)
			trigger(m)
			peakMoveCount := 0
			for range 60 {
				m.run(time.Second)
				peakMoveCount = max(peakMoveCount, len(m.listMovingLogs()))
			}
			require.Equal(t, minClusterMoveLimit, peakMoveCount)
			m.run(2 * time.Minute)
			m.run(time.Minute)
			require.Zero(t, m.moveCount)
		})
	}
}

func TestMovesToUnreachableNodesDoNotUseTheClusterWideLimit(t *testing.T) {
	m := newModel(t, 42, 3, 1000)
	m.controller.repairAfter = time.Hour
	m.addNodes(18, 3)
	for len(m.listMovingLogs()) == 0 {
		require.Less(t, m.now, time.Minute)
		m.run(time.Second)
	}
	for _, log := range m.listMovingLogs() {
		for _, voter := range log.Voters {
			if voter.Node() > ids.NodeID(42) {
				m.down[voter.Node()] = true
			}
		}
	}
	m.addNodes(6, 3)
	m.run(time.Minute)
	require.GreaterOrEqual(t, len(m.listMovingLogs()), minClusterMoveLimit/2)
	require.Greater(t, m.moveCount, 2*minClusterMoveLimit)
}
