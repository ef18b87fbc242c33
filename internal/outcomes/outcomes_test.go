package outcomes

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentileIsAnUpperBoundWithinAnEighth(t *testing.T) {
	var counter Counter
	_, isKnown := ComputePercentile(counter.Take(), 99)
	require.False(t, isKnown)
	for latency := time.Microsecond; latency < time.Minute; latency += latency / 7 {
		for range 99 {
			counter.AddAcknowledgement(latency)
		}
		counter.AddAcknowledgement(time.Hour)
		actual, _ := ComputePercentile(counter.Take(), 99)
		require.Greater(t, actual, latency)
		require.LessOrEqual(t, actual, latency+latency/8+time.Microsecond)
	}
}

func TestWindowIsBoundedInTimeAndLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow()
		var counter Counter
		for second := range 8 {
			time.Sleep(time.Second)
			for index := range MaxLogs {
				counter.AddMisses(strconv.Itoa(second+index), 1)
			}
			window.Add(counter.Take())
		}
		require.EqualValues(t, 5*MaxLogs, window.Sum().MissedCount)
		require.Len(t, window.Sum().MissedCountsByLog, MaxLogs)
		time.Sleep(WindowDuration)
		require.Zero(t, window.Sum().MissedCount)
	})
}
