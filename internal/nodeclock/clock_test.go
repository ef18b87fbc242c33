package nodeclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockKeepsTheLeastDelayedRecentReading(t *testing.T) {
	var clock Clock
	clock.AddReading(0, 0)
	require.Zero(t, clock.ConvertTime(time.Second), "the node reports no time")
	clock.AddReading(5000, time.Second)
	require.EqualValues(t, 6000, clock.ConvertTime(2*time.Second))
	clock.AddReading(5500, 2*time.Second)
	require.EqualValues(t, 6000, clock.ConvertTime(2*time.Second), "a more delayed reading")
	clock.AddReading(6100, 2*time.Second)
	require.EqualValues(t, 6100, clock.ConvertTime(2*time.Second), "a less delayed reading")
	clock.AddReading(7000, time.Minute)
	require.EqualValues(t, 7000, clock.ConvertTime(time.Minute), "the node's clock has stood still")
}
