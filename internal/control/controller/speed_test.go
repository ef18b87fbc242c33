package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestBusyLeadersLeaveASlowNodeAndReturn(t *testing.T) {
	const slowNode, meanLoad = 7, 1000
	m := newModel(t, 30, 3, 1000)
	m.fsyncTimes = map[ids.NodeID]time.Duration{slowNode: 1400 * time.Microsecond}
	m.setZipfLoads(30*meanLoad, 1)
	m.run(2 * time.Minute)
	require.Greater(t, m.sumLeaderLoad(slowNode), 0.8*meanLoad)

	m.fsyncTimes[slowNode] = 2 * time.Millisecond
	m.run(5 * time.Second)
	require.Zero(t, m.sumLeaderLoad(slowNode))
	m.fsyncTimes[slowNode] = 1400 * time.Microsecond
	m.run(time.Minute)
	require.Zero(t, m.sumLeaderLoad(slowNode))

	m.fsyncTimes[slowNode] = time.Millisecond
	m.run(time.Minute)
	require.Greater(t, m.sumLeaderLoad(slowNode), 0.8*meanLoad)
}

func TestSlowNodeKeepsItsLeaders(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		load      float64
	}{"small cluster": {minComparedNodes - 2, 10_000}, "idle logs": {30, 0}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, test.nodeCount, 3, 300)
			m.setZipfLoads(test.load, 1)
			m.run(5 * time.Minute)
			m.fsyncTimes = map[ids.NodeID]time.Duration{2: 5 * time.Millisecond}
			m.run(time.Minute)
			require.Zero(t, m.transferCount)
		})
	}
}
