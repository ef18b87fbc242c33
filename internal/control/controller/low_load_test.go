package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
)

// balanceUnevenLeaders gives three nodes 0.75, 1 and 1.25 times meanRate appends per second, and returns their leader
// loads ten minutes later, as multiples of meanRate.
func balanceUnevenLeaders(t *testing.T, meanRate float64) []float64 {
	const logsPerNode = 6
	m := newModel(t, 3, 1, 3*logsPerNode)
	m.run(time.Minute)
	for _, entry := range m.state.Logs() {
		log := m.logs[entry.ID]
		log.appendsPerSecond = meanRate * (0.5 + 0.25*float64(log.leader)) / logsPerNode
	}
	m.run(10 * time.Minute)
	_, leaderLoads := m.measureLoads()
	return leaderLoads
}

func TestLeadersAreBalancedByALowLoad(t *testing.T) {
	even := []float64{1, 1, 1}
	require.InEpsilonSlice(t, even, balanceUnevenLeaders(t, 1200), 0.15)
	lowLoads := balanceUnevenLeaders(t, 12)
	knownbug.ExpectFailure(t, "uneven-low-load", func(t require.TestingT) { require.InEpsilonSlice(t, even, lowLoads, 0.15) })
}
