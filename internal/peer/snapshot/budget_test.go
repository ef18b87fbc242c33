package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetController(t *testing.T) {
	const maxRate, writeRate = 512 << 20, 40 << 20
	const floorRate = minBytesPerSecond + writeRateFactor*writeRate
	for _, test := range []struct {
		name                     string
		idleDelay, transferDelay time.Duration
		hasForeground, hasUrgent bool
		expectedRate             float64
	}{
		{"a fast disk allows the maximum", time.Millisecond, 2 * time.Millisecond, true, false, maxRate},
		{"delayed foreground fsyncs leave only the floor", time.Millisecond, 50 * time.Millisecond, true, false, floorRate},
		{"nothing yields to an idle node", time.Millisecond, 50 * time.Millisecond, false, false, maxRate},
		{"nothing yields to a disk that is slow by itself", 200 * time.Millisecond, 210 * time.Millisecond, true, false, maxRate},
		{"an urgent recovery leaves only the floor", time.Millisecond, time.Millisecond, false, true, floorRate},
	} {
		t.Run(test.name, func(t *testing.T) {
			controller := budgetController{maxRate: maxRate}
			for range 50 {
				controller.updateRate(budgetInput{fsyncDelay: test.idleDelay})
			}
			for range 50 {
				controller.updateRate(budgetInput{
					movedBytes: uint64(controller.rate * budgetInterval.Seconds()), transferring: true, writeRate: writeRate,
					fsyncDelay: test.transferDelay, hasForeground: test.hasForeground, hasUrgent: test.hasUrgent,
				})
			}
			require.Equal(t, test.expectedRate, controller.rate)
		})
	}
}

func TestSourceYieldsBelowTheWriteRateOnlyWhileThatHelps(t *testing.T) {
	const writeRate = 40 << 20
	controller := budgetController{maxRate: defaultMaxBytesPerSecond, isSource: true}
	runIntervals := func(count int, fsyncDelay time.Duration) float64 {
		for range count {
			controller.updateRate(budgetInput{
				movedBytes: uint64(controller.rate * budgetInterval.Seconds()), transferring: true, hasForeground: true,
				writeRate: writeRate, fsyncDelay: fsyncDelay,
			})
		}
		return controller.rate
	}
	require.Greater(t, runIntervals(20, 20*time.Millisecond), float64(writeRate), "a small delay leaves the write rate")
	for range 20 {
		require.Greater(t, runIntervals(3, 300*time.Millisecond), float64(writeRate), "periodic stalls")
		runIntervals(2, time.Millisecond)
	}
	require.Less(t, runIntervals(20, 60*time.Millisecond), 1.5*minBytesPerSecond, "a saturated disk")
	require.Greater(t, runIntervals(150, 60*time.Millisecond), float64(writeRate), "a delay with another cause")
}

func TestTransferBeginsSlowlyOnlyBesideForegroundWrites(t *testing.T) {
	controller := budgetController{maxRate: defaultMaxBytesPerSecond}
	require.EqualValues(t, defaultMaxBytesPerSecond, controller.updateRate(budgetInput{}))
	require.EqualValues(t, initialBytesPerSecond, controller.updateRate(budgetInput{hasForeground: true}))
	controller.isSource = true
	require.EqualValues(t, minBytesPerSecond, controller.updateRate(budgetInput{hasForeground: true, isContended: true}))
}
