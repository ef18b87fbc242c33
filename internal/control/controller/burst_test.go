package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyALastingRiseOfOneLogMovesItsNeighbours(t *testing.T) {
	m := newModel(t, 9, 3, 300)
	for _, log := range m.state.Logs() {
		m.logs[log.ID].appendsPerSecond = 20
	}
	m.run(3 * time.Minute)
	busiest := m.logs[m.state.Logs()[0].ID]
	busiest.appendsPerSecond = 10_000
	m.run(10 * time.Second)
	require.Zero(t, m.moveCount+m.transferCount, "during the burst")
	busiest.appendsPerSecond = 20
	m.run(2 * time.Minute)
	require.Zero(t, m.moveCount+m.transferCount, "after the burst")

	busiest.appendsPerSecond = 10_000
	m.run(burstDuration + 10*time.Second)
	require.Positive(t, m.transferCount)
}

func TestPauseOfAllPublishersMovesNoLeader(t *testing.T) {
	m := newModel(t, 12, 3, 400)
	m.setZipfLoads(8000, 1)
	m.run(5 * time.Minute)
	m.setZipfLoads(0, 1)
	m.run(30 * time.Second)
	assert.Zero(t, m.moveCount+m.transferCount, "during the pause")
	m.setZipfLoads(8000, 1)
	m.run(time.Minute)
	assert.Zero(t, m.moveCount+m.transferCount, "after the pause")
}
