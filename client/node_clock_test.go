package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeClockKeepsTheLeastDelayedRecentReading(t *testing.T) {
	var clock nodeClock
	clock.addReading(0, 0)
	require.Zero(t, clock.convertTime(time.Second), "the node reports no time")
	clock.addReading(5000, time.Second)
	require.EqualValues(t, 6000, clock.convertTime(2*time.Second))
	clock.addReading(5500, 2*time.Second)
	require.EqualValues(t, 6000, clock.convertTime(2*time.Second), "a more delayed reading")
	clock.addReading(6100, 2*time.Second)
	require.EqualValues(t, 6100, clock.convertTime(2*time.Second), "a less delayed reading")
	clock.addReading(7000, time.Minute)
	require.EqualValues(t, 7000, clock.convertTime(time.Minute), "the node's clock has stood still")
}
