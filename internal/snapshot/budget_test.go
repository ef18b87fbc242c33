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

func TestTransferBeginsSlowlyOnlyBesideForegroundWrites(t *testing.T) {
	controller := budgetController{maxRate: defaultMaxBytesPerSecond}
	require.EqualValues(t, defaultMaxBytesPerSecond, controller.updateRate(budgetInput{}))
	require.EqualValues(t, initialBytesPerSecond, controller.updateRate(budgetInput{hasForeground: true}))
}
